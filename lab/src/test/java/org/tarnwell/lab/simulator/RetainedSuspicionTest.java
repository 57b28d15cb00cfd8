package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.replication.message.LogSuffix;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.Suspicion;
import org.tarnwell.replication.message.ViewCertificate;

/**
 * Members 1 and 2 of five are Byzantine, and complete view certificates with the suspicions of
 * honest member 3. The only network fault is one reset of that member's connection to the operator.
 */
class RetainedSuspicionTest implements Interceptor, SimulationObserver {
  private static final int HONEST_MEMBER = 3;
  private static final int PARTICIPANT_COUNT = 6;

  private final Scenario scenario = new Scenario(5, 1);
  private final World world = scenario.world;
  private Suspicion.@Nullable Signed retained;
  private PeerMessage.@Nullable Certified withheld;
  private boolean isChangingViews;
  private int startedView;
  private long publishedHeight;
  private long nextAttemptMicros;

  @BeforeEach
  void retainSuspicion() {
    for (int member : List.of(1, 2)) {
      scenario.simulation.getModel().markByzantine(member, ledger -> ledger == 0);
      world.getNode(member).setInterceptor(this);
    }
    // The test asserts the absence of a vacancy itself, in place of the invariant.
    scenario.simulation.getModel().markImpaired(0);
    world.getObservers().add(this);
    scenario.simulation.runBlocks(3);
    world.getNode(HONEST_MEMBER).postInput(node -> node.onPeerReset(0));
    scenario.simulation.runBlocks(1);
    assertThat(scenario.getReplica(HONEST_MEMBER).view()).isZero();
  }

  @Test
  void announcementOfAViewThatNoParticipantEnteredDoesNotDelayCredits() {
    int source = world.getLedgerCount() - 1;
    int sourceLeader = scenario.simulation.findLeader(source);
    assertThat(scenario.awaitOutcome(scenario.sendPayment(source, 0, 100), 0.1))
        .isEqualTo(SimulatedRequest.State.COMPLETED);

    world
        .getNetwork()
        .sendForgedMessage(1, sourceLeader, new PeerMessage.Announce(0, createView(1), null));
    scenario.simulation.runBlocks(10);

    assertThat(scenario.awaitOutcome(scenario.sendPayment(source, 0, 100), 0.1))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  @Test
  void operatorWhoseViewsEndBeforeItsFirstProposalIsNotDeposed() {
    isChangingViews = true;
    sendView(1);
    for (int block = 0; block < 80 && scenario.getEpoch().epoch() == 1; block++) {
      scenario.simulation.runBlocks(1);
      assertThat(world.getChain().getLedger(0).vacancy())
          .as("vacancy after block=%d in view=%d", block, startedView)
          .isNull();
    }
  }

  private ViewCertificate createView(int view) {
    Stream<Suspicion.Signed> own =
        Stream.of(1, 2)
            .map(
                member ->
                    new Suspicion.Signed(
                        member,
                        view,
                        world.getNode(member).getSigner().signRecord(new Suspicion(0, 1, view))));
    return new ViewCertificate(
        1, view, Stream.concat(own, Stream.of(Objects.requireNonNull(retained))).toList());
  }

  private void sendView(int view) {
    PeerMessage change = new PeerMessage.ViewChange(0, createView(view), null);
    scenario
        .listMembers()
        .forEach(member -> scenario.injectMessage(member == 1 ? 2 : 1, member, change));
  }

  @Override
  public void onSend(int sender, int recipient, PeerMessage message) {
    if (message.ledger() != 0) {
      return;
    }
    if (message instanceof PeerMessage.Suspect suspect
        && sender == HONEST_MEMBER
        && (retained == null || suspect.suspicion().targetView() > retained.targetView())) {
      retained = suspect.suspicion();
    }
    if (isChangingViews
        && message instanceof PeerMessage.NewView newView
        && newView.justification().view() > startedView) {
      startedView = newView.justification().view();
      onViewStarted(sender);
    }
  }

  /** Member 1 yields to member 2, which obtains one suspicion that spans the operator's view. */
  private void onViewStarted(int leader) {
    if (leader == 0) {
      if (withheld != null) {
        scenario.injectMessage(2, 0, withheld);
        withheld = null;
      }
      sendView(startedView + 1);
    } else if (leader == 1) {
      for (int member : List.of(3, 4, 5)) {
        world
            .getNetwork()
            .sendForgedMessage(1, member, new PeerMessage.RequestView(0, 1, startedView + 1));
      }
    } else if (leader == 2) {
      world
          .getNetwork()
          .sendForgedMessage(
              2,
              HONEST_MEMBER,
              new PeerMessage.RequestView(0, 1, startedView + PARTICIPANT_COUNT - 1));
    }
  }

  @Override
  public void sendOutbound(int sender, int recipient, PeerMessage message) {
    PeerMessage sent = message.ledger() == 0 && isChangingViews ? filterOutbound(message) : message;
    if (sent != null) {
      world.getNetwork().sendMessage(sender, recipient, sent);
    }
  }

  /** Withholds a new certificate every 2 blocks, and starts the operator's view. */
  private @Nullable PeerMessage filterOutbound(PeerMessage message) {
    if (message instanceof PeerMessage.Certified certified
        && withheld == null
        && certified.proof().header().height() > publishedHeight) {
      publishedHeight = certified.proof().header().height();
      long now = world.getLoop().getTimeMicros();
      if (startedView % PARTICIPANT_COUNT == 2
          && Objects.requireNonNull(retained).targetView() == startedView + PARTICIPANT_COUNT - 1
          && now >= nextAttemptMicros) {
        nextAttemptMicros = now + EventLoop.convertBlocksToMicros(2);
        withheld = certified;
        sendView(startedView + PARTICIPANT_COUNT - 2);
      }
    }
    if (withheld == null) {
      return message;
    }
    return switch (message) {
      case PeerMessage.Certified _, PeerMessage.Updates _ -> null;
      case PeerMessage.ViewChange(int ledger, ViewCertificate view, LogSuffix suffix)
          when suffix != null ->
          new PeerMessage.ViewChange(
              ledger, view, new LogSuffix(null, suffix.firstHeight(), suffix.hashes()));
      default -> message;
    };
  }

  @Override
  public @Nullable PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
    return Scenario.isDelivery(message) && message.ledger() == 0 ? null : message;
  }

  @Override
  public void submitTransaction(int sender, Transaction transaction) {
    world.getChain().submitFromNode(sender, transaction);
  }

  @Override
  public void onCall(int node, LedgerCall call) {
    // The script serves no call.
  }
}
