package org.tarnwell.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.SignedFact;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.encoding.MalformedException;

/**
 * A cache of the last signed route and the closed epochs of each ledger, shared between processes.
 * Its content is untrusted and can be fetched again, so nothing is synced and a failed read or
 * write is a miss.
 */
record RouteFiles(Path directory) {
  @Nullable SignedFact findRoute(int ledger) {
    return findFact(getRouteFile(ledger));
  }

  void storeRoute(int ledger, SignedFact route) {
    storeFact(getRouteFile(ledger), route);
  }

  boolean hasEpoch(int ledger, int epoch) {
    return Files.exists(getEpochFile(ledger, epoch));
  }

  @Nullable SignedFact findEpoch(int ledger, int epoch) {
    return findFact(getEpochFile(ledger, epoch));
  }

  void storeEpoch(int ledger, int epoch, SignedFact fact) {
    storeFact(getEpochFile(ledger, epoch), fact);
  }

  /** Deletes the stored epochs whose ends, as later shows, a declared base has lowered. */
  void deleteOutdatedEpochs(EpochRecord later) {
    later
        .streamEpochsSinceStart()
        .filter(
            number ->
                hasEpoch(later.ledger(), number)
                    && findEpoch(later.ledger(), number)
                        instanceof SignedFact(ChainFact.Epoch fact, _)
                    && fact.epoch().isOutdatedBy(later))
        .forEach(number -> getEpochFile(later.ledger(), number).toFile().delete());
  }

  private static @Nullable SignedFact findFact(Path file) {
    try {
      return Json.readValue(SignedFact.class, Files.readAllBytes(file));
    } catch (IOException | MalformedException _) {
      return null;
    }
  }

  private void storeFact(Path file, SignedFact fact) {
    Path partial = directory.resolve(UUID.randomUUID() + ".partial");
    try {
      Files.createDirectories(directory);
      Files.write(partial, Json.writeValue(fact));
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException _) {
      partial.toFile().delete();
    }
  }

  private Path getRouteFile(int ledger) {
    return directory.resolve(ledger + ".v1.json");
  }

  private Path getEpochFile(int ledger, int epoch) {
    return directory.resolve(ledger + ".epoch-" + epoch + ".v1.json");
  }
}
