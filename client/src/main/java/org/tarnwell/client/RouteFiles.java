package org.tarnwell.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.SignedFact;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.encoding.MalformedException;

/**
 * A cache of the last signed route of each ledger, shared between processes. Its content is
 * untrusted and can be fetched again, so nothing is synced and a failed read or write is a miss.
 */
record RouteFiles(Path directory) {
  @Nullable SignedFact findRoute(int ledger) {
    try {
      return Json.readValue(SignedFact.class, Files.readAllBytes(getFile(ledger)));
    } catch (IOException | MalformedException _) {
      return null;
    }
  }

  void storeRoute(int ledger, SignedFact route) {
    Path partial = directory.resolve(UUID.randomUUID() + ".partial");
    try {
      Files.createDirectories(directory);
      Files.write(partial, Json.writeValue(route));
      Files.move(partial, getFile(ledger), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException _) {
      partial.toFile().delete();
    }
  }

  private Path getFile(int ledger) {
    return directory.resolve(ledger + ".v1.json");
  }
}
