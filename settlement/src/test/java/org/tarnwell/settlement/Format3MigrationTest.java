package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.settlement.Format1MigrationTest.Fixture;

/**
 * Opens chains that commit 0d0bfe35 wrote under the random transactions of its ChainPropertyTest,
 * with its snapshots at every twentieth block. Timeouts close many of their windows.
 */
class Format3MigrationTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 8})
  void replaysBlocksUnderTheirRulesAndAssignsWitnessesToAllOpenEpochs(int seed) throws IOException {
    Fixture fixture = Format1MigrationTest.readFixture("/format3/chain-" + seed + ".bin.gz");
    TestNetwork network = Format1MigrationTest.createNetwork(fixture);
    network.chain =
        Chain.createChain(
            network.genesis, network.chainSigner, new Verifier(network.scheme, network.networkId));
    for (Bytes snapshot : fixture.snapshots()) {
      Chain restored = Format1MigrationTest.restoreChain(network, snapshot);
      fixture
          .blocks()
          .subList(
              (int) network.chain.getReader().getHeight(), (int) restored.getReader().getHeight())
          .forEach(network.chain::replayBlock);
      assertThat(network.chain.createSnapshot()).isEqualTo(restored.createSnapshot());
    }

    Block upgrade = network.createBlock();

    List<EpochRecord> openEpochs =
        IntStream.range(0, network.chain.getSummary().ledgerCount())
            .mapToObj(network.chain::findRoute)
            .flatMap(route -> route.epochs().stream())
            .filter(epoch -> epoch.state() != EpochRecord.State.FORMING)
            .toList();
    assertThat(openEpochs).anyMatch(epoch -> epoch.state() == EpochRecord.State.REGISTERED);
    assertThat(upgrade.witnessSets())
        .allMatch(witnessSet -> witnessSet.assignedAt() == upgrade.height())
        .map(witnessSet -> List.of(witnessSet.ledger(), witnessSet.epoch()))
        .isEqualTo(
            openEpochs.stream().map(epoch -> List.of(epoch.ledger(), epoch.epoch())).toList());
  }

  /** Before format 4, only the co-signing majority had to hold the lock of a commit. */
  @Test
  void declarationNeedsForceUnlessAMajorityOfAnOlderEpochRemains() throws IOException {
    Fixture fixture = Format1MigrationTest.readFixture("/format3/chain-4.bin.gz");
    TestNetwork network = Format1MigrationTest.createNetwork(fixture);
    network.chain = Format1MigrationTest.restoreChain(network, fixture.snapshots().getFirst());
    network.createBlock();
    EpochRecord epoch = Objects.requireNonNull(network.chain.findRoute(0)).epochs().getFirst();
    assertThat(epoch.listMembers()).containsExactly(1, 2, 3, 4, 5);
    assertThat(epoch.state()).isEqualTo(EpochRecord.State.ACTIVE);
    String prefix = "ledger=0 epoch=" + epoch.epoch() + " ";

    // Members 2 and 5 are convicted, which would raise the required count if they remained.
    assertThat(listRisks(network, List.of(2, 5))).noneMatch(risk -> risk.startsWith(prefix));
    assertThat(listRisks(network, List.of(1, 2, 5)))
        .contains(prefix + "keeps only members=[3, 4], and needs 3 to hold every commit");
  }

  private static List<String> listRisks(TestNetwork network, List<Integer> operators) {
    return network.chain.listLossRisks(
        network.createDeclaration(operators, false, false).declaration());
  }
}
