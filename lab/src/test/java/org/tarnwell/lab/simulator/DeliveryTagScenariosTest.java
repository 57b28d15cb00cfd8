package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.coalition.Audience;
import org.tarnwell.lab.simulator.coalition.Rule;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.ledger.EntryChecks;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

/** Operator 0 is a member of the source ledger, and tags an invalid signature of its own. */
final class DeliveryTagScenariosTest {
  private final Scenario scenario = new Scenario(5, 1);
  private final List<Integer> members = scenario.listMembers();
  private final int source =
      IntStream.range(1, scenario.world.getNodes().size())
          .filter(ledger -> scenario.world.getChain().getCurrentEpoch(ledger).findSeat(0) != null)
          .findFirst()
          .orElseThrow();

  /** The first payment makes the source's members request their keys. */
  private void corruptOperator(Behavior... behaviors) {
    scenario.awaitOutcome(scenario.sendPayment(source, 0, 1), 2);
    scenario.corruptNodes(List.of(0), behaviors);
    scenario.simulation.runBlocks(0.5);
  }

  private List<PeerMessage.Propose> payAndListDeliveries() {
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    scenario.sendPayment(source, 0, 100);
    scenario.simulation.runBlocks(0.2);
    return proposals.stream().filter(propose -> countInvalidSignatures(propose) > 0).toList();
  }

  private long countInvalidSignatures(PeerMessage.Propose propose) {
    ChainReader chain = scenario.world.getChain().getReader();
    return propose.update().body().entries().stream()
        .flatMap(entry -> Objects.requireNonNull(EntryChecks.listChecks(entry, chain)).stream())
        .filter(check -> !scenario.world.getVerifier().verifySignature(check))
        .count();
  }

  private void assertCommitted(PeerMessage.Propose propose) {
    UpdateId id = propose.update().header().computeId();
    assertThat(scenario.simulation.getInvariants().getDurability().isCommitted(id)).isTrue();
  }

  @Test
  void keepsATaggedUpdateThroughRestartsAndATakeover() {
    corruptOperator(Behavior.FORGE_TAGS);
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Certified);
    assertCommitted(payAndListDeliveries().getFirst());
    UpdateId committed = scenario.getCommittedHead();

    scenario.faults.crashNode(0, Scenario.UNTIL_HEALED);
    members.forEach(member -> scenario.faults.crashNode(member, 0.1));
    scenario.simulation.runBlocks(0.2);
    scenario.freezeLedger(0);

    assertThat(scenario.awaitOutcome().base().height()).isGreaterThanOrEqualTo(committed.height());
    scenario.finishScenario();
  }

  @Test
  void deposesTheOperatorAndKeepsTheSeatOfAMemberWithoutTags() {
    corruptOperator(Behavior.FORGE_TAGS, Behavior.WITHHOLD_TAGS);
    List<PeerMessage.Attest> attestations = scenario.recordMessages(PeerMessage.Attest.class);
    // The other members vote and commit the update before they learn of the invalid signature.
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages(
            (_, _, message) ->
                message instanceof PeerMessage.Invalid
                    || message instanceof PeerMessage.FetchUpdates);
    PeerMessage.Propose propose = payAndListDeliveries().getFirst();
    assertCommitted(propose);
    assertThat(attestations)
        .extracting(attest -> attest.attestation().attestation())
        .contains(new Attestation(Attestation.Kind.VOTE, propose.update().header().computeId()));
    scenario.world.getNetwork().getDropFilters().remove(filter);

    TakeoverOutcome outcome = scenario.awaitOutcome();

    assertThat(outcome.verdict()).isEqualTo(Verdict.FRAUD);
    assertThat(outcome.ranking()).containsExactlyInAnyOrderElementsOf(members);
    assertThat(scenario.isConvicted(0)).isTrue();
    scenario.finishScenario();
  }

  /** Two reports list the update, and the third member, whose endorsement they need, refused it. */
  @Test
  void memberWithoutTagsEndorsesADeliveryThatItsSourceProves() {
    corruptOperator(Behavior.FORGE_TAGS, Behavior.WITHHOLD_TAGS);
    List<PeerMessage.Attest> attestations = scenario.recordMessages(PeerMessage.Attest.class);
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages(
            (_, _, message) ->
                message instanceof PeerMessage.Invalid
                    || message instanceof PeerMessage.Reports
                    || message instanceof PeerMessage.RequestLock);
    UpdateId forged = payAndListDeliveries().getFirst().update().header().computeId();
    List<Integer> prevoters =
        attestations.stream()
            .map(PeerMessage.Attest::attestation)
            .filter(
                signed ->
                    signed.attestation().equals(new Attestation(Attestation.Kind.PREVOTE, forged)))
            .map(SignedAttestation::signer)
            .distinct()
            .toList();
    assertThat(prevoters).hasSize(4);
    scenario.faults.crashNode(prevoters.get(0), Scenario.UNTIL_HEALED);
    scenario.faults.crashNode(prevoters.get(1), Scenario.UNTIL_HEALED);
    scenario.world.getNetwork().getDropFilters().remove(filter);
    filter = scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.SourceProof);
    scenario.simulation.runBlocks(5);
    assertThat(scenario.listOutcomes()).isEmpty();

    scenario.world.getNetwork().getDropFilters().remove(filter);

    assertThat(scenario.awaitOutcome().base().height()).isGreaterThanOrEqualTo(forged.height());
    scenario.finishScenario();
  }

  @Test
  void refusesAnAlteredSignatureOfAnHonestSigner() {
    corruptOperator(Behavior.FORGE_CERTIFICATE);
    long forgedHeight = payAndListDeliveries().getFirst().update().header().height();

    TakeoverOutcome outcome = scenario.awaitOutcome();

    assertThat(outcome.verdict()).isEqualTo(Verdict.FRAUD);
    assertThat(outcome.base().height()).isLessThan(forgedHeight);
    scenario.finishScenario();
  }

  @Test
  void convictsTheVotersOnAnInvalidUpdateThatAlsoHasAnInvalidDelivery() {
    corruptOperator(Behavior.FORGE_CERTIFICATE);
    List<Integer> accomplices = members.subList(3, 5);
    scenario.corruptNodes(accomplices, Behavior.DOUBLE_VOTE);
    // Members see only the altered update, so that nobody is convicted of equivocation.
    List<Update> altered = new ArrayList<>();
    scenario.dropMessages(
        (sender, _, message) -> {
          if (altered.isEmpty()
              && message instanceof PeerMessage.Propose propose
              && countInvalidSignatures(propose) > 0) {
            altered.add(alterStateRoot(propose.update()));
            PeerMessage forged = new PeerMessage.Propose(0, altered.getFirst(), null);
            members.forEach(member -> scenario.injectMessage(0, member, forged));
          }
          return sender == 0 && !altered.isEmpty();
        });
    scenario.sendPayment(source, 0, 100);

    scenario.simulation.runUntil(
        "the conviction of the voters",
        3,
        () -> accomplices.stream().allMatch(scenario::isConvicted));
    assertThat(scenario.isConvicted(0)).isTrue();
    assertThat(members.subList(0, 3)).noneMatch(scenario::isConvicted);
  }

  private Update alterStateRoot(Update update) {
    Header valid = update.header();
    Header header =
        new Header(
            valid.ledger(),
            valid.epoch(),
            valid.height(),
            valid.parent(),
            valid.chainHeight(),
            valid.bodyHash(),
            valid.resultsRoot(),
            Hash.ZERO,
            valid.readsRoot(),
            valid.totals(),
            0,
            valid.timeMillis());
    Attestation proposal = new Attestation(Attestation.Kind.PROPOSE, header.computeId());
    return new Update(
        header, scenario.world.getNode(0).getSigner().signRecord(proposal), update.body());
  }

  @Test
  void fallsBackToSignaturesWhenTagsAreCorrupt() {
    corruptOperator();
    List<Class<?>> types = List.of(PeerMessage.ProposalTags.class, PeerMessage.KeyGrant.class);
    List<Rule> rules =
        LongStream.range(0, 4)
            .mapToObj(
                seed ->
                    new Rule(
                        Rule.Effect.ALTER, types, Audience.EVERYONE, 0, 0, Long.MAX_VALUE, seed))
            .toList();
    scenario.simulation.startCoalition(
        List.of(0), _ -> true, new Strategy(true, false, 0, null, null, rules));
    long balance = scenario.getBalance(0);

    scenario.awaitOutcome(scenario.sendPayment(source, 0, 100), 1);
    scenario.simulation.runBlocks(0.2);

    assertThat(scenario.getBalance(0)).isEqualTo(balance + 100);
    assertThat(scenario.listOutcomes()).isEmpty();
    scenario.finishScenario();
  }
}
