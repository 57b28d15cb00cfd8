package org.tarnwell.lab.byzantine;

/** The head that a false report names. */
public enum FalseHead {
  /** That of the first report seen, whose signer may lag. */
  ECHOED,
  /** The epoch's start. */
  START,
  /** A hash that no operator signed. */
  INVENTED,
  /** The parent of ECHOED. Only a hidden certificate of the omitted update could convict it. */
  TRUNCATED,
  /** ECHOED towards the members with an even id, and INVENTED towards the others. */
  SPLIT,
  /** The recipient's own head, after the highest proof, whether or not it descends from that. */
  SPLICED
}
