package org.tarnwell.client;

import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.RunningTotals;
import org.tarnwell.protocol.verification.ProofVerifier;
import org.tarnwell.protocol.verification.VerificationException;

/**
 * The fees that one operator has earned on one ledger in format 4.
 *
 * @param header the committed update that proves amount, which need not be the newest
 */
public record LedgerEarnings(long amount, Header header) {
  static LedgerEarnings verifyAnswer(
      ProofVerifier proofs, int ledger, int operator, Answer answer) {
    Answer.ProvenTotals totals = AnswerHandler.requireType(Answer.ProvenTotals.class, answer);
    proofs.verifyCertificate(ledger, totals.certificate());
    Header header = totals.certificate().header();
    RunningTotals.Proof proof = totals.running();
    if (proof == null) {
      throw new ClientException(
          ProblemCode.UNAVAILABLE, "the node has no running totals at height=" + header.height());
    }
    if (!proof.isValidFor(header)) {
      throw new VerificationException("the running totals do not match header.stateRoot");
    }
    return new LedgerEarnings(proof.totals().getEarnedAmount(operator), header);
  }
}
