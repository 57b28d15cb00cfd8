package org.tarnwell.cli.gateway;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.gateway.Messages.Event;
import org.tarnwell.client.ClientException;
import org.tarnwell.client.FeedEvent;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;

/**
 * Removes the entries of foreign wallets from the gateway's feed. Any wallet can name the public
 * view key, but only the gateway's have an outcome under their {@link GatewayKeys#deriveMarkerId},
 * which precedes their other events. Thread-safe; its methods block.
 */
final class EventFilter {
  private static final int MAX_CACHED_WALLETS = 65_536;

  private final NetworkClient client;
  private final GatewayKeys keys;
  private final SequencedMap<Address, Boolean> ownershipByWallet = new LinkedHashMap<>();

  /** client must have the gateway's view key as its default. */
  EventFilter(NetworkClient client, GatewayKeys keys) {
    this.client = client;
    this.keys = keys;
  }

  /** Returns null for an entry of a foreign wallet. A lookup can fail with CompletionException. */
  @Nullable Event filterEvent(FeedEvent event) {
    Result.WalletEntry entry = event.entry();
    try {
      return entry == null || isOwnWallet(event.wallet(), entry) ? Event.createEvent(event) : null;
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof ClientException denial
          && denial.getCode() == ProblemCode.UNAUTHORIZED) {
        // The wallet has revoked the view key since the feed was read.
        return Event.createEvent(
            new FeedEvent(event.wallet(), event.sequence(), null, event.cursor()));
      }
      throw failure;
    }
  }

  private boolean isOwnWallet(Address wallet, Result.WalletEntry entry) {
    Boolean isOwn = findOwnership(wallet);
    if (isOwn == null) {
      UUID markerId = keys.deriveMarkerId(wallet);
      isOwn =
          entry.id().equals(markerId)
              || client.findConfirmedOutcome(wallet, markerId).join().isPresent();
    }
    storeOwnership(wallet, isOwn);
    return isOwn;
  }

  private synchronized @Nullable Boolean findOwnership(Address wallet) {
    return ownershipByWallet.get(wallet);
  }

  private synchronized void storeOwnership(Address wallet, boolean isOwn) {
    ownershipByWallet.putLast(wallet, isOwn);
    if (ownershipByWallet.size() > MAX_CACHED_WALLETS) {
      ownershipByWallet.pollFirstEntry();
    }
  }
}
