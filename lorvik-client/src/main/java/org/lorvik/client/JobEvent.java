package org.lorvik.client;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.List;

/** One event of a job. The fields of {@code json} depend on the event's type. */
public record JobEvent(JsonObject json) {
  /** Returns the type, such as {@code superstep_completed}. */
  public String getType() {
    return json.get("type").getAsString();
  }

  /** Returns whether the field is present and not null. */
  public boolean hasField(String name) {
    return json.has(name) && !json.get(name).isJsonNull();
  }

  public long getLong(String name) {
    return json.get(name).getAsLong();
  }

  public double getDouble(String name) {
    return json.get(name).getAsDouble();
  }

  public String getString(String name) {
    return json.get(name).getAsString();
  }

  /** Returns a field that lists partition ids. */
  public List<Integer> getPartitions(String name) {
    return json.getAsJsonArray(name).asList().stream().map(JsonElement::getAsInt).toList();
  }
}
