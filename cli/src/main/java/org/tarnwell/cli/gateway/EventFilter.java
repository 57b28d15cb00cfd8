package org.tarnwell.cli.gateway;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.ClientException;
import org.tarnwell.client.FeedEvent;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.WalletView;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/**
 * Recognizes the gateway's wallets in its feed, which any wallet can join. Only they have used
 * their {@link GatewayKeys#deriveMarkerId} by their first addition of the view key. No node learns
 * another wallet's marker id before that addition. Thread-safe; its methods block.
 */
final class EventFilter {
  private static final int MAX_CACHED_WALLETS = 65_536;

  /** Holds a new wallet's opening, recovery key and view key. */
  private static final int FIRST_PAGE_ENTRIES = 8;

  private final NetworkClient client;
  private final GatewayKeys keys;
  private final PublicKey viewKey;
  private final WalletIndex ownWallets;

  /** By wallet, the sequence through which its entries are known to be foreign. */
  private final SequencedMap<Address, Long> foreignSequences = new LinkedHashMap<>();

  /** client must have the gateway's view key as its default. */
  EventFilter(NetworkClient client, GatewayKeys keys, WalletIndex ownWallets) {
    this.client = client;
    this.keys = keys;
    this.ownWallets = ownWallets;
    viewKey = keys.deriveViewKey().getPublicKey();
  }

  /** A lookup can fail with CompletionException. */
  boolean isOwnEvent(FeedEvent event) {
    if (ownWallets.containsWallet(event.wallet())) {
      return true;
    }
    Result.WalletEntry entry = event.entry();
    if (entry == null || isKnownForeign(event.wallet(), entry)) {
      return false;
    }
    try {
      return classifyWallet(event.wallet());
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof ClientException denial
          && denial.getCode() == ProblemCode.UNAUTHORIZED) {
        // The wallet has revoked the view key since the feed was read.
        return false;
      }
      throw failure;
    }
  }

  /** Returns whether wallet is the gateway's, and stores the result. */
  private boolean classifyWallet(Address wallet) {
    WalletView page = client.getHistory(wallet, 0, FIRST_PAGE_ENTRIES).join();
    Result.WalletEntry addition;
    while ((addition = findAddition(page)) == null) {
      // A ledger view key puts a wallet into the feed before it adds the key.
      if (!page.hasMore() || !page.state().getKeys().viewKeys().contains(viewKey)) {
        storeForeignSequence(wallet, page.state().sequence());
        return false;
      }
      long after = page.entries().getLast().sequence();
      page = client.getHistory(wallet, after, Limits.MAX_HISTORY_PAGE_ENTRIES).join();
    }
    UUID markerId = keys.deriveMarkerId(wallet);
    // If the marker's request fails, a later one adds the key.
    boolean isOwn =
        addition.id().equals(markerId)
            || (client.findConfirmedOutcome(wallet, markerId).join().isPresent()
                && readOutcomeHeight(wallet, markerId) < readOutcomeHeight(wallet, addition.id()));
    if (isOwn) {
      ownWallets.addWallet(wallet);
    } else {
      storeForeignSequence(wallet, Long.MAX_VALUE);
    }
    return isOwn;
  }

  private Result.@Nullable WalletEntry findAddition(WalletView page) {
    return page.entries().stream().filter(this::isAddition).findFirst().orElse(null);
  }

  private boolean isAddition(Result.WalletEntry entry) {
    Address key = entry.counterparty();
    return entry.type() == EntryType.VIEW_KEY_ADDED && key != null && key.key().equals(viewKey);
  }

  private long readOutcomeHeight(Address wallet, UUID id) {
    RequestResult result = client.getStatus(wallet, id).join();
    if (result.outcome() == null) {
      throw new CompletionException(new ClientException(ProblemCode.TIMEOUT, result.detail()));
    }
    return result.outcome().header().getHeader().height();
  }

  /** An entry that directly follows the known ones needs no lookup, unless it adds the key. */
  private synchronized boolean isKnownForeign(Address wallet, Result.WalletEntry entry) {
    long knownSequence = foreignSequences.getOrDefault(wallet, 0L);
    boolean isForeign =
        entry.sequence() <= knownSequence
            || (entry.sequence() - 1 == knownSequence && !isAddition(entry));
    if (isForeign) {
      storeForeignSequence(wallet, entry.sequence());
    }
    return isForeign;
  }

  private synchronized void storeForeignSequence(Address wallet, long sequence) {
    foreignSequences.putLast(wallet, Math.max(sequence, foreignSequences.getOrDefault(wallet, 0L)));
    if (foreignSequences.size() > MAX_CACHED_WALLETS) {
      foreignSequences.pollFirstEntry();
    }
  }
}
