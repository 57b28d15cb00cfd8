package org.tarnwell.protocol.update;

/** Proof of both sides of one transfer. */
public record Receipt(int version, ResultProof debit, ResultProof credit) {
  public static final int VERSION = 1;
}
