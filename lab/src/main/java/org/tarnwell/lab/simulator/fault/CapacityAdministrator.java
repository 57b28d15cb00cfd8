package org.tarnwell.lab.simulator.fault;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.CapacitySettings;
import org.tarnwell.protocol.chain.LedgerLoad;
import org.tarnwell.protocol.chain.Load;
import org.tarnwell.protocol.chain.OperatorClass;
import org.tarnwell.settlement.Chain;

/**
 * In some seeds, defines capacity classes so small that ledgers outgrow them during the run, and
 * then changes operators' classes. It never raises a load, which is left to the members' reports.
 */
public final class CapacityAdministrator implements SimulationObserver {
  /** One seed in this many has classes. */
  private static final int SEED_RATIO = Integer.getInteger("simulator.capacityRatio", 4);

  /** Later changes would keep a run from becoming quiescent. */
  private static final int LAST_CHANGE_HEIGHT = 20;

  private final World world;

  /** Separate from the world's, so that a seed without classes draws nothing for them. */
  private final SplittableRandom random;

  private final boolean hasClasses;
  private final int classCount;

  public CapacityAdministrator(World world) {
    this.world = world;
    random =
        new SplittableRandom(
            ByteBuffer.wrap(world.getVerifier().getNetworkId().getArray()).getLong());
    hasClasses = random.nextInt(SEED_RATIO) == 0;
    classCount = random.nextInt(2, 4);
  }

  @Override
  public void onBlock(Block block) {
    if (!hasClasses || block.height() > LAST_CHANGE_HEIGHT) {
      return;
    }
    Chain chain = world.getChain().getState();
    if (chain.getCapacityStatus().policy() == null) {
      submitSettings(chain, createInitialSettings());
    } else if (random.nextInt(8) == 0) {
      submitSettings(chain, createChange());
    }
  }

  private void submitSettings(Chain chain, CapacitySettings settings) {
    world.logEvent("capacity", settings.toString());
    if (chain.submitTransaction(chain.createCapacityChange(settings)) != null) {
      throw new IllegalStateException("the chain refused settings=" + settings);
    }
  }

  private CapacitySettings createInitialSettings() {
    List<Load> classes = new ArrayList<>();
    long entryCount = CapacityPolicy.LEDGERS_PER_NODE * random.nextLong(4, 24);
    for (int index = 0; index < classCount; index++) {
      classes.add(new Load(2L << index, entryCount << index));
    }
    List<OperatorClass> operators = new ArrayList<>();
    for (int id = 0; id < world.getTopology().operatorCount(); id++) {
      operators.add(
          createClass(
              id, random.nextInt(4) == 0 ? random.nextInt(classCount - 1) : classCount - 1));
    }
    return new CapacitySettings(
        new CapacityPolicy(classes, random.nextInt(2, 4), random.nextInt(1, 4)),
        operators,
        List.of());
  }

  private CapacitySettings createChange() {
    int id = random.nextInt(world.getTopology().operatorCount());
    return random.nextInt(4) == 0
        ? new CapacitySettings(null, List.of(), List.of(new LedgerLoad(id, Load.ZERO)))
        : new CapacitySettings(
            null, List.of(createClass(id, random.nextInt(classCount))), List.of());
  }

  private OperatorClass createClass(int operator, int capacityClass) {
    return new OperatorClass(world.getChain().getOperator(operator).key(), capacityClass);
  }
}
