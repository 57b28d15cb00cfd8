package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.update.Attestation;

class LateEvidenceTest {
  @Test
  void convictsAnEquivocatorWhoseStakeHasReturned() {
    TestNetwork network = new TestNetwork(12, 5, 1, 1);
    network.commitTransactions(network.createRequest(0, 0, EpochRequest.Kind.RESIGN));
    network.reassignLedger(0);
    network.createBlocks(Stakes.HOLD_BLOCKS);
    network.commitTransactions(network.createEquivocation(0, 1, 0, Attestation.Kind.PROPOSE));
    network.createBlocks(2);
    assertThat(network.getOperator(0).convicted()).isTrue();
    assertThat(network.sumStakeEvents(StakeEvent.Kind.RETURNED, 0)).isEqualTo(TestNetwork.STAKE);
    assertThat(network.sumStakeEvents(StakeEvent.Kind.FORFEITED, 0)).isZero();
  }

  @Test
  void forfeitsTheHeldStakeOfAnEquivocatorThatHasResigned() {
    TestNetwork network = new TestNetwork(12, 5, 1, 1);
    network.commitTransactions(network.createRequest(0, 0, EpochRequest.Kind.RESIGN));
    network.reassignLedger(0);
    network.createBlocks(Stakes.HOLD_BLOCKS - 5);
    network.commitTransactions(network.createEquivocation(0, 1, 0, Attestation.Kind.PROPOSE));
    network.createBlocks(10);
    assertThat(network.sumStakeEvents(StakeEvent.Kind.FORFEITED, 0)).isEqualTo(TestNetwork.STAKE);
  }
}
