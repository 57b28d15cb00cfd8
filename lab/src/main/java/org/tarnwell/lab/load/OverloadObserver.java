package org.tarnwell.lab.load;

import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.CallListener;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;

/** Notes the ledgers that refused a call for overload, and passes every event on. Thread-safe. */
final class OverloadObserver implements CallListener {
  private final Set<Integer> ledgers = ConcurrentHashMap.newKeySet();
  private final CallListener next;

  OverloadObserver(@Nullable CallListener next) {
    this.next = next == null ? new CallListener() {} : next;
  }

  @Override
  public void onSend(String nodeUrl, LedgerCall call) {
    next.onSend(nodeUrl, call);
  }

  @Override
  public void onAnswer(String nodeUrl, LedgerCall call, Answer answer) {
    if (answer instanceof Answer.Problem problem && problem.code() == ProblemCode.OVERLOADED) {
      ledgers.add(call.ledger());
    }
    next.onAnswer(nodeUrl, call, answer);
  }

  /** Returns the ledgers whose overload no fault explains, so that the load exceeded capacity. */
  BitSet listOverloadedLedgers(BitSet affectedLedgers) {
    BitSet result = new BitSet();
    ledgers.forEach(result::set);
    result.andNot(affectedLedgers);
    return result;
  }
}
