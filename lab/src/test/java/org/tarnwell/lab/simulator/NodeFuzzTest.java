package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.lab.simulator.coalition.Forger;
import org.tarnwell.lab.simulator.coalition.RecordMutator;
import org.tarnwell.lab.simulator.fault.FaultInjector;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.replication.message.PeerMessage;

/**
 * One operator sends arbitrary and mutated peer messages, and a client arbitrary calls, while the
 * network goes through a failover, a disk loss and a resignation. No node may throw, every call
 * gets one answer, and all of the simulator's invariants hold. The system property
 * tarnwell.fuzzSeeds sets the number of seeds.
 */
final class NodeFuzzTest {
  private static final int INPUT_COUNT = 12_000;
  private static final int FUZZ_BLOCKS = 10;

  /** A member of ledger 0, the operator of its own ledger, and a stranger to most others. */
  private static final int HOSTILE_NODE = 2;

  private final Set<Class<?>> sentTypes = new HashSet<>();
  private final List<int[]> replyCounts = new ArrayList<>();

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("tarnwell.fuzzSeeds", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void survivesArbitraryInput(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Simulation simulation =
        new Simulation(Topology.createTopology(seed % 3 == 0 ? 3 : 5), random.split());
    World world = simulation.getWorld();
    Forger forger = new Forger(world, Set.of(HOSTILE_NODE));
    // Signed attestations soon convict the node, after which its messages are a stranger's.
    boolean signsAttestations = seed % 2 == 0;
    RecordMutator mutator =
        new RecordMutator(
            random,
            record ->
                signsAttestations
                    ? forger.renewSignature(HOSTILE_NODE, record)
                    : forger.renewWithoutEvidence(HOSTILE_NODE, record));
    simulation.getModel().markByzantine(HOSTILE_NODE, _ -> true);
    world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onSend(int sender, int recipient, PeerMessage message) {
                if (!(message instanceof PeerMessage.Status
                        || message instanceof PeerMessage.Attest
                        || message instanceof PeerMessage.Beacon)
                    || random.nextInt(8) == 0) {
                  mutator.addSample(message);
                }
              }
            });
    simulation.startSimulation();
    simulation.getTraffic().scheduleOperations(40, FUZZ_BLOCKS);
    EventLoop loop = world.getLoop();
    FaultInjector faults = simulation.getFaults();
    loop.scheduleAfterBlocks(random.nextDouble(1, 4), () -> faults.crashNode(0, 4));
    loop.scheduleAfterBlocks(random.nextDouble(1, 6), () -> faults.wipeDisk(6, 0.1));
    loop.scheduleAfterBlocks(random.nextDouble(1, 8), () -> faults.resignLedger(1));
    for (int index = 0; index < INPUT_COUNT; index++) {
      loop.scheduleAfterBlocks(
          random.nextDouble(FUZZ_BLOCKS), () -> sendInput(world, mutator, random));
    }
    simulation.runBlocks(FUZZ_BLOCKS + 2);

    assertThat(sentTypes)
        .contains(PeerMessage.class.getPermittedSubclasses())
        .contains(Call.class.getPermittedSubclasses());
    assertThat(replyCounts).isNotEmpty().allMatch(count -> count[0] == 1, "one reply per call");
    simulation.finishSimulation();
  }

  private void sendInput(World world, RecordMutator mutator, SplittableRandom random) {
    PeerMessage message;
    LedgerCall call;
    try {
      message = copyThroughWire(PeerMessage.class, mutator.createValue(PeerMessage.class));
      call = copyThroughWire(LedgerCall.class, mutator.createValue(LedgerCall.class));
    } catch (IllegalArgumentException | MalformedException refusedByDecoder) {
      return;
    }
    for (SimulatedNode node : world.getNodes()) {
      if (node.getId() != HOSTILE_NODE && random.nextInt(3) > 0) {
        sentTypes.add(message.getClass());
        node.postInput(events -> events.onPeerMessage(HOSTILE_NODE, message));
      }
    }
    // Calls go to nodes that never crash here, since a crash loses the replies.
    int[] replyCount = {0};
    sentTypes.add(call.call().getClass());
    replyCounts.add(replyCount);
    world
        .getNode(random.nextInt(3, 6))
        .postInput(events -> events.onCall(call, _ -> replyCount[0]++));
  }

  private static <T> T copyThroughWire(Class<T> type, T value) {
    return Encoding.decodeValue(type, Encoding.encodeValue(type, value));
  }
}
