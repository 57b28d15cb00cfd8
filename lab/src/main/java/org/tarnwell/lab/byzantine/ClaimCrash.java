package org.tarnwell.lab.byzantine;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Succession;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.crypto.Signature;

/** Ends the process of a lottery winner, in place of its succession or once that is in a block. */
final class ClaimCrash implements Attack {
  private final AttackContext context;
  private final Runnable exit;
  private final List<Succession> submittedSuccessions = new ArrayList<>();

  ClaimCrash(AttackContext context, Runnable exit) {
    this.context = context;
    this.exit = exit;
  }

  @Override
  public @Nullable Transaction filterTransaction(Transaction transaction) {
    if (transaction instanceof Transaction.Succeed(Succession succession, Signature _)
        && succession.accepts()) {
      if (context.isEnabled(Behavior.CRASH_BEFORE_CLAIM)) {
        context.host.logEvent(
            "crash_before_claim", succession.ledger(), "epoch=" + succession.epoch());
        exit.run();
        return null;
      }
      if (context.isEnabled(Behavior.CRASH_AFTER_CLAIM)) {
        submittedSuccessions.add(succession);
      }
    }
    return transaction;
  }

  @Override
  public void advanceAttack() {
    for (Succession succession : submittedSuccessions) {
      Vacancy vacancy =
          Objects.requireNonNull(context.getChain().findLedger(succession.ledger())).vacancy();
      if (context.isEnabled(Behavior.CRASH_AFTER_CLAIM)
          && vacancy != null
          && vacancy.successor() == context.getOperatorId()) {
        context.host.logEvent(
            "crash_after_claim", succession.ledger(), "epoch=" + succession.epoch());
        exit.run();
        return;
      }
    }
  }
}
