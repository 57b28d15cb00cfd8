package org.tarnwell.lab.simulator.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.replication.message.PeerMessage;

/** Runs an action once, right after the first event that meets its condition. */
public final class Triggers implements SimulationObserver {
  private record MessageTrigger(SimulatedNetwork.MessageFilter filter, IntConsumer action) {}

  private record BlockTrigger(Predicate<Block> condition, Runnable action) {}

  private final EventLoop loop;
  private final List<MessageTrigger> messageTriggers = new ArrayList<>();
  private final List<BlockTrigger> blockTriggers = new ArrayList<>();

  public Triggers(EventLoop loop) {
    this.loop = loop;
  }

  /** action receives the sender of the message. */
  public void runAfterMessage(SimulatedNetwork.MessageFilter filter, IntConsumer action) {
    messageTriggers.add(new MessageTrigger(filter, action));
  }

  /** action runs before any node has handled the block. */
  public void runAfterBlock(Predicate<Block> condition, Runnable action) {
    blockTriggers.add(new BlockTrigger(condition, action));
  }

  @Override
  public void onSend(int sender, int recipient, PeerMessage message) {
    for (int index = messageTriggers.size() - 1; index >= 0; index--) {
      if (messageTriggers.get(index).filter().matchesMessage(sender, recipient, message)) {
        IntConsumer action = messageTriggers.remove(index).action();
        loop.scheduleTask(0, () -> action.accept(sender));
      }
    }
  }

  @Override
  public void onBlock(Block block) {
    for (int index = blockTriggers.size() - 1; index >= 0; index--) {
      if (blockTriggers.get(index).condition().test(block)) {
        loop.scheduleTask(0, blockTriggers.remove(index).action());
      }
    }
  }
}
