package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;

/** A Byzantine member answers a lagging member's fetch with invalid updates of an ended epoch. */
class EndedEpochReloadTest implements Interceptor {
  private static final int LAGGING_MEMBER = 3;
  private static final int BYZANTINE_MEMBER = 5;

  private final Scenario scenario = new Scenario(5, 1);
  private final World world = scenario.world;
  private int responseCount;

  @Test
  void unprovenUpdatesOfAnEndedEpochCostNoReload() {
    scenario.simulation.getModel().markByzantine(BYZANTINE_MEMBER, ledger -> ledger == 0);
    world.getNode(BYZANTINE_MEMBER).setInterceptor(this);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.dropMessages(
        (sender, recipient, message) ->
            recipient == LAGGING_MEMBER
                && sender != BYZANTINE_MEMBER
                && (message instanceof PeerMessage.Propose
                    || message instanceof PeerMessage.Updates));
    scenario.simulation.runBlocks(1);
    scenario.freezeLedger(0);
    scenario.awaitOutcome();
    scenario.simulation.runUntil("a response with invalid updates", 5, () -> responseCount > 0);
    scenario.simulation.runBlocks(0.05);

    assertThat(Collections.frequency(events, "invalid_update"))
        .as("reloads after responseCount=%d", responseCount)
        .isZero();
  }

  private Update corruptStateRoot(Update update) {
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
            valid.handoverEpoch(),
            valid.timeMillis());
    return new Update(
        header,
        world
            .getNode(BYZANTINE_MEMBER)
            .getSigner()
            .signRecord(new Attestation(Attestation.Kind.PROPOSE, header.computeId())),
        update.body());
  }

  @Override
  public void sendOutbound(int sender, int recipient, PeerMessage message) {
    if (!(message instanceof PeerMessage.Updates response)
        || message.ledger() != 0
        || recipient != LAGGING_MEMBER) {
      world.getNetwork().sendMessage(sender, recipient, message);
    } else if (scenario.getReplica(LAGGING_MEMBER).epoch() > 1 && !response.updates().isEmpty()) {
      responseCount++;
      List<Update> updates =
          Collections.nCopies(LedgerHead.WINDOW, corruptStateRoot(response.updates().getFirst()));
      world.getNetwork().sendMessage(sender, recipient, new PeerMessage.Updates(0, updates, null));
    }
  }

  @Override
  public @Nullable PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
    return message;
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
