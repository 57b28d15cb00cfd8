package org.tarnwell.ledger;

/** An update that no correct operator proposes. The ledger that executed it is unusable. */
public final class InvalidUpdateException extends RuntimeException {
  public InvalidUpdateException(String message) {
    super(message);
  }
}
