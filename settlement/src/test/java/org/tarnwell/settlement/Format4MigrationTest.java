package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.settlement.Format1MigrationTest.Fixture;

/** Replays chains that commit 22cc4dc4 wrote, and compares the states with its snapshots. */
class Format4MigrationTest {
  /**
   * The transactions are those of its ChainPropertyTest. Each chain has an unforced declaration of
   * a majority, a base that the chain selected after a declaration, a lower base without
   * selections, and presences.
   */
  @ParameterizedTest
  @ValueSource(strings = {"10", "33"})
  void replaysDeclarationsUnderTheirRules(String name) throws IOException {
    assertReplayMatchesSnapshots(name);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        // The freeze awaits a non-reporter's removal for 3 blocks, although all reports name it.
        "uncertified-lock",
        // A seat without a candidate stays with the lowest id, whenever its absence began.
        "too-few-candidates",
        // A returned stake backs no seat that only a frozen ledger has drawn.
        "seat-in-frozen-ledger",
        // A redraw with too few candidates retains a member that its account backs.
        "account-backed-redraw"
      })
  void replaysSeatChangesUnderTheirRules(String name) throws IOException {
    assertReplayMatchesSnapshots(name);
  }

  private static void assertReplayMatchesSnapshots(String name) throws IOException {
    Fixture fixture = Format1MigrationTest.readFixture("/format4/chain-" + name + ".bin.gz");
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
