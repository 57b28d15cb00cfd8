package org.tarnwell.server;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.NodeQueries;
import org.tarnwell.replication.host.NodeQueries.ReadAccess;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.PeerMessage;

/** A state machine that records its inputs and answers calls as a test directs. */
final class StubNode implements NodeEvents, NodeQueries {
  static final byte[] STARTED_KEY = {1};
  static final Answer HEAD =
      new Answer.Head(new QuorumProof.Certificate(ServerFixture.HEADER, List.of()));

  private static final List<PublicKey> OPERATOR_KEYS =
      IntStream.range(0, 3)
          .mapToObj(ServerFixture::createOperatorSeed)
          .map(seed -> new Signer(Ed25519.SCHEME, ServerFixture.NETWORK, seed).getPublicKey())
          .toList();

  final NodeSettings settings;
  final Store store;
  final NodeHost host;
  final List<SignedBlock> blocks = new CopyOnWriteArrayList<>();
  final List<Object> clients = new CopyOnWriteArrayList<>();
  final List<LedgerCall> calls = new CopyOnWriteArrayList<>();
  volatile List<Update> genesis;
  volatile boolean hadState;
  volatile long forkHeight;
  volatile long peerForkHeight;
  volatile Health health = Health.SERVING;
  volatile int operator;
  volatile boolean isReadingChain;
  volatile boolean ignoresBlocks;
  volatile List<NodeStatus.ReplicaStatus> formerReplicas = List.of();
  volatile Consumer<Runnable> stopHandler = Runnable::run;
  volatile Runnable resignHandler = () -> {};
  volatile long oldestKeptHeight;
  volatile BiFunction<PublicKey, PublicKey, ReadAccess> readPolicy =
      (wallet, key) -> wallet.equals(key) ? ReadAccess.GRANTED : ReadAccess.DENIED;
  volatile PublicKey auditor;
  volatile Credential.Payment refusedPayment;
  volatile NodeStatus.Phase phase = NodeStatus.Phase.SERVING;
  volatile BiConsumer<LedgerCall, Consumer<Answer>> callHandler = (_, reply) -> reply.accept(HEAD);

  StubNode(NodeSettings settings, Store store, NodeHost host) {
    this.settings = settings;
    this.store = store;
    this.host = host;
  }

  @Override
  public void startNode(Iterable<Update> updates) {
    hadState = store.getValue(STARTED_KEY) != null;
    store.putValue(STARTED_KEY, new byte[100]);
    genesis = StreamSupport.stream(updates.spliterator(), false).toList();
  }

  @Override
  public long getChainHeight() {
    return blocks.size();
  }

  @Override
  public void onBlocks(BlockPage page) {
    if (!ignoresBlocks) {
      blocks.addAll(page.blocks());
    }
  }

  @Override
  public void onPeerMessage(int peer, PeerMessage message) {}

  @Override
  public void onPeerReset(int peer) {}

  @Override
  public void onCall(Object client, LedgerCall call, Consumer<Answer> reply) {
    clients.add(client);
    calls.add(call);
    callHandler.accept(call, reply);
  }

  @Override
  public boolean resignLedger(int ledger) {
    resignHandler.run();
    return ledger == 7;
  }

  @Override
  public void prepareStop(Runnable done) {
    stopHandler.accept(done);
  }

  @Override
  public NodeQueries getQueries() {
    return this;
  }

  @Override
  public ReadAccess getReadAccess(int ledger, PublicKey wallet, PublicKey key) {
    return readPolicy.apply(wallet, key);
  }

  @Override
  public boolean isGrantKeyRefused(int ledger, PublicKey wallet, long scope, PublicKey key) {
    return false;
  }

  /** The stub also stands in for operators 0 to 2. */
  @Override
  public boolean hasIdentity(Hash networkId, PublicKey nodeKey) {
    return networkId.equals(ServerFixture.NETWORK)
        && (nodeKey.equals(settings.signer().getPublicKey()) || OPERATOR_KEYS.contains(nodeKey));
  }

  @Override
  public boolean isAuditor(PublicKey key) {
    return key.equals(auditor);
  }

  @Override
  public long getHeldHeight() {
    return getChainHeight();
  }

  @Override
  public List<SignedBlock> listBlocks(long fromHeight) {
    return fromHeight < oldestKeptHeight
        ? List.of()
        : blocks.stream().skip(fromHeight - 1).limit(8).toList();
  }

  @Override
  public @Nullable HeldUpdate findHeldUpdate(int ledger) {
    return null;
  }

  @Override
  public long getPeerForkHeight() {
    return peerForkHeight;
  }

  @Override
  public long getForkHeight() {
    return forkHeight;
  }

  @Override
  public NodeStatus getStatus() {
    return new NodeStatus(
        operator,
        getChainHeight(),
        List.of(
            new NodeStatus.ReplicaStatus(
                7,
                1,
                NodeStatus.Role.OPERATOR,
                phase,
                5,
                4,
                0,
                2,
                new Totals(10, 0, 25, 0, 0, 0, 0),
                0,
                0,
                0,
                health,
                0,
                0,
                5,
                0,
                null,
                null)),
        formerReplicas,
        isReadingChain,
        List.of());
  }

  @Override
  public Credential.Payment findRefusedPayment(Header header, Result.Refusal refusal) {
    return refusedPayment;
  }
}
