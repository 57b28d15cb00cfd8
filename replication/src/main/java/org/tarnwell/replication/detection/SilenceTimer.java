package org.tarnwell.replication.detection;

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
  public void onAppended(int proposer) {
    if (proposer == operator) {
      resetTimer();
    }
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
  public void onTick(long elapsedMicros, int currentOperator, boolean isHeard, boolean isReplaced) {
    if (operator != currentOperator) {
      operator = currentOperator;
      resetTimer();
    }
    unheardMicros = isHeard ? 0 : unheardMicros + elapsedMicros;
    notLeadingMicros += isReplaced ? elapsedMicros : 0;
  }

  /** An operator that has returned gets as long again to catch up and take the lead. */
  public boolean isSilent(long silenceBlocks) {
    return unheardMicros >= silenceBlocks * blockMicros
        || notLeadingMicros >= 2 * silenceBlocks * blockMicros;
  }
}
