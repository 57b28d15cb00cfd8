package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.settlement.Format1MigrationTest.Fixture;

/**
 * Opens chains that release 0.2 wrote, with its snapshots at every twentieth block. The scripted
 * chain has floods, renewals, a redemption, a freeze and two verdicts; the other has the random
 * transactions of ChainPropertyTest.
 */
class Format2MigrationTest {
  @ParameterizedTest
  @ValueSource(strings = {"scripted", "1"})
  void replaysBlocksUnderTheirRulesAndContinuesInFormatThree(String name) throws IOException {
    Fixture fixture = Format1MigrationTest.readFixture("/format2/chain-" + name + ".bin.gz");
    List<SignedBlock> blocks = fixture.blocks();
    for (int index = -1; index < fixture.snapshots().size(); index++) {
      TestNetwork network = Format1MigrationTest.createNetwork(fixture);
      network.chain =
          index < 0
              ? Chain.createChain(
                  network.genesis,
                  network.chainSigner,
                  new Verifier(network.scheme, network.networkId))
              : Format1MigrationTest.restoreChain(network, fixture.snapshots().get(index));
      blocks
          .subList((int) network.chain.getReader().getHeight(), blocks.size())
          .forEach(network.chain::replayBlock);

      // A replay compares the blocks, which list every record but the accounts.
      assertThat(listAccounts(network.chain.createSnapshot()))
          .isEqualTo(listAccounts(fixture.snapshots().getLast().getArray()));
      Block next = network.createBlock();
      assertThat(next.version()).isEqualTo(Block.VERSION);
      assertThat(next.parent()).isEqualTo(Hashing.hashRecord(blocks.getLast().block()));
    }
  }

  /** Fees follow from this state, so a chain that recovers from an older snapshot needs it too. */
  @ParameterizedTest
  @ValueSource(strings = {"scripted", "1"})
  void replayReachesTheStateOfEachLaterSnapshot(String name) throws IOException {
    Fixture fixture = Format1MigrationTest.readFixture("/format2/chain-" + name + ".bin.gz");
    TestNetwork network = Format1MigrationTest.createNetwork(fixture);
    Chain replayed =
        Chain.createChain(
            network.genesis, network.chainSigner, new Verifier(network.scheme, network.networkId));
    for (Bytes snapshot : fixture.snapshots()) {
      Chain restored = Format1MigrationTest.restoreChain(network, snapshot);
      fixture
          .blocks()
          .subList((int) replayed.getReader().getHeight(), (int) restored.getReader().getHeight())
          .forEach(replayed::replayBlock);
      assertThat(replayed.createSnapshot()).isEqualTo(restored.createSnapshot());
    }
  }

  private static List<AccountState> listAccounts(byte[] snapshot) {
    return Encoding.decodeValue(ChainState.Snapshot.class, snapshot).accounts();
  }
}
