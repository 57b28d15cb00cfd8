package org.tarnwell.client;

/** A passphrase is missing or empty, or does not decrypt the data. */
public final class PassphraseException extends IllegalArgumentException {
  PassphraseException(String message) {
    super(message);
  }
}
