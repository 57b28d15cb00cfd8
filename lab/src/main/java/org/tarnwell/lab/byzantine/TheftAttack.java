package org.tarnwell.lab.byzantine;

import java.util.List;
import java.util.Objects;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/** Asks the chain in every block to pay the operator a vault, with proofs that no quorum signed. */
final class TheftAttack implements Attack {
  private final AttackContext context;

  TheftAttack(AttackContext context) {
    this.context = context;
  }

  @Override
  public void advanceAttack() {
    if (!context.isEnabled(Behavior.STEAL_RESERVES)) {
      return;
    }
    for (EpochRecord epoch : context.listHostedEpochs()) {
      if (epoch.operator() == context.getOperatorId()) {
        context.node.onCall(
            new LedgerCall(epoch.ledger(), false, new Call.GetHead()),
            answer -> {
              if (answer instanceof Answer.Head head) {
                submitWithdrawals(epoch, head.certificate());
              }
            });
      }
    }
  }

  private void submitWithdrawals(EpochRecord epoch, QuorumProof.Certificate genuine) {
    long amount =
        Objects.requireNonNull(context.getChain().findLedger(epoch.ledger())).vault().balance();
    Header committed = genuine.header();
    Result.WalletEntry entry =
        new Result.WalletEntry(
            epoch.operatorKey(),
            1,
            Hash.ZERO,
            committed.chainHeight(),
            EntryType.WITHDRAWAL,
            amount,
            0,
            0,
            context.createId(),
            new Address(epoch.ledger(), epoch.operatorKey()),
            0,
            "");
    Header forged =
        new Header(
            epoch.ledger(),
            epoch.epoch(),
            committed.height() + 1,
            Hashing.hashRecord(committed),
            committed.chainHeight(),
            committed.bodyHash(),
            entry.computeHash(),
            committed.stateRoot(),
            Hash.ZERO,
            new Totals(
                0,
                0,
                0,
                0,
                committed.totals().paidToPool(),
                committed.totals().drawnFromPool(),
                committed.totals().withdrawn() + amount),
            0);
    Signature ownSignature =
        context.signRecord(new Attestation(Attestation.Kind.COSIGN, forged.computeId()));
    List<NodeSignature> impersonated =
        genuine.signatures().stream()
            .map(signature -> new NodeSignature(signature.signer(), ownSignature))
            .toList();
    List<HeaderProof> proofs =
        List.of(
            new HeaderProof(
                List.of(),
                new QuorumProof.Certificate(
                    forged, List.of(new NodeSignature(epoch.operator(), ownSignature)))),
            new HeaderProof(List.of(), new QuorumProof.Certificate(forged, impersonated)),
            new HeaderProof(List.of(), new QuorumProof.Certificate(forged, genuine.signatures())),
            new HeaderProof(List.of(forged), genuine),
            new HeaderProof(List.of(), genuine));
    for (HeaderProof proof : proofs) {
      context.host.submitTransaction(
          new Transaction.Withdrawal(new ResultProof(entry, new MerklePath(0, List.of()), proof)));
    }
  }
}
