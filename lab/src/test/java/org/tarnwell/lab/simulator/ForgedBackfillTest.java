package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.StoredUpdate;
import org.tarnwell.replication.storage.HistoryIndex;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.ResultStore;
import org.tarnwell.replication.storage.Table;

/** Every holder sends altered copies of each page of history before the page itself. */
class ForgedBackfillTest implements Interceptor {
  private static final int FORGERIES_PER_PAGE = 8;
  private static final int CRASH_COUNT = 2;
  private static final int MAX_STEPS = 50_000;

  private final Scenario scenario = new Scenario(Topology.createTopology(8, 5), 1);
  private final World world = scenario.world;
  private final Random random = new Random();
  private int pageCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void wipedMemberStoresOnlyTheCommittedRowsAcrossCrashes(long seed) {
    random.setSeed(seed);
    world.removeWorkLimits();
    world.getNodes().forEach(node -> node.setInterceptor(this));
    for (int burst = 0; burst < 150; burst++) {
      // Some updates have several blocks of results.
      for (int index = 0; index < (burst % 30 == 0 ? 60 : 1); index++) {
        scenario.wallets.sendPayment(
            scenario.wallets.getAddress(0, index % 3), scenario.wallets.getAddress(0, 3), 1);
      }
      scenario.simulation.runBlocks(0.004);
    }
    long height = scenario.getCommittedHead().height();
    int member = scenario.listMembers().getFirst();
    List<Store.Row> expectedRows = listRows(member, height);

    assertThat(scenario.faults.wipeDisk(member, 0.1)).isTrue();
    for (int crash = 0; crash < CRASH_COUNT; crash++) {
      int minPageCount = pageCount + 2;
      // The steps of runUntil are longer than the backfill.
      for (int step = 0; step < MAX_STEPS && pageCount < minPageCount; step++) {
        scenario.simulation.runBlocks(0.0002);
      }
      assertThat(pageCount).isGreaterThanOrEqualTo(minPageCount);
      assertThat(hasHistory(member)).as("precondition: the backfill is incomplete").isFalse();
      scenario.faults.crashNode(member, 0.1);
    }
    scenario.simulation.runUntil("the backfill", 10, () -> hasHistory(member));

    assertThat(listRows(member, height)).isEqualTo(expectedRows);
    LedgerLog log = new LedgerLog(world.getNode(member).getDisk().createCopy(), 0);
    assertThat(
            LongStream.rangeClosed(1, height)
                .mapToObj(log.getResults()::listResults)
                .flatMap(List::stream)
                .map(HistoryIndex.RequestKey::findForResult)
                .filter(Objects::nonNull))
        .hasSizeGreaterThan(150)
        .allMatch(request -> log.getIndex().findRequest(request) != null);
    assertThat(log.listCertificates(1, height, Integer.MAX_VALUE))
        .isNotEmpty()
        .allMatch(
            certificate ->
                QuorumChecks.isValid(certificate, scenario.getEpoch(), world.getVerifier()));
    scenario.finishScenario();
  }

  private boolean hasHistory(int node) {
    NodeStatus status = world.getNode(node).findStatus();
    return status != null
        && status.replicas().stream()
            .anyMatch(
                replica ->
                    replica.ledger() == 0
                        && replica.phase() == NodeStatus.Phase.SERVING
                        && replica.backfillHeight() == 0);
  }

  private List<Store.Row> listRows(int node, long throughHeight) {
    return Stream.of(Table.HEADER, Table.BODY, Table.RESULT_BLOCK)
        .map(
            table ->
                world
                    .getNode(node)
                    .getDisk()
                    .listRows(table.createKey(0, 1), table.createKey(0, throughHeight + 1)))
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public void sendOutbound(int sender, int recipient, PeerMessage message) {
    if (message instanceof PeerMessage.History page
        && page.ledger() == 0
        && !page.updates().isEmpty()) {
      pageCount++;
      for (int count = 0; count < FORGERIES_PER_PAGE; count++) {
        world.getNetwork().sendMessage(sender, recipient, forgePage(page));
      }
    }
    world.getNetwork().sendMessage(sender, recipient, message);
  }

  private PeerMessage.History forgePage(PeerMessage.History page) {
    List<StoredUpdate> updates = new ArrayList<>(page.updates());
    int index = random.nextBoolean() ? findLargestUpdate(updates) : random.nextInt(updates.size());
    if (random.nextInt(5) == 0) {
      updates = alterList(updates);
    } else {
      updates.set(index, forgeUpdate(updates.get(index)));
    }
    List<Certificate> certificates =
        page.certificates().stream()
            .map(
                certificate ->
                    random.nextBoolean()
                        ? certificate
                        : new Certificate(
                            certificate.header(), alterList(certificate.signatures())))
            .toList();
    return new PeerMessage.History(
        0, page.throughHeight(), page.firstBlock(), updates, certificates);
  }

  private static int findLargestUpdate(List<StoredUpdate> updates) {
    List<Long> sizes = updates.stream().map(StoredUpdate::countBytes).toList();
    return sizes.indexOf(Collections.max(sizes));
  }

  private StoredUpdate forgeUpdate(StoredUpdate update) {
    List<Bytes> blocks = new ArrayList<>(update.blocks());
    return switch (random.nextInt(blocks.isEmpty() ? 2 : 6)) {
      case 0 -> new StoredUpdate(alterBytes(update.header()), update.body(), blocks);
      case 1 -> new StoredUpdate(update.header(), alterBytes(update.body()), blocks);
      case 2, 3 -> new StoredUpdate(update.header(), update.body(), alterList(blocks));
      default -> {
        int index = random.nextInt(blocks.size());
        blocks.set(index, forgeBlock(blocks.get(index)));
        yield new StoredUpdate(update.header(), update.body(), blocks);
      }
    };
  }

  private Bytes forgeBlock(Bytes encoded) {
    ResultStore.Block block = Encoding.decodeValue(ResultStore.Block.class, encoded.getArray());
    List<Hash> siblings = new ArrayList<>(block.upperSiblings());
    List<Result> results = block.results();
    switch (random.nextInt(3)) {
      case 0 -> siblings.add(random.nextInt(siblings.size() + 1), Hash.ZERO);
      case 1 -> results = alterList(results);
      default -> {
        return alterBytes(encoded);
      }
    }
    return Bytes.wrapArray(
        Encoding.encodeValue(ResultStore.Block.class, new ResultStore.Block(siblings, results)));
  }

  /** Removes, repeats or swaps elements, or cuts off the end. */
  private <T> List<T> alterList(List<T> original) {
    List<T> altered = new ArrayList<>(original);
    int index = random.nextInt(altered.size());
    switch (altered.size() == 1 ? 0 : random.nextInt(4)) {
      case 0 -> altered.add(index, altered.get(index));
      case 1 -> altered.remove(index);
      case 2 -> Collections.swap(altered, index, random.nextInt(altered.size()));
      default -> altered.subList(Math.max(1, index), altered.size()).clear();
    }
    return altered;
  }

  /** Appends a zero, drops the last byte, or flips a bit. */
  private Bytes alterBytes(Bytes original) {
    int length = original.getLength();
    byte[] bytes = Arrays.copyOf(original.getArray(), Math.max(1, length + random.nextInt(-1, 2)));
    if (bytes.length == length) {
      bytes[random.nextInt(length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }
    return Bytes.wrapArray(bytes);
  }

  @Override
  public @Nullable PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
    return message;
  }

  @Override
  public void submitTransaction(int sender, Transaction transaction) {
    world.getChain().submitFromNode(sender, transaction);
  }

  @Override
  public void onCall(int node, LedgerCall call) {
    // The production code serves every call.
  }
}
