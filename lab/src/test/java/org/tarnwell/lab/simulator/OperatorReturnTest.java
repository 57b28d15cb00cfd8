package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork.MessageFilter;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.Suspicion;
import org.tarnwell.replication.message.ViewCertificate;

/** An honest operator restarts once. A minority of its members must not get it deposed. */
class OperatorReturnTest {
  private static final double OBSERVED_BLOCKS = 2 * Topology.DEFAULT_SILENCE_BLOCKS + 8;

  /** Makes members Byzantine: they run the production code, and omit what isOmitted matches. */
  private static void omitMessages(
      Scenario scenario, List<Integer> members, MessageFilter isOmitted) {
    World world = scenario.world;
    Interceptor interceptor =
        new Interceptor() {
          @Override
          public void sendOutbound(int sender, int recipient, PeerMessage message) {
            if (message.ledger() != 0 || !isOmitted.matchesMessage(sender, recipient, message)) {
              world.getNetwork().sendMessage(sender, recipient, message);
            }
          }

          @Override
          public PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
            return message;
          }

          @Override
          public void submitTransaction(int sender, Transaction transaction) {
            world.getChain().submitFromNode(sender, transaction);
          }

          @Override
          public void onCall(int node, LedgerCall call) {
            // The production code serves every call.
          }
        };
    for (int member : members) {
      scenario.simulation.getModel().markByzantine(member, ledger -> ledger == 0);
      world.getNode(member).setInterceptor(interceptor);
    }
  }

  private static void assertOperatorStays(Scenario scenario, double periodBlocks, Runnable step) {
    scenario.faults.killNode(0, 0.3);
    for (double elapsed = 0; elapsed < OBSERVED_BLOCKS; elapsed += periodBlocks) {
      step.run();
      scenario.simulation.runBlocks(periodBlocks);
      assertThat(scenario.world.getChain().getLedger(0).vacancy())
          .as("vacancy after %.1f blocks", elapsed)
          .isNull();
    }
  }

  @ParameterizedTest
  @CsvSource({"5,0", "3,1", "5,2", "7,2"})
  void withheldHeartbeatsDeposeNoOperator(int quorumSize, int byzantineCount) {
    Scenario scenario = new Scenario(quorumSize, 1);
    omitMessages(
        scenario,
        scenario.listMembers().subList(0, byzantineCount),
        (_, recipient, message) -> recipient == 0 && message instanceof PeerMessage.Status);
    assertOperatorStays(scenario, 1, () -> {});
  }

  /** Member 1 leads view 1. It sends the operator certificates, but no updates. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withheldProposalsDeposeNoOperator(boolean isWithholding) {
    Scenario scenario = new Scenario(5, 1);
    omitMessages(
        scenario,
        List.of(1),
        (_, recipient, message) ->
            isWithholding
                && recipient == 0
                && (message instanceof PeerMessage.Propose
                    || message instanceof PeerMessage.Updates));
    assertOperatorStays(
        scenario,
        0.04,
        () ->
            scenario.wallets.sendPayment(
                scenario.getWallet(0), scenario.wallets.getAddress(0, 1), 1));
  }

  /**
   * Member 2, as the leader, names member 1 as its successor to member 3 alone. The coalition keeps
   * that suspicion, and completes it to a certificate when the operator asks for the lead.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retainedSuspicionsDeposeNoOperator(boolean isSkipping) {
    Scenario scenario = new Scenario(5, 1);
    omitMessages(scenario, List.of(1, 2), (_, _, _) -> false);
    if (isSkipping) {
      scenario.world.getObservers().add(new ViewSkipper(scenario.world));
    }
    assertOperatorStays(scenario, 1, () -> {});
  }

  /** Acts only on what members 1 and 2 send or receive in epoch 1, which has 6 participants. */
  private static final class ViewSkipper implements SimulationObserver {
    private final World world;
    private Suspicion.@Nullable Signed retained;
    private int requestedView;

    ViewSkipper(World world) {
      this.world = world;
    }

    @Override
    public void onSend(int sender, int recipient, PeerMessage message) {
      if (message instanceof PeerMessage.Beacon beacon
          && beacon.ledger() == 0
          && beacon.epoch() == 1
          && beacon.view() > requestedView
          && (sender == 1 || sender == 2)) {
        requestedView = beacon.view();
        sendMessage(sender, 3, new PeerMessage.RequestView(0, 1, requestedView + getStep(sender)));
      }
    }

    private static int getStep(int leader) {
      return leader == 1 ? 1 : 5;
    }

    @Override
    public void onReceive(int sender, int recipient, PeerMessage message) {
      if (recipient != 1 || message.ledger() != 0) {
        return;
      }
      if (sender == 3
          && message instanceof PeerMessage.Suspect suspect
          && suspect.suspicion().targetView() % 6 != 0) {
        retained = suspect.suspicion();
        if (retained.targetView() % 6 == 2) {
          publishView(retained);
        }
      } else if (sender == 0 && message instanceof PeerMessage.RequestView && retained != null) {
        publishView(retained);
      }
    }

    private void publishView(Suspicion.Signed honest) {
      int view = honest.targetView();
      PeerMessage change =
          new PeerMessage.ViewChange(
              0,
              new ViewCertificate(
                  1, view, List.of(signSuspicion(1, view), signSuspicion(2, view), honest)),
              null);
      List.of(0, 2, 3, 4, 5).forEach(peer -> sendMessage(1, peer, change));
    }

    private Suspicion.Signed signSuspicion(int member, int view) {
      return new Suspicion.Signed(
          member, view, world.getNode(member).getSigner().signRecord(new Suspicion(0, 1, view)));
    }

    private void sendMessage(int sender, int recipient, PeerMessage message) {
      world
          .getLoop()
          .scheduleTask(0, () -> world.getNetwork().sendForgedMessage(sender, recipient, message));
    }
  }
}
