package org.tarnwell.replication.chain;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Presence;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.settlement.Lottery;

/** The transactions that a node submits on its own behalf, each repeated until it takes effect. */
public final class ChainDuties {
  private static final int CONVICTION_RETRY_BLOCKS = 100;

  /** The stakes of this node that the chain holds in escrow. */
  public record Escrows(List<Presence> presences) {}

  private record Conviction(Transaction evidence, long firstHeight) {}

  private final NodeSettings settings;
  private final NodeHost host;
  private final ChainView chain;
  private final Rows rows;
  private final Map<Integer, Conviction> convictions = new TreeMap<>();
  private final Set<Presence> escrows = new LinkedHashSet<>();

  public ChainDuties(NodeSettings settings, Store store, NodeHost host, ChainView chain) {
    this.settings = settings;
    this.host = host;
    this.chain = chain;
    this.rows = new Rows(store);
    Escrows stored = rows.findRow(Escrows.class, Table.NODE_STATE.createKey(1));
    if (stored != null) {
      escrows.addAll(stored.presences());
    }
  }

  /** Submits verified evidence against an operator until the chain shows the conviction. */
  public void submitEvidence(int operator, Transaction evidence) {
    if (!isEvidenceSubmitted(operator)) {
      convictions.put(operator, new Conviction(evidence, chain.getHeight()));
      host.submitTransaction(evidence);
    }
  }

  public boolean isEvidenceSubmitted(int operator) {
    return isConvicted(operator) || convictions.containsKey(operator);
  }

  public boolean isConvicted(int operator) {
    OperatorRecord record = chain.findOperator(operator);
    return record != null && record.convicted();
  }

  /** Tracks the escrows of this node's stake. */
  public void recordStakeEvents(Block block) {
    for (StakeEvent event : block.stakeEvents()) {
      OperatorRecord operator = chain.findOperator(event.operator());
      if (operator == null || !operator.key().equals(settings.signer().getPublicKey())) {
        continue;
      }
      Presence presence = new Presence(event.ledger(), event.epoch());
      switch (event.kind()) {
        case SEIZED -> escrows.add(presence);
        case FORFEITED, RETURNED -> escrows.remove(presence);
        case POSTED, AWARDED -> {}
      }
      rows.putRow(Escrows.class, Table.NODE_STATE.createKey(1), new Escrows(List.copyOf(escrows)));
    }
  }

  /** Submits what is still outstanding. Called once per block. */
  public void submitOutstanding(int self) {
    convictions
        .entrySet()
        .removeIf(
            entry ->
                isConvicted(entry.getKey())
                    || chain.getHeight()
                        > entry.getValue().firstHeight() + CONVICTION_RETRY_BLOCKS);
    convictions.values().forEach(conviction -> host.submitTransaction(conviction.evidence()));
    for (Presence presence : escrows) {
      host.submitTransaction(
          new Transaction.Redeem(presence, settings.signer().signRecord(presence)));
    }
    for (LedgerRecord ledger : chain.listLedgers()) {
      EpochRecord epoch = chain.findCurrentEpoch(ledger.id());
      if (epoch != null && epoch.state() == EpochRecord.State.FORMING) {
        Seat seat = epoch.findSeat(self);
        if (seat != null && seat.commitment().equals(Hash.ZERO)) {
          host.submitTransaction(
              new Transaction.AcceptSeat(
                  Lottery.acceptSeat(settings.signer(), self, ledger.id(), epoch.epoch())));
        }
      }
    }
  }
}
