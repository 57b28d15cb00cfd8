package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.settlement.Format1MigrationTest.Fixture;

/**
 * Opens chains that commit 22cc4dc4 wrote under the random transactions of its ChainPropertyTest,
 * with its snapshots at every twentieth block. Each has an unforced declaration of a majority, a
 * base that the chain selected after a declaration, a lower base without selections, and presences.
 */
class Format4MigrationTest {
  @ParameterizedTest
  @ValueSource(ints = {10, 33})
  void replaysDeclarationsUnderTheirRules(int seed) throws IOException {
    Fixture fixture = Format1MigrationTest.readFixture("/format4/chain-" + seed + ".bin.gz");
    TestNetwork network = Format1MigrationTest.createNetwork(fixture);
    Chain chain =
        Chain.createChain(
            network.genesis, network.chainSigner, new Verifier(network.scheme, network.networkId));
    for (Bytes snapshot : fixture.snapshots()) {
      Chain restored = Format1MigrationTest.restoreChain(network, snapshot);
      fixture
          .blocks()
          .subList((int) chain.getReader().getHeight(), (int) restored.getReader().getHeight())
          .forEach(chain::replayBlock);

      assertThat(chain.createSnapshot()).isEqualTo(restored.createSnapshot());
    }
  }
}
