package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.replication.Node;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

class NodeIdentityTest {
  @Test
  void identityNeedsBothTheNetworkAndTheKey() {
    Scenario scenario = new Scenario(3, 1);
    SimulatedNode node = scenario.world.getNode(0);
    Node.State stored =
        Objects.requireNonNull(
            new Rows(node.getDisk()).findRow(Node.State.class, Table.NODE_STATE.createKey(0)));
    PublicKey otherKey = scenario.world.getNode(1).getSigner().getPublicKey();
    List<Boolean> answers = new ArrayList<>();

    node.postInput(
        running -> {
          answers.add(running.getQueries().hasIdentity(stored.networkId(), stored.key()));
          answers.add(running.getQueries().hasIdentity(stored.networkId(), otherKey));
          answers.add(running.getQueries().hasIdentity(Hash.ZERO, stored.key()));
        });
    scenario.simulation.runBlocks(0.1);

    assertThat(answers).containsExactly(true, false, false);
  }
}
