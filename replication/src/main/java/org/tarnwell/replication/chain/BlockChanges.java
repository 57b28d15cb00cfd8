package org.tarnwell.replication.chain;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.ChainRecords;
import org.tarnwell.protocol.chain.DeclaredBase;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;

/** What a node derives from a block. The chain derives the same for the nodes that skip it. */
final class BlockChanges {
  /** One ledger's vault events in a block, and the hashes of its WITHDRAWAL entries paid there. */
  public record Transfers(List<VaultEvent> vaultEvents, List<Hash> paidEntries) {}

  private BlockChanges() {}

  /** Returns the transfers of each ledger that has any. */
  static Map<Integer, Transfers> groupTransfers(Block block) {
    Map<Integer, Transfers> byLedger = new TreeMap<>();
    for (VaultEvent event : block.vaultEvents()) {
      getTransfers(byLedger, event.ledger()).vaultEvents().add(event);
    }
    for (Transaction transaction : block.transactions()) {
      switch (transaction) {
        case Transaction.Withdrawal withdrawal ->
            getTransfers(byLedger, withdrawal.proof().header().getHeader().ledger())
                .paidEntries()
                .add(withdrawal.proof().result().computeHash());
        case Transaction.ApprovePayout payout ->
            getTransfers(byLedger, payout.ledger()).paidEntries().add(payout.entry().computeHash());
        default -> {}
      }
    }
    return byLedger;
  }

  private static Transfers getTransfers(Map<Integer, Transfers> byLedger, int ledger) {
    return byLedger.computeIfAbsent(
        ledger, _ -> new Transfers(new ArrayList<>(), new ArrayList<>()));
  }

  /** Every node needs these events of every ledger, so they are not left to the extracts. */
  static List<DeclaredBase> listDeclaredBases(Block block) {
    return block.vaultEvents().stream()
        .filter(event -> event.kind() == VaultEvent.Kind.BASE_DECLARED)
        .map(event -> new DeclaredBase(event.ledger(), block.height()))
        .toList();
  }

  /** chain may be newer than ledgers, because an epoch's operator never changes. */
  static List<Integer> listResignedOperators(Collection<LedgerRecord> ledgers, ChainRecords chain) {
    List<Integer> operators = new ArrayList<>();
    for (LedgerRecord ledger : ledgers) {
      Vacancy vacancy = ledger.vacancy();
      if (vacancy != null && vacancy.cause() == Vacancy.Cause.RESIGNATION) {
        operators.add(
            Objects.requireNonNull(chain.findEpoch(ledger.id(), ledger.currentEpoch())).operator());
      }
    }
    return operators;
  }
}
