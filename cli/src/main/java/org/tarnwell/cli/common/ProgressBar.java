package org.tarnwell.cli.common;

import java.io.PrintWriter;

/** Progress on standard error: a bar at a terminal, and elsewhere a line per tenth. */
public final class ProgressBar implements AutoCloseable {
  private static final int BAR_WIDTH = 40;
  private static final int LOG_STEP_COUNT = 10;

  private final PrintWriter errors;
  private final int totalCount;
  private final boolean isTerminal = Terminal.canShowProgress();
  private int doneCount;
  private long shownStep;

  public ProgressBar(PrintWriter errors, int totalCount) {
    this.errors = errors;
    this.totalCount = totalCount;
  }

  /** Counts one more row. Call it from one thread at a time. */
  public void countRow() {
    doneCount++;
    long step = (long) doneCount * (isTerminal ? BAR_WIDTH : LOG_STEP_COUNT) / totalCount;
    if (step > shownStep) {
      shownStep = step;
      int filled = (int) ((long) doneCount * BAR_WIDTH / totalCount);
      String bar =
          "[%s%s] %d of %d rows"
              .formatted("#".repeat(filled), ".".repeat(BAR_WIDTH - filled), doneCount, totalCount);
      errors.append(isTerminal ? "\r" + bar : bar + "\n").flush();
    }
  }

  @Override
  public void close() {
    if (isTerminal && shownStep > 0) {
      errors.append('\n').flush();
    }
  }
}
