package org.tarnwell.replication.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.Recovery;
import org.tarnwell.protocol.chain.Takeover;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.storage.DamagedUpdates;
import org.tarnwell.replication.storage.LedgerLog;

/** The chain's records of one ledger's epochs, as of this node's newest block. */
public final class LedgerEpochs {
  /** How many ended epochs' participants are asked for data that the current ones lack. */
  private static final int EPOCH_LOOKBACK = 4;

  private final NodeContext context;
  private final int ledgerId;
  private List<Integer> participants = List.of();
  private long participantsHeight = -1;

  public LedgerEpochs(NodeContext context, int ledgerId) {
    this.context = context;
    this.ledgerId = ledgerId;
  }

  public static boolean isParticipant(EpochRecord epoch, int operator) {
    return epoch.state() != EpochRecord.State.FORMING
        && (epoch.operator() == operator || epoch.findSeat(operator) != null);
  }

  public LedgerRecord getRecord() {
    return Objects.requireNonNull(context.chain().findLedger(ledgerId));
  }

  /** Returns whether participant is the operator, and was deposed at or before chainHeight. */
  public boolean isDeposed(int participant, long chainHeight) {
    Vacancy vacancy = getRecord().vacancy();
    return vacancy != null
        && vacancy.cause() != Vacancy.Cause.RESIGNATION
        && vacancy.vacatedAt() <= chainHeight
        && participant == Objects.requireNonNull(findEpoch(getRecord().currentEpoch())).operator();
  }

  public @Nullable EpochRecord findEpoch(int epoch) {
    return context.chain().findEpoch(ledgerId, epoch);
  }

  /** Returns the last update of an epoch once the chain has decided it. */
  public @Nullable UpdateId findFinalUpdate(EpochRecord epoch) {
    if (epoch.state() == EpochRecord.State.FROZEN) {
      Takeover takeover = getRecord().takeover();
      return takeover == null || takeover.outcome() == null ? null : takeover.outcome().base();
    }
    return epoch.end();
  }

  /**
   * Returns whether update is of an unknown or cancelled epoch, or cannot lead to its epoch's end.
   */
  public boolean isVoid(UpdateId update) {
    EpochRecord epoch = findEpoch(update.epoch());
    if (epoch == null || epoch.state() == EpochRecord.State.CANCELLED) {
      return true;
    }
    UpdateId end = findFinalUpdate(epoch);
    return end != null && (update.height() > end.height() || update.conflictsWith(end));
  }

  /** Returns whether the chain shows update as the end of the genesis or of an epoch. */
  public boolean isRecordedOnChain(UpdateId update) {
    EpochRecord epoch = findEpoch(Math.max(1, update.epoch()));
    return epoch != null
        && update.equals(update.epoch() == 0 ? epoch.start() : findFinalUpdate(epoch));
  }

  /**
   * Returns the highest header of log that the chain, or a certificate that is not void, proves.
   */
  public @Nullable Header findCommittedHeader(LedgerLog log) {
    DamagedUpdates headers = log.getDamagedUpdates();
    long headHeight = log.getState().headHeight();
    Header head = headers.findHeader(headHeight);
    EpochRecord epoch = head == null ? null : findEpoch(Math.max(1, head.epoch()));
    List<Header> committed = new ArrayList<>();
    if (epoch != null) {
      for (UpdateId bound :
          Stream.of(epoch.start(), findFinalUpdate(epoch)).filter(Objects::nonNull).toList()) {
        Header stored = bound.height() > headHeight ? null : headers.findHeader(bound.height());
        if (stored != null && stored.computeId().equals(bound)) {
          committed.add(stored);
        }
      }
    }
    Header certified = headers.findHeader(log.getState().certifiedHeight());
    if (certified != null && !isVoid(certified.computeId())) {
      committed.add(certified);
    }
    return committed.stream().max(Comparator.comparingLong(Header::height)).orElse(null);
  }

  /** Returns the operators and members of the current and the pending epoch. */
  public List<Integer> listParticipants() {
    if (participantsHeight != context.chain().getHeight()) {
      participantsHeight = context.chain().getHeight();
      participants =
          context.chain().listOpenEpochs(ledgerId).stream()
              .flatMap(epoch -> epoch.listParticipants().stream())
              .distinct()
              .toList();
    }
    return participants;
  }

  /** Returns the peers that may hold the ledger's recent data, newest epochs first. */
  public List<Integer> listHolders() {
    UpdateId start = Objects.requireNonNull(findEpoch(getRecord().currentEpoch())).start();
    return listHolders(start == null ? getRecord().currentEpoch() : start.epoch());
  }

  /** Returns the peers that may hold the data up to oldestEpoch, newest epochs first. */
  public List<Integer> listHolders(int oldestEpoch) {
    Set<Integer> holders = new LinkedHashSet<>(listParticipants());
    int current = getRecord().currentEpoch();
    Recovery recovery = context.chain().findRecovery(ledgerId);
    holders.addAll(recovery == null ? List.of() : recovery.otherHolders());
    // An epoch that committed nothing may have had no holder, so only the others are counted.
    int remainingCount = EPOCH_LOOKBACK;
    int number = current - 1;
    for (; number >= 1 && remainingCount > 0; number--) {
      EpochRecord epoch = findEpoch(number);
      if (epoch != null && epoch.state() != EpochRecord.State.CANCELLED) {
        holders.addAll(epoch.listParticipants());
        if (epoch.stoppedAt() < epoch.endedAt()) {
          holders.addAll(context.chain().listOtherHolders(ledgerId, number));
        }
        remainingCount -=
            number < oldestEpoch && !Objects.equals(epoch.start(), epoch.end()) ? 1 : 0;
      }
    }
    holders.addAll(listCancelledParticipants(number + 1));
    holders.remove(context.self());
    return new ArrayList<>(holders);
  }

  /** A newcomer keeps what it copied before its epoch was cancelled. */
  private List<Integer> listCancelledParticipants(int fromEpoch) {
    return IntStream.range(fromEpoch, getRecord().nextEpoch())
        .mapToObj(this::findEpoch)
        .filter(epoch -> epoch != null && epoch.state() == EpochRecord.State.CANCELLED)
        .flatMap(epoch -> epoch.listParticipants().stream())
        .toList();
  }
}
