package org.lorvik.client;

import com.google.gson.JsonObject;
import java.util.List;

/**
 * Consecutive events of a job.
 *
 * @param nextIndex the index to request next
 * @param ended whether the job has ended and no event follows these
 * @param hasMore whether further events already exist
 */
public record EventPage(List<JsonObject> events, int nextIndex, boolean ended, boolean hasMore) {
  /** Creates a page without further events. */
  public EventPage(List<JsonObject> events, int nextIndex, boolean ended) {
    this(events, nextIndex, ended, false);
  }
}
