package org.lorvik.client;

import com.google.gson.JsonObject;
import java.util.List;

/**
 * Consecutive events of a job.
 *
 * @param nextIndex the index to request next
 * @param ended whether the job has ended and no event follows these
 */
public record EventPage(List<JsonObject> events, int nextIndex, boolean ended) {}
