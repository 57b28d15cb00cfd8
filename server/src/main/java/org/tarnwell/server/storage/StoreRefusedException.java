package org.tarnwell.server.storage;

import java.io.IOException;

/** The store belongs to another process or another release. The disk has not failed. */
public final class StoreRefusedException extends IOException {
  StoreRefusedException(String message) {
    super(message);
  }
}
