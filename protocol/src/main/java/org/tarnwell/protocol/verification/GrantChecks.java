package org.tarnwell.protocol.verification;

import static org.tarnwell.protocol.verification.VerificationException.requireEqual;

import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.GrantTree;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Grant;

/** Verifies reads of grants and holds. Failures throw {@link VerificationException}. */
public final class GrantChecks {
  private GrantChecks() {}

  /** Verifies the page, and that answer has exactly the grants of its wallet. */
  public static void verifyGrants(
      ProofVerifier proofs, int ledger, Call.Read read, Answer.GrantsPage answer) {
    Answer.WalletPage page = answer.page();
    PageChecks.verifyRead(proofs, ledger, read, page);
    // An empty list names no wallet, so only the position shows that it is this wallet's.
    MerklePath path = answer.grantsPath();
    requireEqual("length of grantsPath", GrantTree.PATH_LENGTH, path.siblings().size());
    requireEqual(
        "index of grantsPath", GrantTree.computePathIndex(page.statePath().index()), path.index());
    requireEqual(
        "root of grantsPath",
        page.header().getHeader().stateRoot(),
        path.computeRoot(GrantTree.createWalletTree(answer.grants()).getRoot()));
  }

  /** Verifies that answer has key's grant that call asks of ledger, as of a time after the call. */
  public static void verifyGrant(
      ProofVerifier proofs,
      int ledger,
      Call.GetGrant call,
      PublicKey key,
      Answer.ProvenGrant answer) {
    Grant grant = answer.grant();
    requireEqual("grant.wallet", call.wallet(), grant.wallet());
    requireEqual("grant.id", call.grantId(), grant.id());
    requireEqual("grant.terms.key", key, grant.terms().key());
    requireEqual(
        "root of grantsPath",
        answer.header().getHeader().stateRoot(),
        answer.grantsPath().computeRoot(answer.grantPath().computeRoot(Hashing.hashRecord(grant))));
    PageChecks.verifyNonce(call.nonce(), answer.noncePath(), answer.header());
    proofs.verifyHeader(ledger, answer.header());
  }

  /** Verifies that proof is a saved succession of ledger to key, and returns it. */
  public static Result.KeySuccession verifySuccession(
      ProofVerifier proofs, int ledger, PublicKey key, ResultProof proof) {
    if (!(proof.result() instanceof Result.KeySuccession succession)) {
      throw new VerificationException("result is not a succession to key=" + key);
    }
    requireEqual("succession.signingKey", key, succession.signingKey());
    proofs.verifyResult(ledger, proof);
    return succession;
  }
}
