package org.tarnwell.server.storage;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The store has lost or damaged data that was synced. */
public final class CorruptStoreException extends RuntimeException {
  public CorruptStoreException(Path directory, String detail, @Nullable Throwable cause) {
    super("store=" + directory + " is corrupt: " + detail, cause);
  }
}
