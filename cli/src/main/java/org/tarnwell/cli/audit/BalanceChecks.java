package org.tarnwell.cli.audit;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.audit.AuditReport.Check;
import org.tarnwell.cli.audit.AuditReport.Finding;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.update.Totals;

/**
 * Reconciles the ledgers with the vaults and with each other. Their heads were read at different
 * moments, all after the audited block, and each check allows for that exactly.
 */
final class BalanceChecks {
  private final List<Finding> findings;
  private int channelCount;
  private int movingChannelCount;

  BalanceChecks(List<Finding> findings) {
    this.findings = findings;
  }

  int getChannelCount() {
    return channelCount;
  }

  int getMovingChannelCount() {
    return movingChannelCount;
  }

  void checkSupply(ChainFact.Summary summary, List<LedgerRecord> ledgers, long poolBalance) {
    long vaultBalances = 0;
    long netPayments = 0;
    for (LedgerRecord ledger : ledgers) {
      vaultBalances += ledger.vault().balance();
      netPayments += ledger.vault().paidToPool() - ledger.vault().drawnFromPool();
    }
    long height = summary.chainHeight();
    compareAmounts(Check.CONSERVATION, null, height, "pool balance", netPayments, poolBalance);
    compareAmounts(
        Check.CONSERVATION,
        null,
        height,
        "sum of vaults, pool, accounts, stakes and burned amounts",
        summary.totalSupply(),
        vaultBalances
            + poolBalance
            + summary.accountBalances()
            + summary.stakeBalances()
            + summary.burned());
  }

  /**
   * @param unbookedInflows the vault's inflows up to the audited block, less those that the head
   *     has booked; negative if the head is newer than the block
   */
  void checkReserves(AuditReport.LedgerSummary ledger, Vault vault, long unbookedInflows) {
    Totals totals = ledger.totals();
    if (totals.balances() < 0
        || totals.pendingOutbound() < 0
        || totals.netPosition() < 0
        || totals.reserves() < totals.balances()
        || totals.getHeadroom() < 0) {
      findings.add(
          new Finding(
              Check.RESERVES, ledger.id(), ledger.height(), "the reserves do not cover " + totals));
    }
    long unpaidToPool = totals.paidToPool() - vault.paidToPool();
    long unpaidWithdrawals = totals.withdrawn() - vault.withdrawn();
    if (unpaidToPool < 0 || unpaidWithdrawals < 0) {
      String detail = "the chain moved more out of " + vault + " than is booked in " + totals;
      findings.add(new Finding(Check.RESERVES, ledger.id(), ledger.height(), detail));
    }
    compareAmounts(
        Check.RESERVES,
        ledger.id(),
        ledger.height(),
        "vault balance",
        totals.reserves() + unpaidToPool + unpaidWithdrawals + unbookedInflows,
        vault.balance());
  }

  void checkNetPosition(LedgerReplay.Outcome outcome) {
    AuditReport.LedgerSummary ledger = outcome.summary();
    Totals totals = ledger.totals();
    compareAmounts(
        Check.CONSERVATION,
        ledger.id(),
        ledger.height(),
        "net position before settlement",
        outcome.channels().values().stream()
            .mapToLong(tally -> tally.creditedAmount - tally.getAcknowledgedAmount())
            .sum(),
        totals.netPosition() + totals.drawnFromPool() - totals.paidToPool());
  }

  /**
   * Requires the destination to have credited exactly what the source sent and it did not refuse.
   */
  void checkChannel(LedgerReplay.Outcome source, LedgerReplay.Outcome destination) {
    int sourceId = source.summary().id();
    int destinationId = destination.summary().id();
    ChannelTally sent = source.channels().getOrDefault(destinationId, new ChannelTally());
    ChannelTally received = destination.channels().getOrDefault(sourceId, new ChannelTally());
    long cursor = received.inboundSequence;
    // A ledger can be ahead of its peer's head only through a proof that is newer than that head.
    // A pruned proof may be, unless its update is older than that head.
    if (isProofNewer(received, source)
        || isProofNewer(sent, destination)
        || (cursor > sent.getOutboundSequence() && received.lastPrunedMillis >= source.timeMillis())
        || (cursor < sent.acknowledgedSequence
            && sent.lastPrunedMillis >= destination.timeMillis())) {
      movingChannelCount++;
      compareEnds(
          sourceId,
          source.cutChannels().getOrDefault(destinationId, new ChannelTally()),
          destination,
          destination.cutChannels().getOrDefault(sourceId, new ChannelTally()));
    } else {
      channelCount++;
      compareEnds(sourceId, sent, destination, received);
    }
  }

  private void compareEnds(
      int sourceId, ChannelTally sent, LedgerReplay.Outcome destination, ChannelTally received) {
    int destinationId = destination.summary().id();
    long cursor = received.inboundSequence;
    long height = destination.summary().height();
    if (cursor < sent.acknowledgedSequence || cursor > sent.getOutboundSequence()) {
      String detail =
          "processed %d messages of ledger %d, expected %d to %d"
              .formatted(cursor, sourceId, sent.acknowledgedSequence, sent.getOutboundSequence());
      findings.add(new Finding(Check.CHANNEL, destinationId, height, detail));
    } else if (!sent.continuesHead(received)) {
      String detail =
          "the first %d messages that it processed differ from those that ledger %d sent"
              .formatted(cursor, sourceId);
      findings.add(new Finding(Check.CHANNEL, destinationId, height, detail));
    }
    long unacknowledged =
        sent.sumOutbox(
            sequence -> sequence <= cursor && !received.refusedSequences.contains(sequence));
    compareAmounts(
        Check.CONSERVATION,
        destinationId,
        height,
        "credits from ledger " + sourceId,
        sent.getAcknowledgedAmount() + unacknowledged,
        received.creditedAmount);
  }

  private static boolean isProofNewer(ChannelTally tally, LedgerReplay.Outcome peer) {
    return tally.lastProof != null && tally.lastProof.height() > peer.summary().height();
  }

  private void compareAmounts(
      Check check, @Nullable Integer ledger, long height, String name, long expected, long actual) {
    if (expected != actual) {
      String detail = name + ": expected " + expected + ", actual " + actual;
      findings.add(new Finding(check, ledger, height, detail));
    }
  }
}
