package org.tarnwell.cli.operator;

import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.client.ChainClient;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Signer;
import picocli.CommandLine.Option;

/** Selects one of an operator's ledgers. */
final class LedgerOption {
  private static final int CONCURRENT_QUERIES = 16;

  @Option(
      names = "--ledger",
      paramLabel = "ID",
      description = "The ledger. Default: the only one that the operator runs.")
  private @Nullable Integer ledger;

  boolean isChosen() {
    return ledger != null;
  }

  /** Returns the ledgers that signer's operator ran in an earlier epoch, and no longer runs. */
  private static List<Integer> listFormerLedgers(ChainClient chain, Signer signer) {
    return ChainQueries.listRoutes(chain).stream()
        .map(ChainQueries::getCurrentEpoch)
        .filter(current -> !current.operatorKey().equals(signer.getPublicKey()))
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_QUERIES,
                current ->
                    IntStream.range(1, current.epoch())
                        .mapToObj(epoch -> chain.getEpoch(current.ledger(), epoch).join().epoch())
                        .filter(epoch -> epoch.operatorKey().equals(signer.getPublicKey()))
                        .findFirst()))
        .flatMap(Optional::stream)
        .map(EpochRecord::ledger)
        .toList();
  }

  /** Returns the chosen ledger, which may be one that the operator no longer runs. */
  int selectLedger(NetworkClient client, Signer signer) {
    if (ledger != null) {
      return ledger;
    }
    List<Integer> operated = NetworkSubcommand.listOperatedLedgers(client, signer);
    if (operated.isEmpty()) {
      throw new CommandException(
          "this operator runs no ledger. Open one with: tarnwell operator join");
    }
    if (operated.size() > 1) {
      throw new CommandException(
          "this operator runs ledgers " + operated + ". Choose one with --ledger.");
    }
    return operated.getFirst();
  }

  /**
   * Returns the chosen ledger, or else the only one that the operator has ever run. An id applies
   * once per ledger, so a default that changes would apply a repeat again.
   */
  int selectOnlyLedger(NetworkClient client, Signer signer) {
    if (ledger != null) {
      return ledger;
    }
    // In this order: a ledger that passes on between the two reads is listed twice, not omitted.
    SortedSet<Integer> ledgers =
        new TreeSet<>(NetworkSubcommand.listOperatedLedgers(client, signer));
    ledgers.addAll(listFormerLedgers(client.getChain(), signer));
    if (ledgers.size() > 1) {
      throw new CommandException(
          "nothing was sent: this operator has run ledgers %s, and an id applies once on each. Choose one with --ledger; for a repeat, that of the first run."
              .formatted(ledgers));
    }
    return ledgers.isEmpty() ? selectLedger(client, signer) : ledgers.getFirst();
  }

  int selectOperatedLedger(NetworkClient client, Signer signer) {
    int selected = selectLedger(client, signer);
    EpochRecord epoch = ChainQueries.getCurrentEpoch(client.getChain().getRoute(selected).join());
    if (!epoch.operatorKey().equals(signer.getPublicKey())) {
      throw new CommandException(
          "ledger=%d is run by operator=%d, not by this one. Check --ledger."
              .formatted(selected, epoch.operator()));
    }
    return selected;
  }
}
