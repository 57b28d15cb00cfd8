package org.tarnwell.lab.byzantine;

/** The head that a false report names. */
public enum FalseHead {
  /** That of the first report seen, whose signer may lag. */
  ECHOED,
  /** The epoch's start. */
  START,
  /** A hash that no operator signed. */
  INVENTED
}
