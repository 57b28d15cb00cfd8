package org.tarnwell.client;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.wallet.Action;

/**
 * Tells every ledger that signer has succeeded a wallet's earlier signing keys (docs/grants.md).
 *
 * @param reader reads the wallet with signer
 */
record KeyAnnouncer(NetworkClient client, WalletReader reader, Signer signer) {
  /** A ledger that is down must not delay a recovery. A queued notice still reaches it later. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(10);

  /** Blocks a virtual thread. Returns what is unconfirmed, or "" if every ledger has confirmed. */
  String announceKey() throws InterruptedException {
    RequestSender sender = new RequestSender(client, reader, signer, null);
    int ownLedger = reader.address().ledger();
    // The wallet's own ledger does not depend on the chain.
    CompletableFuture<Boolean> ownAnnouncement = announceTo(sender, ownLedger);
    ChainClient chain = client.getChain();
    int ledgerCount;
    try {
      ledgerCount = chain.retryQuery(chain::getSummary, computeDeadlineNs()).ledgerCount();
    } catch (ClientException _) {
      queueNotices(sender, ownLedger);
      Scheduler.awaitResult(ownAnnouncement);
      return describeUnconfirmed("the chain did not list the ledgers, so they");
    }
    List<CompletableFuture<Boolean>> announcements =
        IntStream.range(0, ledgerCount)
            .mapToObj(ledger -> ledger == ownLedger ? ownAnnouncement : announceTo(sender, ledger))
            .toList();
    Scheduler.awaitResult(CompletableFuture.allOf(announcements.toArray(CompletableFuture[]::new)));
    List<Integer> unconfirmedLedgers =
        IntStream.range(0, ledgerCount)
            .filter(ledger -> !announcements.get(ledger).join())
            .boxed()
            .toList();
    return unconfirmedLedgers.isEmpty() ? "" : describeUnconfirmed("ledgers=" + unconfirmedLedgers);
  }

  /** Ledgers are numbered without gaps, and the wallet's ledger rejects the first unknown one. */
  private void queueNotices(RequestSender sender, int ownLedger) throws InterruptedException {
    boolean isQueued = true;
    for (int ledger = 0; isQueued; ledger++) {
      isQueued =
          ledger == ownLedger
              || Scheduler.awaitResult(
                  sender
                      .sendWithWork(new Action.AnnounceKey(ledger), computeDeadlineNs())
                      .handle(
                          (result, _) ->
                              result != null && result.status() == RequestResult.Status.COMPLETED));
    }
  }

  /**
   * Completes with whether ledger has proven the succession. The ledger may have it from an earlier
   * call, while the quota refuses this call's notice.
   */
  private CompletableFuture<Boolean> announceTo(RequestSender sender, int ledger) {
    long deadlineNs = computeDeadlineNs();
    CompletableFuture<Boolean> earlierConfirmation =
        client
            .getGrantReader()
            .readSuccession(ledger, signer, false, deadlineNs)
            .thenApply(found -> found.isPresent() && found.get().wallet().equals(reader.address()))
            .exceptionally(_ -> false);
    return sender
        .sendWithWork(new Action.AnnounceKey(ledger), deadlineNs)
        .thenCompose(
            result ->
                result.status() == RequestResult.Status.COMPLETED
                    ? client
                        .getGrantReader()
                        .readSuccession(ledger, signer, true, deadlineNs)
                        .thenApply(Optional::isPresent)
                    : CompletableFuture.completedFuture(false))
        .exceptionally(_ -> false)
        .thenCombine(earlierConfirmation, Boolean::logicalOr);
  }

  private long computeDeadlineNs() {
    return Timing.computeDeadlineNs(
        Collections.min(List.of(MAX_WAIT, client.getOptions().timeout())));
  }

  private static String describeUnconfirmed(String ledgers) {
    return ledgers
        + " have not confirmed the new key. Until they do, a replaced key can use the grants and holds that their wallets gave it. Repeat the rotation with the same new key";
  }
}
