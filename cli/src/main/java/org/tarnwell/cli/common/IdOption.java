package org.tarnwell.cli.common;

import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.RequestIds;
import org.tarnwell.client.Wallet;
import picocli.CommandLine.Option;

/** The id that makes a repeat of a command safe. */
public final class IdOption {
  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "A UUID. Repeating the command with it never applies twice. Default: random.")
  private @Nullable UUID chosenId;

  private @Nullable UUID randomId;
  private List<UUID> aliases = List.of();

  /** Returns whether the user chose the id, so that it may have been used before. */
  public boolean isChosen() {
    return chosenId != null;
  }

  /** {@link Wallet#resolveId}, or that of a grantee. */
  @FunctionalInterface
  public interface Resolver {
    CompletableFuture<UUID> resolveId(UUID id, List<UUID> aliases);
  }

  /** If the chosen id was a gateway's Idempotency-Key, replaces it with that request's id. */
  public void adoptGatewayId(Resolver resolver) {
    if (chosenId != null) {
      aliases = listGatewayIds(chosenId);
      chosenId = resolveGatewayId(resolver, chosenId);
    }
  }

  /** Returns the gateway's ids that {@link #adoptGatewayId} has looked up. */
  public List<UUID> getAliases() {
    return aliases;
  }

  /** Returns id, or the id of the request that a gateway has sent with id as its key. */
  public static UUID resolveGatewayId(Resolver resolver, UUID id) {
    return resolver.resolveId(id, listGatewayIds(id)).join();
  }

  /** Returns the ids that a gateway derives from id as its key. */
  public static List<UUID> listGatewayIds(UUID id) {
    return Stream.of(id.toString(), id.toString().toUpperCase(Locale.ROOT))
        .map(RequestIds::deriveGatewayId)
        .toList();
  }

  public UUID getId() {
    if (chosenId != null) {
      return chosenId;
    }
    if (randomId == null) {
      randomId = RequestIds.createId();
    }
    return randomId;
  }
}
