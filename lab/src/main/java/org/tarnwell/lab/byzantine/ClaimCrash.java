package org.tarnwell.lab.byzantine;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Configuration;
import org.tarnwell.protocol.chain.Transaction;

/** Ends the process of a lottery winner, in place of its claim or once the claim is in a block. */
final class ClaimCrash implements Attack {
  private final AttackContext context;
  private final Runnable exit;
  private final List<Configuration> submittedClaims = new ArrayList<>();

  ClaimCrash(AttackContext context, Runnable exit) {
    this.context = context;
    this.exit = exit;
  }

  @Override
  public @Nullable Transaction filterTransaction(Transaction transaction) {
    if (transaction instanceof Transaction.Claim claim
        && claim.configuration().configuration().operator() == context.getOperatorId()) {
      Configuration configuration = claim.configuration().configuration();
      if (context.isEnabled(Behavior.CRASH_BEFORE_CLAIM)) {
        context.host.logEvent(
            "crash_before_claim", configuration.ledger(), "epoch=" + configuration.epoch());
        exit.run();
        return null;
      }
      if (context.isEnabled(Behavior.CRASH_AFTER_CLAIM)) {
        submittedClaims.add(configuration);
      }
    }
    return transaction;
  }

  @Override
  public void advanceAttack() {
    for (Configuration claim : submittedClaims) {
      if (context.appliesAsOperator(Behavior.CRASH_AFTER_CLAIM, claim.ledger())) {
        context.host.logEvent("crash_after_claim", claim.ledger(), "epoch=" + claim.epoch());
        exit.run();
        return;
      }
    }
  }
}
