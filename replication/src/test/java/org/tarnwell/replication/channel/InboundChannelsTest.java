package org.tarnwell.replication.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tarnwell.ledger.LedgerLimits;
import org.tarnwell.ledger.UpdateBuilder;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.replication.chain.ChainFixture;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.HashingStage;
import org.tarnwell.replication.log.LedgerHead;

/** The leader of ledger 0 chooses among held deliveries. */
final class InboundChannelsTest {
  /** One delivery with such a memo fits in an update, and two do not. */
  private static final int LARGE_MEMO_BYTES = LedgerLimits.MAX_ENTRY_BYTES / 2 + 1;

  private final ChainFixture fixture = new ChainFixture();
  private final NodeContext context =
      new NodeContext(
          fixture.createSettings(0),
          fixture.store,
          fixture.host,
          fixture.view,
          null,
          null,
          null,
          null,
          null,
          0,
          0,
          0,
          null,
          0);
  private final LedgerHead log =
      new LedgerHead(context, 0, new HashingStage(context.host(), () -> {}, () -> {}));
  private final Leadership leadership =
      (Leadership)
          Proxy.newProxyInstance(
              Leadership.class.getClassLoader(),
              new Class<?>[] {Leadership.class},
              (_, method, _) -> method.getName().equals("isLeading") ? true : null);
  private final InboundChannels channels = new InboundChannels(context, log, leadership);
  private final Map<Integer, Result.ChannelHead> headsBySource = new HashMap<>();

  @BeforeEach
  void loadLedger() {
    assertThat(log.beginLoad(1, (_, _) -> {}).getAsBoolean()).isTrue();
  }

  @Test
  void deliveryThatDoesNotFitBlocksNoOtherAndComesFirstInTheNextUpdate() {
    deliverCredit(1, LARGE_MEMO_BYTES);
    deliverCredit(2, LARGE_MEMO_BYTES);
    deliverCredit(3, 0);
    assertThat(proposeUpdate()).containsExactly(1, 3);

    deliverCredit(1, LARGE_MEMO_BYTES);
    assertThat(proposeUpdate()).containsExactly(2);
    assertThat(proposeUpdate()).containsExactly(1);
    assertThat(channels.hasDeliveries(fixture.view.getHeight())).isFalse();
  }

  /** Delivers the next message of source: a credit to a wallet that is not open. */
  private void deliverCredit(int source, int memoBytes) {
    Result.ChannelHead previous =
        headsBySource.getOrDefault(source, new Result.ChannelHead(0, 0, Hash.ZERO));
    PublicKey key = PublicKey.wrapArray(new byte[PublicKey.LENGTH]);
    ChannelMessage message =
        new ChannelMessage(
            previous.sequence() + 1,
            0,
            new ChannelMessage.Credit(key, key, new UUID(0, 0), 1, "x".repeat(memoBytes)));
    Result.ChannelHead head =
        new Result.ChannelHead(
            0,
            message.sequence(),
            Hashing.combineHashes(previous.head(), Hashing.hashRecord(message)));
    headsBySource.put(source, head);
    Header header =
        new Header(
            source,
            1,
            message.sequence(),
            Hash.ZERO,
            1,
            Hash.ZERO,
            head.computeHash(),
            Hash.ZERO,
            Hash.ZERO,
            new Totals(0, 0, 0, 0, 0, 0, 0),
            0);
    HeaderProof proof = new HeaderProof(List.of(), new QuorumProof.Certificate(header, List.of()));
    channels.onDelivery(
        source,
        new Entry.Delivery(
            List.of(message), new ResultProof(head, new MerklePath(0, List.of()), proof)));
  }

  /** Returns the sources of the update's deliveries. */
  private List<Integer> proposeUpdate() {
    long chainHeight = fixture.view.getHeight();
    UpdateBuilder builder =
        log.findLedger()
            .beginUpdate(1, chainHeight, 1, Hashing.hashBytes(new byte[1]), fixture.view);
    channels.addDeliveries(builder, chainHeight);
    return builder.finishUpdate(List.of(), 0).body().entries().stream()
        .map(entry -> ((Entry.Delivery) entry).getSource())
        .toList();
  }
}
