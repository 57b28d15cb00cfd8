package org.tarnwell.settlement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.FraudVerdict;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;

/** Three dishonest members of ledger 0 convict every honest participant that they can. */
class BareMajorityTest {
  private static final int OPERATOR_COUNT = 400;
  private static final int BLOCK_COUNT = 100;
  private static final Set<Integer> COALITION = Set.of(1, 3, 5);

  enum ConvictionMethod {
    /** A majority's verdict on a valid update. */
    VERDICT,
    /** A forged certificate below a withheld one, which the honest reports then omit. */
    FALSE_REPORT
  }

  private final TestNetwork network = new TestNetwork(OPERATOR_COUNT, 5, 50, 1);

  @ParameterizedTest
  @EnumSource
  void convictsOnlyTheParticipantsOfTwoEpochs(ConvictionMethod method) {
    network.checksReplay = false;
    Set<List<Integer>> attackedEpochs = new HashSet<>();
    for (int index = 0; index < BLOCK_COUNT; index++) {
      for (int ledger = 0; ledger < OPERATOR_COUNT; ledger++) {
        submitHandoverAndSuccessions(ledger);
        EpochRecord epoch = network.getCurrentEpoch(ledger);
        if (hasDishonestMajority(ledger) && attackedEpochs.add(List.of(ledger, epoch.epoch()))) {
          submitConvictions(epoch, method);
        }
      }
      network.createBlock();
    }
    assertThat(COALITION).noneMatch(id -> network.getOperator(id).convicted());
    assertThat(countConvicted()).isBetween(3L, 6L);
  }

  @Test
  void keepsTheUnconvictedSeatsAfterTwoVerdictsInOneEpoch() {
    FraudVerdict verdict = new FraudVerdict(network.createHeader(0, 1).computeId());
    network.commitTransactions(network.createVerdict(verdict, 4));
    network.commitTransactions(network.createVerdict(verdict, 4, 5));
    assertThat(network.listSeats(0)).contains(1, 2, 3);
  }

  @Test
  void gainsNoNewcomerByRefusingTheHandover() {
    network.checksReplay = false;
    convictMember(1, 2);
    network.commitTransactions(network.createHandover(0));
    convictMember(2, findNewcomer());
    List<Integer> redrawn = network.listSeats(0);
    network.createBlocks(50);
    convictMember(2, 4);

    // Only members of an epoch that it holds can sign what the majority condemns.
    assertThat(
            network.submitInvalid(createFalseVerdict(network.getEpoch(0, 2), redrawn.getFirst())))
        .isEqualTo(ProblemCode.INVALID_TRANSACTION);
    network.commitTransactions(network.createFreeze(0, 5, Verdict.BLAMELESS));
    network.commitPresences(0);
    assertThat(network.listMembers(0)).isEqualTo(redrawn).doesNotContainAnyElementsOf(COALITION);
    assertThat(countConvicted()).isEqualTo(3);
  }

  @Test
  void regainsNoSeatByActivatingAnOlderPendingEpoch() {
    network.checksReplay = false;
    convictMember(1, 2);
    network.commitTransactions(network.createHandover(0));
    network.commitTransactions(network.createRequest(0, 1, EpochRequest.Kind.RENEW));
    int olderEpoch = network.getLedger(0).pendingEpoch();
    convictMember(2, findNewcomer());
    network.commitTransactions(
        new Transaction.AddCertificate(
            network.certifyHeader(network.createHandoverHeader(0, olderEpoch))));
    assertThat(hasDishonestMajority(0)).isTrue();
    convictMember(olderEpoch, 4);

    assertThat(network.listSeats(0)).doesNotContainAnyElementsOf(COALITION);
    assertThat(countConvicted()).isEqualTo(3);
  }

  @Test
  void losesItsSeatsAfterALateVerdictOfAnEndedEpoch() {
    network.checksReplay = false;
    network.commitTransactions(network.createRequest(0, 1, EpochRequest.Kind.RENEW));
    network.commitTransactions(network.createHandover(0));
    convictMember(2, 2);
    assertThat(network.listSeats(0)).containsAll(COALITION);
    convictMember(1, 4);

    assertThat(network.listSeats(0)).doesNotContainAnyElementsOf(COALITION);
  }

  @Test
  void remembersTheFirstConvictionAcrossARestart() {
    network.checksReplay = false;
    convictMember(1, 2);
    network.commitTransactions(network.createHandover(0));
    network.chain = network.restoreChain();
    convictMember(2, 4);

    assertThat(network.listSeats(0)).doesNotContainAnyElementsOf(COALITION);
  }

  private void convictMember(int epoch, int member) {
    network.commitTransactions(createFalseVerdict(network.getEpoch(0, epoch), member));
    assertThat(network.getOperator(member).convicted()).isTrue();
  }

  private int findNewcomer() {
    return network.listMembers(0).getLast();
  }

  private long countConvicted() {
    return IntStream.range(0, OPERATOR_COUNT)
        .filter(id -> network.getOperator(id).convicted())
        .count();
  }

  private boolean hasDishonestMajority(int ledger) {
    return network.listMembers(ledger).containsAll(COALITION);
  }

  private void submitHandoverAndSuccessions(int id) {
    LedgerRecord ledger = network.getLedger(id);
    if (ledger.pendingEpoch() != 0 && ledger.takeover() == null) {
      network.chain.submitTransaction(network.createHandover(id));
    }
    Vacancy vacancy = ledger.vacancy();
    for (int rank = 0; vacancy != null && rank < vacancy.ranking().size(); rank++) {
      // A successor loses its seat, so the coalition passes.
      boolean accepts = !COALITION.contains(vacancy.ranking().get(rank));
      network.chain.submitTransaction(network.createSucceed(id, rank, accepts));
    }
  }

  private void submitConvictions(EpochRecord epoch, ConvictionMethod method) {
    int[] honestMembers =
        epoch.listMembers().stream()
            .mapToInt(Integer::intValue)
            .filter(id -> !COALITION.contains(id))
            .toArray();
    if (honestMembers.length > 0) {
      network.chain.submitTransaction(
          method == ConvictionMethod.VERDICT
              ? createFalseVerdict(epoch, honestMembers)
              : createConvictingFreeze(epoch));
    }
  }

  /** The coalition changes the view to honestMembers[0], and requests the locked path. */
  private Transaction createFalseVerdict(EpochRecord epoch, int... honestMembers) {
    long height = requireNonNull(epoch.start()).height() + 1;
    UpdateId update = new UpdateId(epoch.ledger(), epoch.epoch(), height, network.networkId);
    FraudVerdict verdict = new FraudVerdict(update);
    return new Transaction.InvalidUpdate(
        verdict,
        signByCoalition(verdict),
        network.createVerdict(verdict, honestMembers[0], honestMembers).attestations());
  }

  private Transaction createConvictingFreeze(EpochRecord epoch) {
    int ledger = epoch.ledger();
    long height = requireNonNull(epoch.start()).height() + 1;
    Header forged =
        network.createHeader(ledger, height, TestNetwork.IDLE_TOTALS, network.networkId, 0);
    Header saved = network.createHeader(ledger, height + 1, TestNetwork.IDLE_TOTALS, Hash.ZERO, 0);
    int memberCount = epoch.members().size();
    QuorumProof forgedProof =
        new QuorumProof.Certificate(
            forged, signByCoalition(new Attestation(Attestation.Kind.COSIGN, forged.computeId())));
    QuorumProof savedProof =
        new QuorumProof.Certificate(
            saved,
            network.signByMembers(
                epoch, memberCount, new Attestation(Attestation.Kind.PREVOTE, saved.computeId())));
    return new Transaction.Freeze(
        network.createReports(
            ledger,
            memberCount,
            report ->
                report.withProof(
                    COALITION.contains(report.getMember()) ? savedProof : forgedProof)));
  }

  private List<NodeSignature> signByCoalition(Record value) {
    return COALITION.stream()
        .sorted()
        .map(id -> new NodeSignature(id, network.getSigner(id).signRecord(value)))
        .toList();
  }
}
