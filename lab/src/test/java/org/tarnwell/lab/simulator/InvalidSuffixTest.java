package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.message.LogSuffix;
import org.tarnwell.replication.message.PeerMessage;

/** One Byzantine member of five extends its suffix with an invalid update in one view change. */
class InvalidSuffixTest implements Interceptor {
  private static final int BYZANTINE_MEMBER = 5;

  private final Scenario scenario = new Scenario(5, 1);
  private final World world = scenario.world;
  private @Nullable Update invalidUpdate;

  @Test
  void invalidSuffixConvictsItsSignerOrFreezesNoMember() {
    scenario.simulation.getModel().markByzantine(BYZANTINE_MEMBER, ledger -> ledger == 0);
    world.getNode(BYZANTINE_MEMBER).setInterceptor(this);
    scenario.simulation.runBlocks(3);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.simulation.getModel().markImpaired(0);
    world.getNode(0).killNode();
    scenario.simulation.runBlocks(8);

    assertThat(invalidUpdate).isNotNull();
    assertThat(scenario.isConvicted(BYZANTINE_MEMBER) || !events.contains("freeze"))
        .as(
            "a conviction or no freeze, with outcomes=%s events=%s",
            scenario.listOutcomes(), events)
        .isTrue();
  }

  /** Signs a child of the head whose stateRoot is wrong. */
  private Update createInvalidUpdate(int epoch) {
    Ledger state = Objects.requireNonNull(world.getNode(BYZANTINE_MEMBER).copyLedger(0));
    Execution execution =
        state
            .beginUpdate(
                epoch,
                world.getChain().getHeight(),
                world.getEpochMillis(),
                Hash.ZERO,
                world.getChain())
            .finishUpdate(List.of(), 0);
    Header valid = execution.header();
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
        execution.body());
  }

  @Override
  public void sendOutbound(int sender, int recipient, PeerMessage message) {
    PeerMessage sent = message;
    if (message instanceof PeerMessage.ViewChange change
        && message.ledger() == 0
        && change.justification().view() == 1
        && change.suffix() != null) {
      LogSuffix suffix = change.suffix();
      if (invalidUpdate == null) {
        invalidUpdate = createInvalidUpdate(change.justification().epoch());
      }
      List<Hash> hashes = new ArrayList<>(suffix.hashes());
      hashes.add(invalidUpdate.header().computeId().hash());
      sent =
          new PeerMessage.ViewChange(
              0,
              change.justification(),
              new LogSuffix(suffix.certificate(), suffix.firstHeight(), hashes));
    } else if (message instanceof PeerMessage.Updates
        && message.ledger() == 0
        && invalidUpdate != null) {
      sent = new PeerMessage.Updates(0, List.of(invalidUpdate), null);
    }
    world.getNetwork().sendMessage(sender, recipient, sent);
  }

  @Override
  public @Nullable PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
    return message instanceof PeerMessage.Invalid ? null : message;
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
