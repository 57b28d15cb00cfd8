package org.tarnwell.replication.detection;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.tarnwell.protocol.chain.EpochRecord;

/** Times an operator's silence, across views, epochs and restarts of this member. */
public final class SilenceTimer {
  /** The timer's durable state, in whole blocks since the operator was last heard, and last led. */
  public record State(int operator, long unheardBlocks, long notLeadingBlocks) {
    public static final State INITIAL = new State(-1, 0, 0);
  }

  private final long blockMicros;
  private int operator;
  private long unheardMicros;
  private long notLeadingMicros;

  /** The newest epoch in which this process has heard the operator, or appended its update. */
  private int heardEpoch;

  /** The unheard blocks that each member of countedEpoch has sent. */
  private final Map<Integer, Long> formerCounts = new HashMap<>();

  private int countedEpoch;

  public SilenceTimer(long blockMicros, State stored) {
    this.blockMicros = blockMicros;
    operator = stored.operator();
    unheardMicros = stored.unheardBlocks() * blockMicros;
    notLeadingMicros = stored.notLeadingBlocks() * blockMicros;
  }

  public State getState() {
    return new State(operator, unheardMicros / blockMicros, notLeadingMicros / blockMicros);
  }

  /** Handles an update that enters the log, also one that this node missed while it was down. */
  public void onAppended(int epoch, int proposer) {
    if (proposer == operator) {
      heardEpoch = Math.max(heardEpoch, epoch);
      resetTimer();
    }
  }

  /**
   * Continues from the count that a majority of the ended epoch former has reached, and so an
   * honest member, unless the operator has been heard since.
   */
  public void addFormerCount(EpochRecord former, int member, long unheardBlocks) {
    if (former.operator() != operator || former.epoch() < Math.max(heardEpoch, countedEpoch)) {
      return;
    }
    if (former.epoch() > countedEpoch) {
      countedEpoch = former.epoch();
      formerCounts.clear();
    }
    formerCounts.put(member, unheardBlocks);
    long majorityBlocks =
        formerCounts.values().stream()
            .sorted(Comparator.reverseOrder())
            .skip(former.getThresholds().majority() - 1L)
            .findFirst()
            .orElse(0L);
    unheardMicros = Math.max(unheardMicros, majorityBlocks * blockMicros);
  }

  public void resetTimer() {
    unheardMicros = 0;
    notLeadingMicros = 0;
  }

  /**
   * @param elapsedMicros the time in which this node heard a majority of the members, and got
   *     blocks
   * @param isReplaced whether updates commit under another leader
   */
  public void onTick(
      long elapsedMicros, int epoch, int currentOperator, boolean isHeard, boolean isReplaced) {
    if (operator != currentOperator) {
      operator = currentOperator;
      resetTimer();
    }
    if (isHeard) {
      heardEpoch = Math.max(heardEpoch, epoch);
    }
    unheardMicros = isHeard ? 0 : unheardMicros + elapsedMicros;
    notLeadingMicros += isReplaced ? elapsedMicros : 0;
  }

  /** Returns whether participant is the operator, and had no recent heartbeat at the last tick. */
  public boolean isUnheard(int participant) {
    return participant == operator && unheardMicros > 0;
  }

  /** An operator that has returned gets as long again to catch up and take the lead. */
  public boolean isSilent(long silenceBlocks) {
    return unheardMicros >= silenceBlocks * blockMicros
        || notLeadingMicros >= 2 * silenceBlocks * blockMicros;
  }
}
