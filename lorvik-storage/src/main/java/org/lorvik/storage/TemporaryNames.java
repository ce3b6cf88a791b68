package org.lorvik.storage;

import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** Names of uncommitted files, which are unique across processes and omitted from listings. */
public final class TemporaryNames {
  private static final String PREFIX = ".lorvik-uncommitted-";
  private static final UUID PROCESS_ID = UUID.randomUUID();
  private static final AtomicLong nextIndex = new AtomicLong();

  private TemporaryNames() {}

  public static String createName() {
    return PREFIX + PROCESS_ID + "-" + nextIndex.getAndIncrement();
  }

  public static boolean isTemporary(String name) {
    return name.startsWith(PREFIX);
  }
}
