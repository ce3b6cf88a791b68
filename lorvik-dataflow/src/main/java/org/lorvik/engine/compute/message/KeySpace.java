package org.lorvik.engine.compute.message;

/** How a point-to-point message names its target. */
public enum KeySpace {
  /** The dense global index, which edges store. */
  INDEX,
  /** The user's vertex id. The target partition resolves it, or in a clustered graph the sender. */
  ID
}
