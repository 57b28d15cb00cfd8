package org.tarnwell.lab.load;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.lab.record.ChainState;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;

class OperatorKeysTest {
  @Test
  void skipsAnOperatorThatJoinedDuringTheRun() {
    PublicKey key = KeyFile.generateKey(null).getPublicKey();
    EpochRecord joined =
        new EpochRecord(
            1, 1, 1, key, List.of(), EpochRecord.State.ACTIVE, 1, 0, Hash.ZERO, null, null);
    Block block =
        new Block(
            1,
            Hash.ZERO,
            0,
            List.of(),
            List.of(),
            List.of(),
            List.of(joined),
            List.of(),
            List.of(),
            List.of(),
            0,
            List.of());
    OperatorKeys keys =
        new OperatorKeys(List.of(KeyFile.generateKey(null).createSigner(Hash.ZERO)));
    NetworkDescriptor network =
        new NetworkDescriptor(
            NetworkDescriptor.VERSION, Hash.ZERO, key, "http://127.0.0.1:1", 1000);

    try (NetworkClient client = new NetworkClient(network, ClientOptions.DEFAULTS)) {
      assertThatNoException()
          .isThrownBy(() -> keys.authorizeClient(client, ChainState.replayBlocks(List.of(block))));
    }
  }
}
