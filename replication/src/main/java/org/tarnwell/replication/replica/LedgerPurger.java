package org.tarnwell.replication.replica;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.message.HistoryStatement;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.Table;

/**
 * Deletes the ledgers that this node has left, once a vote threshold of the current members has
 * signed a {@link HistoryStatement} (journal/former-participants.md). A statement counts only for
 * the poll that it answers, which lasts one block interval.
 */
public final class LedgerPurger {
  /**
   * One round of requests.
   *
   * @param update this node's newest certified update
   * @param minHeight above this node's head, so that the members' copies cover all of this one
   */
  private record Poll(
      int epoch,
      long nonce,
      UpdateId update,
      long minHeight,
      long deadlineMicros,
      Set<Integer> signers) {}

  private final NodeContext context;
  private final Store store;
  private final Map<Integer, Poll> polls = new HashMap<>();
  private final Set<Integer> purgingLedgers = new TreeSet<>();
  private long nextNonce;
  private int tickCount;

  /** Resumes the deletions that a restart interrupted. */
  public LedgerPurger(NodeContext context) {
    this.context = context;
    store = context.store();
    nextNonce = context.settings().incarnation();
    purgingLedgers.addAll(listLedgers(Table.PURGE));
    purgingLedgers.forEach(store::purgeLedger);
  }

  private List<Integer> listLedgers(Table table) {
    return store
        .scanRange(table.createKey(0), table.createKey(Integer.MAX_VALUE), Integer.MAX_VALUE)
        .stream()
        .map(row -> ByteBuffer.wrap(row.key().getArray()).getInt(1))
        .toList();
  }

  /** Returns whether a deletion of ledger is incomplete, during which no replica may open. */
  public boolean isPurging(int ledger) {
    if (purgingLedgers.contains(ledger) && store.getValue(Table.PURGE.createKey(ledger)) == null) {
      purgingLedgers.remove(ledger);
    }
    return purgingLedgers.contains(ledger);
  }

  public void onTick() {
    if (++tickCount % NodeContext.TICKS_PER_BLOCK != 0) {
      return;
    }
    polls.clear();
    for (int ledger : listLedgers(Table.LOG_STATE)) {
      EpochRecord epoch = findConfirmingEpoch(ledger);
      if (epoch != null) {
        startPoll(ledger, epoch);
      }
    }
  }

  /**
   * Returns ledger's current epoch if it is active, and the chain accepts no more evidence of any
   * epoch in which this node took part.
   */
  private @Nullable EpochRecord findConfirmingEpoch(int ledger) {
    LedgerRecord record = context.chain().findLedger(ledger);
    EpochRecord current = context.chain().findCurrentEpoch(ledger);
    if (record == null || current == null || current.state() != EpochRecord.State.ACTIVE) {
      return null;
    }
    long minOpenHeight = context.chain().getHeight() - Limits.ENDED_EPOCH_BLOCKS;
    for (int number = record.nextEpoch() - 1; number >= 1; number--) {
      EpochRecord epoch = context.chain().findEpoch(ledger, number);
      if (epoch == null) {
        continue;
      }
      boolean isEnded = epoch.state() == EpochRecord.State.ENDED;
      boolean isRetired =
          (isEnded || epoch.state() == EpochRecord.State.CANCELLED)
              && Math.max(epoch.stoppedAt(), epoch.endedAt()) < minOpenHeight;
      if (isRetired && isEnded) {
        break;
      } else if (!isRetired && LedgerEpochs.isParticipant(epoch, context.self())) {
        return null;
      }
    }
    return current;
  }

  private void startPoll(int ledger, EpochRecord epoch) {
    LedgerLog log = new LedgerLog(store.getTolerantView(), ledger);
    LedgerLog.State state = log.getState();
    Certificate certificate = log.findCertificate(state.certifiedHeight());
    // Without the certificate, the members cannot show that no declaration voided these updates.
    if (certificate == null && state.certifiedHeight() > 0) {
      return;
    }
    UpdateId update =
        certificate == null ? UpdateId.createOrigin(ledger) : certificate.header().computeId();
    Poll poll =
        new Poll(
            epoch.epoch(),
            nextNonce++,
            update,
            state.headHeight() + 1,
            context.getTimeMicros() + context.getBlockMicros(),
            new HashSet<>());
    polls.put(ledger, poll);
    context.broadcastMessage(
        epoch.listMembers(),
        new PeerMessage.ConfirmHistory(ledger, poll.nonce(), update, poll.minHeight()));
  }

  public void onStatement(int peer, PeerMessage.HistoryHeld answer) {
    int ledger = answer.ledger();
    Poll poll = polls.get(ledger);
    EpochRecord epoch = poll == null ? null : findConfirmingEpoch(ledger);
    HistoryStatement statement = answer.statement();
    if (poll == null
        || epoch == null
        || epoch.epoch() != poll.epoch()
        || epoch.findSeat(peer) == null
        || context.getTimeMicros() > poll.deadlineMicros()
        || statement.recipient() != context.self()
        || statement.nonce() != poll.nonce()
        || !statement.update().equals(poll.update())
        || statement.verifiedHeight() < poll.minHeight()
        || poll.signers().contains(peer)
        || !context.verifySignature(peer, statement, answer.signature())) {
      return;
    }
    poll.signers().add(peer);
    if (poll.signers().size() >= epoch.getThresholds().voteThreshold()) {
      polls.remove(ledger);
      purgeLedger(ledger);
      context.host().logEvent("ledger_deleted", ledger, "holders=" + new TreeSet<>(poll.signers()));
    }
  }

  /** Without its first two rows, the ledger is empty for every reader. */
  private void purgeLedger(int ledger) {
    store.deleteKey(Table.LOG_STATE.createKey(ledger));
    store.deleteKey(Table.SNAPSHOT_MANIFEST.createKey(ledger));
    store.putValue(Table.PURGE.createKey(ledger), new byte[0]);
    purgingLedgers.add(ledger);
    store.purgeLedger(ledger);
  }
}
