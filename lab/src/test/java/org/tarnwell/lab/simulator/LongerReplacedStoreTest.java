package org.tarnwell.lab.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.chain.ChainView;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/** A second simulation with the same seed supplies a replaced store above the chain's tip. */
class LongerReplacedStoreTest {
  private final Scenario live = new Scenario(3, 1);
  private final Scenario longer = new Scenario(3, 1);
  private final List<String> events = live.recordEvents(ledger -> ledger == 0);

  private NodeStatus restartWithLongerStore() {
    return restartWithStore(() -> longer.world.getNode(0).getDisk().createCopy());
  }

  /**
   * Takes only the blocks from the second simulation. Its ledgers have certified other updates at
   * the live ones' heights, which no fork of the chain causes.
   */
  private SimulatedDisk createDiscardedStore() {
    SimulatedDisk store = live.world.getNode(0).getDisk().createCopy();
    longer
        .world
        .getNode(0)
        .getDisk()
        .scanRange(Table.BLOCK.createKey(0), Table.BLOCK.createKey(2), Integer.MAX_VALUE)
        .forEach(row -> store.putValue(row.key().getArray(), row.value().getArray()));
    return store;
  }

  private NodeStatus restartWithStore(Supplier<SimulatedDisk> createStore) {
    longer.simulation.runBlocks(30);
    longer.payLocally();
    live.simulation.runBlocks(8);
    SimulatedNode node = live.world.getNode(0);
    live.simulation.getModel().markImpaired(0);
    node.killNode();
    SimulatedDisk replacement = node.getDisk().createCopy();
    replacement.addQuarantinedStore(createStore.get());
    node.replaceDisk(replacement, true);
    node.startNode();
    return waitForStatus(node);
  }

  private NodeStatus waitForStatus(SimulatedNode node) {
    live.simulation.runBlocks(1.1);
    return requireNonNull(node.findStatus());
  }

  @Test
  void longerDiscardedBranchDoesNotDelayTheNode() {
    longer.freezeLedger(1);

    NodeStatus status = restartWithStore(this::createDiscardedStore);

    assertThat(status.isReadingChain()).isFalse();
  }

  @Test
  void longerDiscardedBranchCostsNoLedgerSeatOrStake() {
    longer.freezeLedger(1);
    longer.simulation.runBlocks(80);
    List<StakeEvent> seizures = live.recordStakeEvents(StakeEvent.Kind.SEIZED);
    int seatCount = getSeatCount();

    restartWithStore(this::createDiscardedStore);
    live.simulation.runBlocks(90);

    assertThat(seizures).isEmpty();
    assertThat(live.getEpoch().operator()).isZero();
    assertThat(getSeatCount()).isEqualTo(seatCount);
    assertThat(events).doesNotContain("discarded_branch");
    live.finishScenario();
  }

  /** The discarded block of height 7 holds a deposit, whose rows damage may hide. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "tip", "deposit"})
  void damageDoesNotHideADiscardedDeposit(String damagedRow) {
    longer.freezeLedger(1);

    restartWithStore(
        () -> {
          SimulatedDisk store = createDiscardedStore();
          PublicKey wallet = live.world.createWalletSigner(0, 0).getPublicKey();
          VaultEvent deposit = new VaultEvent(0, VaultEvent.Kind.DEPOSIT, 40, wallet, wallet);
          byte[] eventsKey = Table.VAULT_EVENTS.createKey(0, 7);
          new Rows(store)
              .putRow(
                  ChainView.VaultEvents.class,
                  eventsKey,
                  new ChainView.VaultEvents(List.of(deposit)));
          List<byte[]> damagedKeys =
              switch (damagedRow) {
                case "tip" -> List.of(Table.BLOCK.createKey(1));
                case "deposit" -> List.of(eventsKey, Table.BLOCK.createKey(0, 7));
                default -> List.of();
              };
          for (byte[] key : damagedKeys) {
            store.deleteKey(key);
            store.getDamagedKeys().add(Bytes.wrapArray(key));
          }
          return store;
        });
    live.simulation.runBlocks(23);

    assertThat(events).contains("discarded_branch");
  }

  /** As above, but damage hides the tip, the deposit's row and every block. */
  @Test
  void damageOfEveryDiscardedBlockDoesNotHideADeposit() {
    longer.freezeLedger(1);

    restartWithStore(
        () -> {
          SimulatedDisk store = createDiscardedStore();
          store
              .scanRange(Table.BLOCK.createKey(0), Table.BLOCK.createKey(2), Integer.MAX_VALUE)
              .forEach(
                  row -> {
                    store.deleteKey(row.key().getArray());
                    store.getDamagedKeys().add(row.key());
                  });
          store.getDamagedKeys().add(Bytes.wrapArray(Table.VAULT_EVENTS.createKey(0, 7)));
          return store;
        });
    live.simulation.runBlocks(23);

    expectFailure(
        "damage-hides-discarded-deposit",
        () -> assertThat(events).containsAnyOf("discarded_branch", "branch_undecided"));
  }

  private int getSeatCount() {
    return requireNonNull(live.world.getChain().getReader().findOperator(0)).seatCount();
  }

  @Test
  void longerStoreOfTheSameBranchIsNotTruncated() {
    assertThat(restartWithLongerStore().isReadingChain()).isTrue();
    assertThat(events).doesNotContain("discarded_branch");
  }
}
