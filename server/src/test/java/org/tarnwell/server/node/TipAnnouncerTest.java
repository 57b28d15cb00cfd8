package org.tarnwell.server.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.replication.chain.ForkEvidence;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.replication.host.NodeQueries;
import org.tarnwell.replication.message.PeerMessage;

class TipAnnouncerTest {
  /** 1,000 deposits exceed 48 KiB. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void blockOfAnySizePrecedesTheFirstUpdate(int depositCount) {
    List<SignedBlock> blocks = List.of(createBlock(depositCount));
    NodeQueries queries = createStub(NodeQueries.class, Map.of("listBlocks", blocks));
    NodeEvents node =
        createStub(NodeEvents.class, Map.of("getChainHeight", 1L, "getQueries", queries));
    List<PeerMessage> sent = new ArrayList<>();
    TipAnnouncer announcer = new TipAnnouncer(node, (_, message) -> sent.add(message), 1000);

    announcer.announceTip(1, new PeerMessage.Updates(0, List.of(), null), 0);
    announcer.announceTip(1, new PeerMessage.Updates(0, List.of(), null), 1);

    assertThat(sent).containsExactly(new PeerMessage.Blocks(ForkEvidence.COMPARE_ONLY, blocks));
  }

  private static SignedBlock createBlock(int depositCount) {
    Signer signer = new Signer(Ed25519.SCHEME, Hash.ZERO, new byte[32]);
    VaultEvent deposit =
        new VaultEvent(
            0, VaultEvent.Kind.DEPOSIT, 40, signer.getPublicKey(), signer.getPublicKey());
    Block block =
        new Block(
            1,
            Hash.ZERO,
            0,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            Collections.nCopies(depositCount, deposit),
            List.of(),
            0,
            List.of());
    return new SignedBlock(block, signer.signRecord(block));
  }

  private static <T> T createStub(Class<T> type, Map<String, Object> resultsByMethod) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> requireNonNull(resultsByMethod.get(method.getName()))));
  }
}
