package org.lorvik.storage;

/** What a committed file must survive. */
public enum Durability {
  /** Survives the loss of its writer and a power loss. */
  DURABLE,
  /** Survives the loss of its writer. A power loss may damage it, so readers verify checksums. */
  TEMPORARY
}
