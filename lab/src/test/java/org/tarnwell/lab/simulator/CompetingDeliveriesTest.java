package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.ledger.LedgerLimits;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Captured sources choose what the honest operator of ledger 0 and its members hold. No honest
 * member may accuse it of censorship.
 */
class CompetingDeliveriesTest implements Interceptor {
  private static final List<Integer> BYZANTINE_MEMBERS = List.of(1, 2);
  private static final int HALF_UPDATE_MESSAGES = LedgerLimits.MAX_UPDATE_MESSAGES / 2;
  private static final int SOURCE = 6;
  private static final int OTHER_SOURCE = 7;

  private final Scenario scenario = new Scenario(Topology.createTopology(5).withEncoding(false), 1);
  private final List<PeerMessage.Accuse> accusations =
      scenario.recordMessages(PeerMessage.Accuse.class);
  private final List<Runnable> delayedVotes = new ArrayList<>();
  private long releasedHeight;
  private long nonceCount;

  /**
   * Two members delay their votes, so the operator proposes once in a block. That update is just
   * under half full when the members' delivery has its turn.
   */
  @Test
  void deliveryThatDoesNotFitIsNoCensorship() {
    blockProposals();
    sendDelivery(createAcknowledgements(OTHER_SOURCE, HALF_UPDATE_MESSAGES - 1), List.of(0));
    scenario.simulation.runBlocks(0.01);
    sendDelivery(createAcknowledgements(SOURCE, HALF_UPDATE_MESSAGES + 2), scenario.listMembers());
    releaseVotesOnce();

    assertNoCensorshipAccusation();
    assertDelivered(HALF_UPDATE_MESSAGES + 2);
  }

  /** The limit of bytes decides, and the members' delivery would have fit. */
  @Test
  void deliveryThatIsLongerAtTheOperatorIsNoCensorship() {
    blockProposals();
    sendDelivery(createCredits(OTHER_SOURCE, 20_000), List.of(0));
    scenario.simulation.runBlocks(0.01);
    sendDelivery(createCredits(SOURCE, 30_000), List.of(0));
    scenario.simulation.runBlocks(0.01);
    sendDelivery(createCredits(SOURCE, 1), scenario.listMembers());
    releaseVotesOnce();

    assertNoCensorshipAccusation();
    assertDelivered(30_000);
  }

  /** The rest of the other source's delivery grows, and fills the second update too. */
  @Test
  void secondUpdateThatASplitDeliveryFillsIsNoCensorship() {
    blockProposals();
    sendDelivery(createAcknowledgements(8, HALF_UPDATE_MESSAGES - 1), List.of(0));
    scenario.simulation.runBlocks(0.01);
    sendDelivery(createAcknowledgements(OTHER_SOURCE, HALF_UPDATE_MESSAGES + 2), List.of(0));
    scenario.simulation.runBlocks(0.01);
    sendDelivery(createAcknowledgements(SOURCE, 1), scenario.listMembers());
    scenario.simulation.runBlocks(0.2);
    releaseVotes();
    scenario.simulation.runBlocks(0.05);
    Entry.Delivery grown = createAcknowledgements(OTHER_SOURCE, 3 * HALF_UPDATE_MESSAGES + 1);
    List<ChannelMessage> rest = grown.messages().stream().skip(HALF_UPDATE_MESSAGES + 1).toList();
    sendDelivery(new Entry.Delivery(rest, grown.proof()), List.of(0));
    releaseVotesOnce();

    assertNoCensorshipAccusation();
    assertDelivered(1);
  }

  private void assertDelivered(long sequence) {
    releaseVotes();
    releasedHeight = Long.MAX_VALUE;
    scenario.simulation.runBlocks(1);
    assertThat(
            Objects.requireNonNull(scenario.world.getNode(3).copyLedger(0))
                .getInboundSequence(SOURCE))
        .isEqualTo(sequence);
  }

  /** The source certifies one message twice, and the operator's copy is an hour ahead. */
  @Test
  void deliveryThatMustWaitOnlyAtTheOperatorCostsNoStake() {
    List<StakeEvent> returnedStakes = scenario.recordStakeEvents(StakeEvent.Kind.RETURNED);
    // The invariants then allow a deposition, but still no forfeit.
    scenario.simulation.getModel().markImpaired(0);
    List<ChannelMessage.Payload> payloads = List.of(new ChannelMessage.Acknowledgement());
    sendDelivery(createDelivery(SOURCE, payloads, 3_600_000), List.of(0));
    scenario.simulation.runBlocks(0.01);
    sendDelivery(createDelivery(SOURCE, payloads, 0), scenario.listMembers());

    scenario.simulation.runUntil(
        "the return of the stake of operator 0",
        40,
        () -> returnedStakes.stream().anyMatch(event -> event.operator() == 0));
    assertThat(scenario.isConvicted(0)).isFalse();
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 5))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  private void assertNoCensorshipAccusation() {
    assertThat(accusations)
        .flatExtracting(PeerMessage.Accuse::accusations)
        .extracting(signed -> signed.accusation().kind())
        .doesNotContain(Accusation.Kind.CENSORSHIP);
  }

  /** Makes the operator propose until it has the maximum of uncommitted updates. */
  private void blockProposals() {
    scenario.awaitOutcome(scenario.payLocally(), 1);
    releasedHeight = scenario.getReplica(0).headHeight();
    for (int node : BYZANTINE_MEMBERS) {
      scenario.simulation.getModel().markByzantine(node, ledger -> ledger == 0);
      scenario.world.getNode(node).setInterceptor(this);
    }
    for (int step = 0; step < 40; step++) {
      Call read = new Call.Read(scenario.getWallet(0).key(), new UUID(1, nonceCount++), 0, 0);
      scenario
          .world
          .getNode(0)
          .postInput(node -> node.onCall(new LedgerCall(0, false, read), _ -> {}));
      scenario.simulation.runBlocks(0.001);
    }
  }

  /** Releases the votes just before the stall timeout, and then runs until just before the next. */
  private void releaseVotesOnce() {
    scenario.simulation.runBlocks(0.7);
    releaseVotes();
    scenario.simulation.runBlocks(0.8);
  }

  private void releaseVotes() {
    releasedHeight = scenario.getReplica(0).headHeight();
    delayedVotes.forEach(Runnable::run);
    delayedVotes.clear();
  }

  private void sendDelivery(Entry.Delivery delivery, List<Integer> recipients) {
    recipients.forEach(
        recipient ->
            scenario.injectMessage(
                delivery.getSource(), recipient, new PeerMessage.Deliver(0, delivery)));
  }

  private Entry.Delivery createAcknowledgements(int source, int messageCount) {
    return createDelivery(
        source, Collections.nCopies(messageCount, new ChannelMessage.Acknowledgement()), 0);
  }

  /** Each credit has 256 bytes, and names no wallet of ledger 0. */
  private Entry.Delivery createCredits(int source, int messageCount) {
    PublicKey key = scenario.getWallet(source).key();
    ChannelMessage.Payload credit =
        new ChannelMessage.Credit(
            key,
            key,
            new UUID(0, 0),
            1,
            ScriptedLeader.LONG_MEMO,
            scenario.world.getChain().getHeight());
    return createDelivery(source, Collections.nCopies(messageCount, credit), 0);
  }

  /** Certifies the first messages of a channel with the keys of a majority of source. */
  private Entry.Delivery createDelivery(
      int source, List<ChannelMessage.Payload> payloads, long clockOffsetMillis) {
    EpochRecord epoch = scenario.world.getChain().getCurrentEpoch(source);
    scenario.simulation.getModel().recordCapture(epoch);
    scenario.world.removeWorkLimits();
    List<ChannelMessage> messages = new ArrayList<>();
    Hash head = Hash.ZERO;
    for (ChannelMessage.Payload payload : payloads) {
      messages.add(new ChannelMessage(messages.size() + 1, 0, payload));
      head = Hashing.combineHashes(head, Hashing.hashRecord(messages.getLast()));
    }
    Result result = new Result.ChannelHead(0, messages.size(), head);
    MerkleTree results = new MerkleTree(List.of(result.computeHash()));
    Header header =
        new Header(
            source,
            epoch.epoch(),
            1,
            Hash.ZERO,
            scenario.world.getChain().getHeight(),
            Hash.ZERO,
            results.getRoot(),
            Hash.ZERO,
            Hash.ZERO,
            new Totals(0, 0, 0, 0, 0, 0, 0),
            0,
            scenario.world.getEpochMillis() + clockOffsetMillis);
    Attestation cosignature = new Attestation(Attestation.Kind.COSIGN, header.computeId());
    List<NodeSignature> signatures =
        epoch.listMembers().stream()
            .limit(epoch.getThresholds().majority())
            .map(
                member ->
                    new NodeSignature(
                        member, scenario.world.getNode(member).getSigner().signRecord(cosignature)))
            .toList();
    HeaderProof proof = new HeaderProof(List.of(), new QuorumProof.Certificate(header, signatures));
    return new Entry.Delivery(messages, new ResultProof(result, results.getPath(0), proof));
  }

  @Override
  public void sendOutbound(int sender, int recipient, PeerMessage message) {
    Runnable send = () -> scenario.world.getNetwork().sendMessage(sender, recipient, message);
    long height =
        switch (message) {
          case PeerMessage.Attest attest -> attest.attestation().attestation().update().height();
          case PeerMessage.Certified certified -> certified.proof().header().height();
          default -> 0;
        };
    if (message.ledger() == 0 && height > releasedHeight) {
      delayedVotes.add(send);
    } else if (!(message instanceof PeerMessage.Suspect || message instanceof PeerMessage.Accuse)) {
      send.run();
    }
  }

  @Override
  public @Nullable PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
    return message;
  }

  @Override
  public void submitTransaction(int sender, Transaction transaction) {
    scenario.world.getChain().submitFromNode(sender, transaction);
  }

  @Override
  public void onCall(int node, LedgerCall call) {
    // The production code serves the call.
  }
}
