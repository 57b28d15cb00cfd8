package org.tarnwell.replication.witness;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.message.LockId;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.settlement.ReportChecks;

/**
 * A node's role as a witness of other quorums' epochs. Every answer to a read holds a lock as high
 * as each one that this node has acknowledged, or ever will.
 */
public final class Witness {
  /** For each participant of each epoch. Further requests are dropped. */
  public static final int MAX_REQUESTS_PER_SECOND = 80;

  private static final long SECOND_MICROS = 1_000_000;

  /** The height of a rollback until the node has read the chain's tip. */
  private static final long UNKNOWN_HEIGHT = Long.MAX_VALUE;

  /**
   * What a witness stores about one epoch.
   *
   * @param isFenced whether it may have answered a read, and so acknowledges no more locks
   */
  public record State(int ledger, int epoch, @Nullable LockId lock, boolean isFenced) {}

  /** The chain height at which the node last found its disk rolled back. */
  public record Rollback(long chainHeight) {}

  private record Requester(int ledger, int epoch, int peer) {}

  private final NodeContext context;
  private final Rows rows;
  private final Map<Requester, Integer> requestCounts = new HashMap<>();
  private long countedSecond;
  private long checkedChainHeight;

  public Witness(NodeContext context) {
    this.context = context;
    rows = new Rows(context.store());
  }

  private static byte[] createRollbackKey() {
    return Table.WITNESS_STATE.createKey(-1);
  }

  private static byte[] createKey(EpochRecord epoch) {
    return Table.WITNESS_STATE.createKey(epoch.ledger(), epoch.epoch());
  }

  /** Stops serving every epoch so far, because a peer has shown that the disk was rolled back. */
  public static void recordRollback(NodeContext context) {
    long height = context.chain().isTipConfirmed() ? context.chain().getHeight() : UNKNOWN_HEIGHT;
    new Rows(context.store()).putRow(Rollback.class, createRollbackKey(), new Rollback(height));
  }

  /**
   * Returns the ledgers whose open epochs this node witnesses, once its operator has left the
   * network.
   */
  public static List<Integer> listRemainingLedgers(NodeContext context) {
    OperatorRecord self = Objects.requireNonNull(context.chain().findOperator(context.self()));
    if (self.stakedLedgerCount() > 0 || self.seatCount() > 0 || self.convicted()) {
      return List.of();
    }
    return context.chain().listLedgers().stream()
        .flatMap(ledger -> context.chain().listOpenEpochs(ledger.id()).stream())
        .flatMap(
            epoch ->
                Stream.ofNullable(context.chain().findWitnessSet(epoch.ledger(), epoch.epoch())))
        .filter(set -> set.witnesses().contains(context.self()))
        .map(WitnessSet::ledger)
        .distinct()
        .toList();
  }

  private long getRollbackHeight() {
    Rollback rollback = rows.findRow(Rollback.class, createRollbackKey());
    return rollback == null ? 0 : rollback.chainHeight();
  }

  /** Once per block, deletes the state of the epochs that are over, and names those it has lost. */
  public void onTick() {
    if (checkedChainHeight == context.chain().getHeight()) {
      return;
    }
    checkedChainHeight = context.chain().getHeight();
    if (getRollbackHeight() == UNKNOWN_HEIGHT) {
      recordRollback(context);
    }
    for (State state :
        rows.scanRows(
            State.class,
            Table.WITNESS_STATE.createKey(0),
            Table.WITNESS_STATE.createKey(Integer.MAX_VALUE),
            Integer.MAX_VALUE)) {
      EpochRecord epoch = context.chain().findEpoch(state.ledger(), state.epoch());
      if (epoch != null && !isOpen(epoch)) {
        rows.deleteRow(createKey(epoch));
      }
    }
    sendLossNotices();
  }

  private long getLostStateHeight() {
    return Math.max(context.lostStateHeight(), getRollbackHeight());
  }

  private void sendLossNotices() {
    long lostStateHeight = getLostStateHeight();
    for (LedgerRecord ledger : context.chain().listLedgers()) {
      EpochRecord epoch = Objects.requireNonNull(context.chain().findCurrentEpoch(ledger.id()));
      WitnessSet set = epoch.registeredAt() > lostStateHeight ? null : findOwnSet(epoch);
      if (set != null && set.assignedAt() <= lostStateHeight) {
        context.broadcastMessage(
            epoch.listMembers(), new PeerMessage.WitnessLost(epoch.ledger(), epoch.epoch()));
      }
    }
  }

  /** Returns the witnesses of epoch if this node is one. */
  private @Nullable WitnessSet findOwnSet(EpochRecord epoch) {
    WitnessSet set = context.chain().findWitnessSet(epoch.ledger(), epoch.epoch());
    return set != null && set.witnesses().contains(context.self()) ? set : null;
  }

  private static boolean isOpen(EpochRecord epoch) {
    return epoch.state() != EpochRecord.State.ENDED && epoch.state() != EpochRecord.State.CANCELLED;
  }

  /**
   * Stores lock if it is the highest, and acknowledges the highest. After a fence it answers as to
   * a read, so that the writer does not take it for unavailable.
   */
  public void onWrite(int peer, LockId lock) {
    EpochRecord epoch = admitRequest(peer, lock.update().ledger(), lock.update().epoch());
    State state = epoch == null ? null : getState(epoch);
    if (epoch == null || state == null) {
      return;
    }
    if (state.isFenced()) {
      sendHighestLock(peer, state);
      return;
    }
    LockId highest = state.lock();
    if (highest == null || lock.update().height() > highest.update().height()) {
      if (!lock.isValid(epoch, context.settings().verifier())) {
        return;
      }
      rows.putRow(
          State.class, createKey(epoch), new State(epoch.ledger(), epoch.epoch(), lock, false));
      // The signers exceed a majority. The remaining member is dead or has a queue.
      acknowledgeLock(lock, listSigners(lock));
    } else {
      acknowledgeLock(highest, listRepeatRecipients(epoch, highest, peer));
    }
  }

  /**
   * Every member of a slow quorum repeats the write, so each needs only its own answer. The member
   * that did not sign is included, because the first writer may have chosen whom to omit.
   */
  private static List<Integer> listRepeatRecipients(EpochRecord epoch, LockId highest, int writer) {
    List<Integer> signers = listSigners(highest);
    return epoch.listMembers().stream()
        .filter(
            member ->
                member == writer || !signers.contains(member) || epoch.findSeat(writer) == null)
        .toList();
  }

  private static List<Integer> listSigners(LockId lock) {
    return lock.signatures().stream().map(NodeSignature::signer).toList();
  }

  private void acknowledgeLock(LockId lock, List<Integer> recipients) {
    UpdateId update = lock.update();
    PeerMessage written =
        new PeerMessage.LockWritten(update.ledger(), update.epoch(), update.height());
    context.host().syncStore(() -> recipients.forEach(peer -> context.sendMessage(peer, written)));
  }

  /** Stores a fence, and returns the highest lock. */
  public void onRead(int peer, PeerMessage.ReadLock read) {
    EpochRecord epoch = admitRequest(peer, read.ledger(), read.epoch());
    if (epoch == null) {
      EpochRecord frozen = context.chain().findEpoch(read.ledger(), read.epoch());
      WitnessSet set =
          frozen == null || !isSelectingMember(peer, frozen) ? null : findOwnSet(frozen);
      if (set != null && set.assignedAt() <= getLostStateHeight()) {
        context.sendMessage(peer, new PeerMessage.WitnessLost(read.ledger(), read.epoch()));
      }
      return;
    }
    State state = getState(epoch);
    if (!state.isFenced()) {
      // Otherwise a minority could disable the witnesses of a running epoch.
      if (epoch.state() != EpochRecord.State.FROZEN && !hasMajority(epoch, read.reports())) {
        return;
      }
      rows.putRow(
          State.class,
          createKey(epoch),
          new State(epoch.ledger(), epoch.epoch(), state.lock(), true));
    }
    sendHighestLock(peer, state);
  }

  private void sendHighestLock(int peer, State state) {
    context.sendAfterSync(
        peer, new PeerMessage.LockRead(state.ledger(), state.epoch(), state.lock()));
  }

  private boolean hasMajority(EpochRecord epoch, List<SignedReport> reports) {
    Set<Integer> reporters = new HashSet<>();
    for (SignedReport signed : reports) {
      if (signed.report().ledger() == epoch.ledger()
          && signed.report().epoch() == epoch.epoch()
          && reporters.add(signed.report().member())) {
        if (!ReportChecks.isValid(signed, epoch, context.settings().verifier())) {
          return false;
        } else if (reporters.size() == epoch.getThresholds().majority()) {
          return true;
        }
      }
    }
    return false;
  }

  private State getState(EpochRecord epoch) {
    return Objects.requireNonNullElse(
        rows.findRow(State.class, createKey(epoch)),
        new State(epoch.ledger(), epoch.epoch(), null, false));
  }

  /**
   * Returns whether peer is in the next quorum of epoch, and a recovery makes that read its locks.
   */
  private boolean isSelectingMember(int peer, EpochRecord epoch) {
    return epoch.state() == EpochRecord.State.FROZEN
        && context.chain().findRecovery(epoch.ledger()) != null
        && context.chain().listOpenEpochs(epoch.ledger()).getLast().findSeat(peer) != null;
  }

  /** Returns the epoch if this node witnesses it and serves this request of peer, or null. */
  private @Nullable EpochRecord admitRequest(int peer, int ledger, int epochNumber) {
    EpochRecord epoch = context.chain().findEpoch(ledger, epochNumber);
    if (epoch == null
        || !isOpen(epoch)
        || !(LedgerEpochs.isParticipant(epoch, peer) || isSelectingMember(peer, epoch))) {
      return null;
    }
    WitnessSet set = findOwnSet(epoch);
    if (set == null || set.assignedAt() <= getLostStateHeight()) {
      return null;
    }
    long second = Math.floorDiv(context.getTimeMicros(), SECOND_MICROS);
    if (second != countedSecond) {
      countedSecond = second;
      requestCounts.clear();
    }
    int requestCount =
        requestCounts.merge(new Requester(ledger, epochNumber, peer), 1, Integer::sum);
    return requestCount <= MAX_REQUESTS_PER_SECOND ? epoch : null;
  }
}
