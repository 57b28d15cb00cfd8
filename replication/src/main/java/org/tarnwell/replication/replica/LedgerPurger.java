package org.tarnwell.replication.replica;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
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
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.message.HistoryStatement;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.Table;

/**
 * Deletes the ledgers that this node has left, once a vote threshold of the current members has
 * signed a {@link HistoryStatement} (journal/former-participants.md). A statement counts only for
 * the poll that it answers, which lasts one block interval. A node that lacks space likewise
 * deletes the updates in its damaged stores.
 */
public final class LedgerPurger {
  /**
   * One round of requests.
   *
   * @param update this node's newest certified update
   * @param minHeight above this node's head, so that the members' copies cover all of this one
   * @param isQuarantined whether the copy is in a damaged store. The operator's statement then
   *     counts too, because this node may be a member
   */
  private record Poll(
      int epoch,
      long nonce,
      UpdateId update,
      long minHeight,
      boolean isQuarantined,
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
      // An interrupted rollback has not yet copied its void updates.
      if (epoch != null && store.getValue(Table.ROLLBACK.createKey(ledger)) == null) {
        startPoll(store.getTolerantView(), ledger, epoch, false);
      }
    }
    if (store.getDiskLevel() != DiskLevel.NORMAL) {
      startQuarantinePolls();
    }
  }

  /** The stores take turns, because one may hold a fork that no member confirms. */
  private void startQuarantinePolls() {
    List<Store> stores = new ArrayList<>(store.listQuarantinedStores());
    Collections.rotate(stores, tickCount / NodeContext.TICKS_PER_BLOCK);
    for (Store quarantined : stores) {
      for (int ledger : quarantined.listDisposableLedgers()) {
        EpochRecord epoch = findActiveEpoch(ledger);
        if (epoch != null && !polls.containsKey(ledger)) {
          startPoll(quarantined, ledger, epoch, true);
        }
      }
    }
  }

  private @Nullable EpochRecord findActiveEpoch(int ledger) {
    EpochRecord current = context.chain().findCurrentEpoch(ledger);
    return current != null && current.state() == EpochRecord.State.ACTIVE ? current : null;
  }

  /**
   * Returns ledger's current epoch if it is active, and the chain accepts no more evidence of any
   * epoch in which this node took part.
   */
  private @Nullable EpochRecord findConfirmingEpoch(int ledger) {
    LedgerRecord record = context.chain().findLedger(ledger);
    EpochRecord current = findActiveEpoch(ledger);
    if (record == null || current == null) {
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

  /**
   * Returns the newest certified update in source, or null if damage may hide it. The members then
   * cannot show that no declaration has voided the updates of this copy.
   */
  private static @Nullable UpdateId findCertifiedUpdate(Store source, int ledger) {
    byte[] stateKey = Table.LOG_STATE.createKey(ledger);
    if (source.getValue(stateKey) == null || source.mayHaveLostWrite(stateKey)) {
      return null;
    }
    try {
      LedgerLog log = new LedgerLog(source, ledger);
      long height = log.getState().certifiedHeight();
      Certificate certificate = log.findCertificate(height);
      if (certificate != null) {
        return certificate.header().computeId();
      }
      return height == 0 ? UpdateId.createOrigin(ledger) : null;
    } catch (MalformedException _) {
      return null;
    }
  }

  private static @Nullable UpdateId findNewestUpdate(Store source, int ledger) {
    UpdateId certified = findCertifiedUpdate(source, ledger);
    Header archived = certified == null ? source.findNewestDisposableHeader(ledger) : null;
    return archived == null ? certified : archived.computeId();
  }

  private void startPoll(Store source, int ledger, EpochRecord epoch, boolean isQuarantined) {
    UpdateId update = findNewestUpdate(source, ledger);
    if (update == null) {
      return;
    }
    Poll poll =
        new Poll(
            epoch.epoch(),
            nextNonce++,
            update,
            (isQuarantined
                    ? update.height()
                    : new LedgerLog(source, ledger).getState().headHeight())
                + 1,
            isQuarantined,
            context.getTimeMicros() + context.getBlockMicros(),
            new HashSet<>());
    polls.put(ledger, poll);
    context.broadcastMessage(
        listSigners(poll, epoch),
        new PeerMessage.ConfirmHistory(ledger, poll.nonce(), update, poll.minHeight()));
  }

  private static List<Integer> listSigners(Poll poll, EpochRecord epoch) {
    return poll.isQuarantined() ? epoch.listParticipants() : epoch.listMembers();
  }

  public void onStatement(int peer, PeerMessage.HistoryHeld answer) {
    int ledger = answer.ledger();
    Poll poll = polls.get(ledger);
    if (poll == null) {
      return;
    }
    EpochRecord epoch =
        poll.isQuarantined() ? findActiveEpoch(ledger) : findConfirmingEpoch(ledger);
    HistoryStatement statement = answer.statement();
    if (epoch == null
        || epoch.epoch() != poll.epoch()
        || !listSigners(poll, epoch).contains(peer)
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
    if (poll.signers().size() < epoch.getThresholds().voteThreshold()) {
      return;
    }
    polls.remove(ledger);
    if (poll.isQuarantined()) {
      store.listQuarantinedStores().stream()
          .filter(source -> source.listDisposableLedgers().contains(ledger))
          .filter(source -> poll.update().equals(findNewestUpdate(source, ledger)))
          .forEach(source -> source.purgeLedger(ledger));
    } else {
      purgeLedger(ledger);
    }
    context
        .host()
        .logEvent(
            poll.isQuarantined() ? "damaged_copy_deleted" : "ledger_deleted",
            ledger,
            "holders=" + new TreeSet<>(poll.signers()));
  }

  /** Without its first two rows, the ledger is empty for every reader. */
  private void purgeLedger(int ledger) {
    copyVoidUpdates(ledger);
    store.deleteKey(Table.LOG_STATE.createKey(ledger));
    store.deleteKey(Table.SNAPSHOT_MANIFEST.createKey(ledger));
    store.putValue(Table.PURGE.createKey(ledger), new byte[0]);
    purgingLedgers.add(ledger);
    store.purgeLedger(ledger);
  }

  /**
   * The members have confirmed only the certified updates. A declaration may have voided later
   * ones.
   */
  private void copyVoidUpdates(int ledger) {
    LedgerLog log = new LedgerLog(store, ledger);
    Header head = log.getDamagedUpdates().findHeader(log.getState().headHeight());
    EpochRecord epoch = head == null ? null : context.chain().findEpoch(ledger, head.epoch());
    if (epoch != null && context.chain().hasDeclaredBaseSince(ledger, epoch.registeredAt())) {
      Header committed = new LedgerEpochs(context, ledger).findCommittedHeader(log);
      log.copyVoidUpdates(
          Math.max(log.getState().backfillHeight(), committed == null ? 0 : committed.height())
              + 1);
    }
  }
}
