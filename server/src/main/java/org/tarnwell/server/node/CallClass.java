package org.tarnwell.server.node;

import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;

/** Each ledger has a queue for each class, so that a flood of one does not delay the others. */
enum CallClass {
  /** Only these create transfers, so overload refuses them first. */
  SUBMISSION,
  /** What a wallet sends to every member once its submission is overdue. */
  ESCALATION,
  READ,
  /** These complete a transfer whose cost is spent. A refusal would only bring them back. */
  COMPLETION;

  private static final long MAX_WAIT_NANOS = 1_000_000_000;

  static CallClass classifyCall(LedgerCall call) {
    return switch (call.call()) {
      case Call.Submit _ -> call.escalate() ? ESCALATION : SUBMISSION;
      case Call.GetAbsence _ -> ESCALATION;
      case Call.Read _,
          Call.GetGrant _,
          Call.GetKeySuccession _,
          Call.GetRowOutcomes _,
          Call.GetUpdates _,
          Call.GetFeedHead _,
          Call.GetFeedPage _ ->
          READ;
      default -> COMPLETION;
    };
  }

  long getMaxWaitNanos() {
    return this == COMPLETION ? Long.MAX_VALUE : MAX_WAIT_NANOS;
  }
}
