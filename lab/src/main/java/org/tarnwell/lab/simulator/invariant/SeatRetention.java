package org.tarnwell.lab.simulator.invariant;

import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;

/** An honest member that can reach the chain keeps its seat. */
public final class SeatRetention implements SimulationObserver {
  private final World world;
  private final FaultModel model;

  public SeatRetention(World world, FaultModel model) {
    this.world = world;
    this.model = model;
  }

  @Override
  public void onBlock(Block block) {
    for (EpochRecord epoch : block.epochs()) {
      if (epoch.epoch() > 1
          && epoch.registeredAt() == block.height()
          && !model.isCaptured(epoch.ledger())) {
        int previous = epoch.epoch() - 1;
        while (world.getChain().getEpoch(epoch.ledger(), previous).state()
            == EpochRecord.State.CANCELLED) {
          previous--;
        }
        for (int member : world.getChain().getEpoch(epoch.ledger(), previous).listMembers()) {
          if (previous > 0
              && !epoch.listParticipants().contains(member)
              && !model.wasImpaired(member)
              && world.getChain().findOperator(member).isEligible()) {
            throw new InvariantViolation(
                "HonestMembersKeepTheirSeats",
                "member=%d has no seat in epoch=%d of ledger=%d",
                member,
                epoch.epoch(),
                epoch.ledger());
          }
        }
      }
    }
  }
}
