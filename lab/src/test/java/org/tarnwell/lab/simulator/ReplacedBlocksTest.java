package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/** What a starting chain learns from a node that has replaced its store. */
class ReplacedBlocksTest {
  private final Scenario scenario = new Scenario(3, 1);
  private final SimulatedNode node = scenario.world.getNode(scenario.listMembers().getFirst());
  private final SimulatedDisk replaced;
  private final List<SignedBlock> blocks;

  ReplacedBlocksTest() {
    scenario.simulation.runBlocks(3);
    blocks = node.getQueries().listBlocks(1);
    replaced = node.getDisk().createCopy();
    node.killNode();
  }

  private void startOnEmptyStore() {
    SimulatedDisk disk = new SimulatedDisk();
    disk.addQuarantinedStore(replaced);
    node.replaceDisk(disk, true);
    node.startNode();
  }

  @Test
  void nodeOffersTheBlocksOfItsReplacedStore() {
    startOnEmptyStore();

    assertThat(node.getQueries().getHeldHeight()).isEqualTo(blocks.getLast().block().height());
    assertThat(node.getQueries().listBlocks(1)).hasSizeGreaterThan(1).isEqualTo(blocks);
  }

  @Test
  void blockWithoutTheChainsSignatureIsNotOffered() {
    SignedBlock last = blocks.getLast();
    Signature otherSignature = blocks.getFirst().signature();
    new Rows(replaced)
        .putRow(
            SignedBlock.class,
            Table.BLOCK.createKey(0, last.block().height()),
            new SignedBlock(last.block(), otherSignature));
    startOnEmptyStore();

    assertThat(node.getQueries().getHeldHeight()).isLessThan(last.block().height());
    assertThat(node.getQueries().listBlocks(1)).isEqualTo(blocks.subList(0, blocks.size() - 1));
  }
}
