package org.tarnwell.lab.simulator.runtime;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.tarnwell.cli.cluster.ClusterGenesis;
import org.tarnwell.cli.cluster.ClusterKeys;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.LedgerSpec;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.SignatureScheme;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.settlement.GenesisAccount;

/** The simulated processes and their shared clock, randomness and network. */
public final class World {
  public static final int ACCOUNT_COUNT = 12;
  private static final long START_EPOCH_MILLIS = 1_700_000_000_000L;
  private static final long ACCOUNT_BALANCE = 10_000_000;
  private static final long SPARE_NODE_BALANCE = 100 * ClusterSpec.DEFAULT_STAKE_AMOUNT;

  private final EventLoop loop = new EventLoop();
  private final List<SimulationObserver> observers =
      new java.util.concurrent.CopyOnWriteArrayList<>();
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final RowPool rowPool = new RowPool(0);
  private final SplittableRandom random;
  private final Topology topology;
  private final Hash networkId;
  private final Verifier verifier;
  private final ClusterGenesis genesis;
  private final SimulatedNetwork network;
  private final SimulatedChain chain;
  private int fundedLedgerCount;
  private boolean hasLatencyTail = true;
  private long skippedMillis;

  /** A spare node has the last id and a funded account, but is not an operator at genesis. */
  public World(Topology topology, SplittableRandom random, boolean hasSpareNode) {
    this(topology, random, listLedgerSpecs(topology), hasSpareNode);
  }

  /** ledgers replaces the quorums, wallets and liquidity of topology. */
  public World(
      Topology topology, SplittableRandom random, List<LedgerSpec> ledgers, boolean hasSpareNode) {
    fundedLedgerCount = topology.operatorCount();
    this.topology = topology;
    this.random = random;
    long keySeed = random.nextLong();
    networkId = ClusterKeys.createKeys(ClusterSpec.createSpec(4, 3).withSeed(keySeed)).networkId();
    verifier = new Verifier(FakeSignatureScheme.SCHEME, networkId);
    genesis =
        ClusterGenesis.createGenesis(
            createSpec(ledgers).withSeed(keySeed), FakeSignatureScheme.SCHEME);
    network = new SimulatedNetwork(this, topology.operatorCount() + (hasSpareNode ? 1 : 0));
    chain = new SimulatedChain(this);
    for (int id = 0; id < topology.operatorCount(); id++) {
      nodes.add(
          new SimulatedNode(
              this, id, genesis.keys().createOperatorSigner(FakeSignatureScheme.SCHEME, id)));
    }
    if (hasSpareNode) {
      nodes.add(new SimulatedNode(this, nodes.size(), createAccountSigner(ACCOUNT_COUNT)));
    }
  }

  public EventLoop getLoop() {
    return loop;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  public Topology getTopology() {
    return topology;
  }

  public ClusterGenesis getGenesis() {
    return genesis;
  }

  public RowPool getRowPool() {
    return rowPool;
  }

  public Verifier getVerifier() {
    return verifier;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public SimulatedChain getChain() {
    return chain;
  }

  public List<SimulatedNode> getNodes() {
    return nodes;
  }

  public SimulatedNode getNode(int id) {
    return nodes.get(id);
  }

  /** Returns the number of ledgers whose wallets are open. */
  public int getLedgerCount() {
    return fundedLedgerCount;
  }

  public void addFundedLedger() {
    fundedLedgerCount++;
  }

  /** Also counts the ledgers that the spare node or the coalition has opened and not funded. */
  public int getChainLedgerCount() {
    int count = fundedLedgerCount;
    while (chain.findLedger(count) != null) {
      count++;
    }
    return count;
  }

  /** Returns the mutable list of observers, which are called in order. */
  public List<SimulationObserver> getObservers() {
    return observers;
  }

  /** Returns the key of a genesis wallet; an index past the last one is a wallet never opened. */
  public Signer createWalletSigner(int ledger, int index) {
    return createSigner(ledger, index);
  }

  public Signer createAccountSigner(int index) {
    return createSigner(-1, index);
  }

  /** Returns the true time, from which each node's clock differs a little. */
  public long getEpochMillis() {
    return START_EPOCH_MILLIS + skippedMillis + loop.getTimeMicros() / 1000;
  }

  /** Advances every wall clock without simulating that time. */
  public void skipTime(Duration duration) {
    skippedMillis += duration.toMillis();
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Records an event of the simulator itself in the trace. */
  public void logEvent(String event, String detail) {
    observers.forEach(observer -> observer.onLog(-1, event, -1, detail));
  }

  /** Returns a latency around typicalMicros, with a tail of up to ten times that. */
  long drawLatencyMicros(long typicalMicros) {
    long latencyMicros = typicalMicros / 2 + random.nextLong(typicalMicros);
    return hasLatencyTail && random.nextInt(32) == 0
        ? latencyMicros * random.nextInt(2, 8)
        : latencyMicros;
  }

  /** Keeps every latency within half of its typical value, for runs that measure waits. */
  public void removeLatencyTail() {
    hasLatencyTail = false;
  }

  /** Turns off BoundedWork, whose limits assume a small network with little traffic. */
  public void removeWorkLimits() {
    loop.removeEventLimit();
    network.removeMessageLimit();
  }

  public static PublicKey deriveWalletKey(int ledger, int index) {
    return FakeSignatureScheme.SCHEME.deriveKeyPair(createSeed(ledger, index)).getPublicKey();
  }

  private Signer createSigner(int group, int index) {
    return new Signer(FakeSignatureScheme.SCHEME, networkId, createSeed(group, index));
  }

  private static byte[] createSeed(int group, int index) {
    return ByteBuffer.allocate(SignatureScheme.SEED_LENGTH).putInt(group).putInt(index).array();
  }

  private static List<LedgerSpec> listLedgerSpecs(Topology topology) {
    List<LedgerSpec> ledgers = new ArrayList<>();
    for (int ledger = 0; ledger < topology.operatorCount(); ledger++) {
      List<Entry.OpeningBalance> wallets = new ArrayList<>();
      for (int index = 0; index < Topology.WALLETS_PER_LEDGER; index++) {
        wallets.add(
            new Entry.OpeningBalance(deriveWalletKey(ledger, index), Topology.OPENING_BALANCE));
      }
      ledgers.add(
          new LedgerSpec(
              topology.listGenesisMembers(ledger),
              wallets,
              Topology.OPENING_BALANCE,
              topology.liquidity(),
              1 + ledger % 3,
              0));
    }
    return ledgers;
  }

  private ClusterSpec createSpec(List<LedgerSpec> ledgers) {
    return ClusterSpec.createSpec(ledgers)
        .withBlockIntervalMs(EventLoop.BLOCK_INTERVAL_MS)
        .withBlockCapacity(topology.blockCapacity())
        .withSilenceBlocks(topology.silenceBlocks())
        .withAccounts(
            IntStream.rangeClosed(0, ACCOUNT_COUNT)
                .mapToObj(
                    index ->
                        new GenesisAccount(
                            createAccountSigner(index).getPublicKey(),
                            index == ACCOUNT_COUNT ? SPARE_NODE_BALANCE : ACCOUNT_BALANCE))
                .toList());
  }
}
