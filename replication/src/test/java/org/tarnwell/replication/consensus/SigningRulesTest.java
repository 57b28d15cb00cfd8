package org.tarnwell.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.protocol.update.Attestation.Kind.COSIGN;
import static org.tarnwell.protocol.update.Attestation.Kind.PREVOTE;
import static org.tarnwell.protocol.update.Attestation.Kind.VOTE;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.SignatureScheme;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.LogSuffix;
import org.tarnwell.replication.message.ViewCertificate;

/**
 * Epoch 1 has operator 0 and members 1 to 5. tools/check_signing_mutants.py removes each rule and
 * expects a test to fail.
 */
class SigningRulesTest {
  private static final Signer SIGNER =
      new Signer(Ed25519.SCHEME, Hash.ZERO, new byte[SignatureScheme.SEED_LENGTH]);
  private static final EpochState.Freeze BLAMELESS =
      new EpochState.Freeze(Verdict.BLAMELESS, null, List.of());
  private static final EpochState.Freeze FRAUD =
      new EpochState.Freeze(Verdict.FRAUD, null, List.of());

  /** What ends all signing of updates. */
  enum Stop {
    LOST_STATE(SigningRules::markStateLost),
    FREEZE(rules -> rules.freezeEpoch(BLAMELESS)),
    FROZEN_ON_CHAIN(rules -> rules.applyRecord(createRecord(EpochRecord.State.FROZEN), false)),
    CLOSE(SigningRules::closeEpoch),
    TOO_FEW_ANSWERS(rules -> rules.applyHandshake(new Handshake(3, false)));

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas have no state.
    final Consumer<SigningRules> action;

    Stop(Consumer<SigningRules> action) {
      this.action = action;
    }
  }

  private final MemoryLog log = new MemoryLog();
  private SigningRules rules = createRules(1, EpochState.INITIAL);

  private static EpochRecord createRecord(EpochRecord.State state) {
    List<Seat> members =
        IntStream.rangeClosed(1, 5)
            .mapToObj(id -> new Seat(id, SIGNER.getPublicKey(), Hash.ZERO))
            .toList();
    return new EpochRecord(
        0,
        1,
        0,
        SIGNER.getPublicKey(),
        members,
        state,
        1,
        0,
        Hash.ZERO,
        UpdateId.createOrigin(0),
        null);
  }

  private SigningRules createRules(int self, EpochState stored) {
    return createRules(log, self, stored);
  }

  static SigningRules createRules(MemoryLog log, int self, EpochState stored) {
    SigningRules created =
        new SigningRules(createRecord(EpochRecord.State.ACTIVE), self, SIGNER, log, stored);
    created.applyHandshake(new Handshake(4, false));
    return created;
  }

  static ViewCertificate createView(int view) {
    return new ViewCertificate(1, view, List.of());
  }

  static QuorumProof createLock(Header header) {
    return new QuorumProof.Lock(header, List.of());
  }

  static Header createForkedHeader(long height) {
    return MemoryLog.createHeader(1, height, Hash.ZERO, 9, 0);
  }

  static List<Long> listHeights(Ready ready, Attestation.Kind kind) {
    return listHeights(ready.attestations(), kind);
  }

  private static List<Long> listHeights(List<SignedAttestation> signed, Attestation.Kind kind) {
    return signed.stream()
        .map(SignedAttestation::attestation)
        .filter(attestation -> attestation.kind() == kind)
        .map(attestation -> attestation.update().height())
        .toList();
  }

  static List<Long> listHeights(long first, long last) {
    return LongStream.rangeClosed(first, last).boxed().toList();
  }

  /** Returns what the rules sign if the following seats echo the log and every sync completes. */
  private List<SignedAttestation> takeAttestations() {
    List.of(2, 3).forEach(peer -> rules.applyEcho(peer, log.getId()));
    List<SignedAttestation> signed = new ArrayList<>();
    for (Ready ready = rules.takeReady(); ready.needsSync(); ready = rules.takeReady()) {
      signed.addAll(ready.attestations());
      rules.onSynced(rules.getState());
    }
    return signed;
  }

  private List<Long> takeHeights(Attestation.Kind kind) {
    return listHeights(takeAttestations(), kind);
  }

  private Update signProposal(Header header) {
    return rules.signProposal(header, header.computeId(), new UpdateBody(List.of(), List.of()));
  }

  private @Nullable SignedReport takeReport() {
    rules.freezeEpoch(BLAMELESS);
    rules.markReportDue();
    return rules.takeReady().report();
  }

  private Report requireReport() {
    return Objects.requireNonNull(takeReport()).report();
  }

  /** Restarts from the state that the rules asked to store. */
  private void restartNode(int self) {
    rules = createRules(self, Objects.requireNonNull(rules.takeReady().state()));
  }

  @Test
  void prevotesEachUpdateOfItsLogOnce() {
    log.appendUpdates(2, 0);
    assertThat(takeAttestations())
        .map(SignedAttestation::attestation)
        .containsExactly(
            new Attestation(PREVOTE, log.getHeader(1).computeId()),
            new Attestation(PREVOTE, log.getId()));
    assertThat(rules.takeReady().needsSync()).isFalse();
  }

  @Test
  void attestsNothingWithoutASeat() {
    rules = createRules(0, EpochState.INITIAL);
    log.appendUpdates(1, 0);
    assertThat(takeAttestations()).isEmpty();
    assertThat(takeReport()).isNull();
  }

  @Test
  void attestsNoUpdateOfAnotherEpoch() {
    log.appendHeader(log.createNext(0, 0, 0));
    log.appendUpdates(1, 0);
    rules.applyProof(createLock(log.getHeader(1)));
    assertThat(takeHeights(PREVOTE)).containsExactly(2L);
  }

  @ParameterizedTest
  @EnumSource
  void signsNoUpdateAfter(Stop stop) {
    rules.enterView(createView(1));
    rules.startView(rules.createSuffix());
    log.appendUpdates(2, 0);
    rules.requestLock(1);
    rules.applyProof(createLock(log.getHeader(1)));
    assertThat(rules.canPropose()).isTrue();
    stop.action.accept(rules);
    assertThat(takeAttestations()).isEmpty();
    assertThatThrownBy(() -> signProposal(log.createNext(1, 0, 0)))
        .isInstanceOf(IllegalStateException.class);
  }

  @ParameterizedTest
  @EnumSource(names = {"LOST_STATE", "FREEZE"})
  void staysStoppedAcrossARestart(Stop stop) {
    stop.action.accept(rules);
    restartNode(1);
    log.appendUpdates(1, 0);
    assertThat(takeAttestations()).isEmpty();
  }

  @Test
  void waitsForNoAnswersInAnEpochThatIsNewerThanItsProcess() {
    rules.applyHandshake(new Handshake(1, true));
    log.appendUpdates(1, 0);
    assertThat(takeHeights(PREVOTE)).containsExactly(1L);
  }

  @Test
  void votesOnlyOnRequestAndOnlyForCheckedUpdates() {
    log.appendUpdates(3, 0);
    log.checkedHeight = 1;
    assertThat(takeHeights(VOTE)).isEmpty();
    rules.requestLock(3);
    assertThat(takeHeights(VOTE)).containsExactly(1L);
    assertThat(rules.takeReady().needsChecks()).isTrue();
    log.checkedHeight = 3;
    assertThat(takeHeights(VOTE)).containsExactly(2L, 3L);
  }

  @Test
  void cosignsOnlyUpToALockOnItsOwnChainWhichItStoresFirst() {
    log.appendUpdates(3, 0);
    IntStream.rangeClosed(1, 5).forEach(member -> rules.applyMemberAcknowledgement(member, 3));
    assertThat(takeHeights(COSIGN)).isEmpty();
    rules.applyProof(createLock(createForkedHeader(1)));
    assertThat(takeHeights(COSIGN)).isEmpty();
    QuorumProof lock = createLock(log.getHeader(2));
    rules.applyProof(lock);
    Ready ready = rules.takeReady();
    assertThat(Objects.requireNonNull(ready.state()).proof()).isEqualTo(lock);
    assertThat(ready.attestations())
        .map(signed -> signed.attestation().update().height())
        .containsExactly(1L, 2L);
  }

  @Test
  void keepsItsHighestProof() {
    log.appendUpdates(2, 0);
    rules.applyProof(createLock(log.getHeader(2)));
    rules.applyProof(log.certifyUpdate(1));
    assertThat(requireReport().proof()).isEqualTo(createLock(log.getHeader(2)));
  }

  @Test
  void signsAtMost32PastItsProofAnd64PastItsCertificate() {
    log.appendUpdates(100, 0);
    assertThat(takeHeights(PREVOTE)).isEqualTo(listHeights(1, 32));
    rules.applyProof(createLock(log.getHeader(30)));
    assertThat(takeHeights(PREVOTE)).isEqualTo(listHeights(33, 62));
    rules.applyProof(createLock(log.getHeader(60)));
    assertThat(takeHeights(PREVOTE)).isEqualTo(listHeights(63, 64));
    rules.applyProof(log.certifyUpdate(2));
    assertThat(takeHeights(PREVOTE)).isEqualTo(listHeights(65, 66));
  }

  @Test
  void opensNoWindowOnAProofOfAnotherFork() {
    log.appendUpdates(50, 0);
    rules.applyProof(createLock(createForkedHeader(10)));
    rules.requestLock(50);
    assertThat(takeHeights(VOTE)).isEqualTo(listHeights(1, 32));
  }

  @ParameterizedTest
  @CsvSource({"0,1,false", "1,2,false", "2,2,true"})
  void abandonsAForkOnlyForAProofThatCoversTheConflict(
      int proofHeight, int conflictHeight, boolean expected) {
    log.appendUpdates(3, 0);
    if (proofHeight > 0) {
      rules.applyProof(createLock(createForkedHeader(proofHeight)));
    }
    assertThat(rules.abandonFork(conflictHeight)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true"})
  void signsOnlyAboveTheUpdatesThatItDropped(boolean restartsBefore, boolean restartsAfter) {
    log.appendUpdates(3, 0);
    assertThat(takeHeights(PREVOTE)).hasSize(3);
    if (restartsBefore) {
      rules = createRules(1, EpochState.INITIAL);
    }
    rules.applyProof(createLock(MemoryLog.createHeader(1, 1, Hash.ZERO, 1, 0)));
    assertThat(rules.abandonFork(1)).isTrue();
    log.truncateLog(0);
    if (restartsAfter) {
      restartNode(1);
    }
    rules.enterView(createView(1));
    rules.startView(rules.createSuffix());
    log.appendUpdates(2, 1);
    rules.requestLock(4);
    assertThat(takeAttestations()).isEmpty();
    assertThat(rules.canPropose()).isFalse();
    log.appendUpdates(2, 1);
    assertThat(takeHeights(VOTE)).containsExactly(4L);
    assertThat(rules.canPropose()).isTrue();
  }

  @Test
  void proposesOnlyAsTheLeaderOfAStartedViewAndOncePerHeight() {
    assertThat(rules.canPropose()).isFalse();
    rules.enterView(createView(1));
    assertThat(rules.canPropose()).isFalse();
    rules.startView(rules.createSuffix());
    Update update = signProposal(log.createNext(1, 0, 0));
    assertThatThrownBy(() -> signProposal(log.createNext(1, 1, 0)))
        .isInstanceOf(IllegalStateException.class);
    assertThat(rules.takeReady().proposals()).containsExactly(update);
    assertThat(rules.takeReady().proposals()).isEmpty();
  }

  @Test
  void reportsOnlyWhatItHasPrevoted() {
    log.appendUpdates(2, 0);
    assertThat(takeHeights(PREVOTE)).containsExactly(1L, 2L);
    log.appendUpdates(1, 0);
    assertThat(requireReport().hashes()).hasSize(2);
  }

  @Test
  void reportsNothingAfterALostDisk() {
    log.appendUpdates(2, 0);
    assertThat(takeHeights(PREVOTE)).containsExactly(1L, 2L);
    rules.applyProof(createLock(log.getHeader(1)));
    rules.markStateLost();
    Report report = requireReport();
    assertThat(report.proof()).isNull();
    assertThat(report.hashes()).isEmpty();
  }

  @Test
  void entersOnlyLaterViewsAndResumesNoneAfterARestart() {
    assertThat(rules.enterView(createView(7))).isTrue();
    assertThat(rules.enterView(createView(7))).isFalse();
    assertThat(rules.enterView(createView(2))).isFalse();
    rules.startView(rules.createSuffix());
    restartNode(1);
    assertThat(rules.getLeader()).isEqualTo(1);
    assertThat(rules.canPropose()).isFalse();
  }

  @Test
  void leavesAFreezeForNoView() {
    rules.freezeEpoch(BLAMELESS);
    assertThat(rules.enterView(createView(1))).isFalse();
    rules.startView(rules.createSuffix());
    assertThat(takeReport()).isNotNull();
  }

  @Test
  void appendsOnlyTheInheritedSuffixAndTheLeadersProposals() {
    UpdateId inherited = log.createNext(1, 0, 0).computeId();
    UpdateId rival = createForkedHeader(1).computeId();
    UpdateId next = createForkedHeader(2).computeId();
    LogSuffix suffix = new LogSuffix(null, 1, List.of(inherited.hash()));
    assertThat(List.of(rules.mayAppend(rival, 0), rules.mayAppend(rival, 2)))
        .containsExactly(true, false);
    rules.enterView(createView(2));
    rules.adoptSuffix(suffix);
    assertThat(List.of(rules.mayAppend(inherited, 0), rules.mayAppend(rival, 2)))
        .containsOnly(false);
    rules.startView(suffix);
    assertThat(List.of(rules.mayAppend(inherited, 0), rules.mayAppend(next, 2))).containsOnly(true);
    assertThat(List.of(rules.mayAppend(rival, 0), rules.mayAppend(next, 0))).containsOnly(false);
    // A false suffix must not hide the leader's updates from this member's timers.
    assertThat(rules.mayAppend(rival, 2)).isTrue();

    rules.enterView(createView(7));
    rules.adoptSuffix(suffix);
    assertThat(List.of(rules.mayAppend(inherited, 0), rules.mayAppend(rival, 0)))
        .containsExactly(true, false);
    rules.closeEpoch();
    assertThat(rules.mayAppend(inherited, 1)).isFalse();
  }

  @Test
  void appendsNoUncommittedUpdateWithoutASeatOrTheLead() {
    rules = createRules(0, EpochState.INITIAL);
    rules.enterView(createView(2));
    rules.startView(rules.createSuffix());
    assertThat(rules.mayAppend(createForkedHeader(1).computeId(), 2)).isFalse();
  }

  @Test
  void explainsOnlySignaturesThatItsDiskOrThisProcessAccountsFor() {
    log.appendUpdates(1, 0);
    rules = createRules(1, EpochState.INITIAL);
    assertThat(rules.isExplained(log.getId())).isTrue();
    assertThat(rules.isExplained(createForkedHeader(1).computeId())).isFalse();
    log.appendUpdates(1, 0);
    assertThat(rules.isExplained(log.getId())).isFalse();
    takeAttestations();
    UpdateId dropped = log.getId();
    assertThat(rules.isExplained(dropped)).isTrue();
    rules.recordTruncation();
    log.truncateLog(1);
    log.appendUpdates(1, 1);
    assertThat(rules.isExplained(dropped)).isTrue();
  }

  @Test
  void reportsOnlyWhenDueWithEverySignatureChecked() {
    log.appendUpdates(2, 0);
    assertThat(takeHeights(PREVOTE)).hasSize(2);
    rules.freezeEpoch(BLAMELESS);
    assertThat(rules.takeReady().report()).isNull();
    log.checkedHeight = 1;
    assertThat(takeReport()).isNull();
    assertThat(rules.takeReady().needsChecks()).isTrue();
    log.checkedHeight = 2;
    assertThat(requireReport().hashes()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "3,false,false,true",
    "2,false,false,false",
    "3,true,false,true",
    "3,false,true,false"
  })
  void reportsOnlyAfterAMajoritysAnswers(
      int answerCount, boolean hasLostState, boolean isOnChain, boolean expected) {
    rules.applyHandshake(new Handshake(answerCount, true));
    rules.applyRecord(rules.getRecord(), isOnChain);
    if (hasLostState) {
      rules.markStateLost();
    }
    SignedReport signed = takeReport();
    assertThat(signed != null).isEqualTo(expected);
    assertThat(signed != null && signed.report().recovered()).isEqualTo(expected && hasLostState);
  }

  @Test
  void signsOneReportWhichItStoresFirst() {
    rules.freezeEpoch(BLAMELESS);
    rules.markReportDue();
    Ready ready = rules.takeReady();
    EpochState stored = Objects.requireNonNull(ready.state());
    SignedReport report = Objects.requireNonNull(ready.report());
    assertThat(stored.report()).isEqualTo(report);
    assertThat(ready.needsSync()).isTrue();
    assertThat(takeReport()).isNull();
    rules = createRules(1, stored);
    assertThat(takeReport()).isNull();
    rules = createRules(1, EpochState.INITIAL);
    rules.restoreReport(report);
    assertThat(takeReport()).isNull();
  }

  @Test
  void raisesButNeverLowersItsVerdict() {
    rules.freezeEpoch(BLAMELESS);
    rules.freezeEpoch(FRAUD);
    assertThat(requireReport().verdict()).isEqualTo(Verdict.FRAUD);
  }

  @Test
  void reportsEveryUpdateThatItSignedPastItsProof() {
    log.appendUpdates(40, 0);
    rules.applyProof(createLock(log.getHeader(2)));
    assertThat(takeHeights(PREVOTE)).endsWith(34L);
    assertThat(requireReport().hashes())
        .isEqualTo(
            listHeights(3, 34).stream()
                .map(height -> log.getHeader(height).computeId().hash())
                .toList());
  }

  @Test
  void reportsNoUpdateThatDoesNotExtendItsProof() {
    log.appendUpdates(3, 0);
    assertThat(takeHeights(PREVOTE)).hasSize(3);
    rules.applyProof(createLock(createForkedHeader(1)));
    assertThat(requireReport().hashes()).isEmpty();
  }

  @Test
  void reportsAHandoverAndNothingAfterIt() {
    Header handover = log.createNext(1, 0, 2);
    log.appendHeader(handover);
    assertThat(takeHeights(PREVOTE)).hasSize(1);
    log.appendHeader(log.createNext(2, 0, 0));
    // A log of an earlier format counts as prevoted up to its head.
    rules = createRules(1, EpochState.INITIAL);
    Report report = requireReport();
    assertThat(report.handover()).isEqualTo(handover);
    assertThat(report.hashes()).hasSize(1);
  }
}
