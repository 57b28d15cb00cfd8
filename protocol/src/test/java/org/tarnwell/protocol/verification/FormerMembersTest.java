package org.tarnwell.protocol.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Statement;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Address;

/** Operators 0 to 2 were the members of epoch 1, which ended at block 100; 3 to 5 are today's. */
class FormerMembersTest {
  private static final Verifier VERIFIER = new Verifier(Ed25519.SCHEME, Hash.ZERO);
  private static final Header END = createHeader(10, Hash.ZERO);
  private static final Hash FORGED_ROOT = Hashing.hashBytes(new byte[1]);
  private static final EpochRecord ENDED =
      createEpoch(1, 0, EpochRecord.State.ENDED, 100, END.computeId());
  private static final EpochRecord CURRENT = createEpoch(2, 3, EpochRecord.State.ACTIVE, 0, null);

  private final ProofVerifier proofs = new ProofVerifier((_, _) -> ENDED, VERIFIER);
  private final StatementTally tally = new StatementTally(CURRENT, VERIFIER);

  private static Signer createSigner(int operator) {
    return new Signer(Ed25519.SCHEME, Hash.ZERO, Hashing.hashBytes(new byte[operator]).getArray());
  }

  private static EpochRecord createEpoch(
      int epoch, int firstMember, EpochRecord.State state, long stoppedAt, UpdateId end) {
    List<Seat> seats =
        IntStream.range(firstMember, firstMember + 3)
            .mapToObj(id -> new Seat(id, createSigner(id).getPublicKey(), Hash.ZERO))
            .toList();
    return new EpochRecord(
        0,
        epoch,
        9,
        createSigner(9).getPublicKey(),
        seats,
        state,
        1,
        stoppedAt,
        Hash.ZERO,
        null,
        end);
  }

  private static Header createHeader(long height, Hash resultsRoot) {
    Totals totals = new Totals(0, 0, 0, 0, 0, 0, 0);
    return new Header(
        0, 1, height, Hash.ZERO, 1, Hash.ZERO, resultsRoot, Hash.ZERO, Hash.ZERO, totals, 0, 1);
  }

  private static HeaderProof certifyHeader(Header header) {
    Attestation cosign = new Attestation(Attestation.Kind.COSIGN, header.computeId());
    return new HeaderProof(
        List.of(),
        new QuorumProof.Certificate(header, List.of(signRecord(0, cosign), signRecord(1, cosign))));
  }

  private static NodeSignature signRecord(int operator, Record value) {
    return new NodeSignature(operator, createSigner(operator).signRecord(value));
  }

  private void addStatement(int operator, Statement statement) {
    tally.addAnswer(
        new Answer.SignedStatement(statement, signRecord(operator, (Record) statement)));
  }

  @Test
  void onlyTheRecordedEndStandsWithoutConfirmation() {
    proofs.verifyHeader(0, certifyHeader(END));
    assertThat(proofs.needsConfirmation(certifyHeader(END))).isFalse();
    assertThatThrownBy(() -> proofs.verifyHeader(0, certifyHeader(createHeader(10, FORGED_ROOT))))
        .isInstanceOf(VerificationException.class);

    HeaderProof earlier = certifyHeader(createHeader(9, FORGED_ROOT));
    assertThat(proofs.needsConfirmation(earlier)).isTrue();
  }

  @Test
  void cachedCertificateIsRefusedOnceItsEpochHasEndedBelowIt() {
    AtomicReference<EpochRecord> epoch =
        new AtomicReference<>(createEpoch(1, 0, EpochRecord.State.ACTIVE, 0, null));
    ProofVerifier verifier = new ProofVerifier((_, _) -> epoch.get(), VERIFIER);
    HeaderProof later = certifyHeader(createHeader(11, Hash.ZERO));
    verifier.verifyHeader(0, later);
    epoch.set(ENDED);
    assertThatThrownBy(() -> verifier.verifyHeader(0, later))
        .isInstanceOf(VerificationException.class);
  }

  @Test
  void cachedSignaturesDoNotCertifyAnotherHeader() {
    QuorumProof.Certificate valid = certifyHeader(createHeader(9, Hash.ZERO)).certificate();
    proofs.verifyCertificate(0, valid);
    QuorumProof.Certificate forged =
        new QuorumProof.Certificate(createHeader(9, FORGED_ROOT), valid.signatures());
    assertThatThrownBy(() -> proofs.verifyCertificate(0, forged))
        .hasMessageContaining("invalid signature");
  }

  @Test
  void confirmationNeedsAMajorityOfTodaysMembers() {
    Statement.Commit commit = new Statement.Commit(createHeader(9, FORGED_ROOT).computeId());
    assertThatThrownBy(() -> addStatement(0, commit)).isInstanceOf(VerificationException.class);
    assertThatThrownBy(() -> addStatement(9, commit)).isInstanceOf(VerificationException.class);
    NodeSignature impersonation = new NodeSignature(4, signRecord(3, commit).signature());
    assertThatThrownBy(() -> tally.addAnswer(new Answer.SignedStatement(commit, impersonation)))
        .isInstanceOf(VerificationException.class);
    addStatement(3, commit);
    addStatement(3, commit);
    addStatement(4, new Statement.Commit(createHeader(9, Hash.ZERO).computeId()));
    assertThat(tally.isCommitted(commit.update())).isFalse();

    addStatement(5, commit);
    assertThat(tally.isCommitted(commit.update())).isTrue();
  }

  @Test
  void absenceHoldsOnlyUpToTheHeightOfAMajority() {
    Address wallet = new Address(0, createSigner(20).getPublicKey());
    UUID id = new UUID(1, 1);
    UUID appliedId = new UUID(1, 2);
    addStatement(3, new Statement.Absence(wallet, 900, List.of(id, appliedId)));
    addStatement(3, new Statement.Absence(wallet, 901, List.of(id, appliedId)));
    assertThat(tally.isAbsent(wallet, id, 0)).isFalse();

    addStatement(4, new Statement.Absence(wallet, 50, List.of(id)));
    assertThat(tally.isAbsent(wallet, id, 50)).isTrue();
    assertThat(tally.isAbsent(wallet, id, 51)).isFalse();
    assertThat(tally.isAbsent(wallet, appliedId, 0)).isFalse();
    assertThat(tally.isAbsent(new Address(0, createSigner(21).getPublicKey()), id, 0)).isFalse();
  }
}
