package org.tarnwell.protocol.api;

import java.util.List;
import org.tarnwell.protocol.Limits;

/** The body of a batch request. Answers are streamed as they become ready. */
public record Batch(List<LedgerCall> calls) {
  public Batch {
    if (calls.size() > Limits.MAX_BATCH_CALLS) {
      throw new IllegalArgumentException(
          "batch has " + calls.size() + " calls; the limit is " + Limits.MAX_BATCH_CALLS);
    }
  }

  /** The answer to the call at index. */
  public record Item(int index, Answer answer) {}
}
