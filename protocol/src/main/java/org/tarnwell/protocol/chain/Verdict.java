package org.tarnwell.protocol.chain;

/** The blame for a freeze, in ascending severity. The order is part of the wire format. */
public enum Verdict {
  BLAMELESS,
  UNRESPONSIVE,
  FRAUD
}
