package org.tarnwell.lab.fault;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.workload.Fault;
import org.tarnwell.lab.workload.FaultAction;
import org.tarnwell.lab.workload.Workload;

/**
 * The faults that one node applies to itself. A new state replaces the last, so a lost or repeated
 * command does no lasting harm.
 *
 * @param unreachablePeers the operators to which it must not send
 * @param isolated whether wallets cannot reach it
 * @param sendDelayUs added to everything that it sends: half the round trip, plus delay faults
 * @param walletDelayUs added to the calls that wallets send to it
 * @param chainDelayUs added to the blocks that the chain sends to it
 * @param cpuPercent the share of the time in which the node's thread may run
 * @param resignCount the resign faults so far; each increase starts a handover
 */
public record FaultState(
    int version,
    List<Integer> unreachablePeers,
    boolean isolated,
    boolean chainUnreachable,
    long sendDelayUs,
    long walletDelayUs,
    long chainDelayUs,
    int cpuPercent,
    List<Behavior> behaviors,
    int resignCount) {
  public static final int VERSION = 2;

  public FaultState {
    if (version != VERSION || sendDelayUs < 0 || walletDelayUs < 0 || chainDelayUs < 0) {
      throw new IllegalArgumentException(
          "version=" + version + " must be " + VERSION + ", and no delay negative");
    }
  }

  /**
   * Returns the state of an operator, or for {@link ResolvedFault#CHAIN} of the chain, at timeS.
   */
  public static FaultState computeState(
      Workload.NetworkSpec network, List<ResolvedFault> faults, int process, double timeS) {
    long oneWayUs = Math.round(network.roundTripMs() * 500);
    long sendDelayUs = oneWayUs;
    long chainDelayUs = oneWayUs;
    boolean isolated = false;
    boolean chainIsolated = false;
    int resignCount = 0;
    int cpuPercent = 100;
    Set<Integer> unreachablePeers = new TreeSet<>();
    Set<Behavior> behaviors = EnumSet.noneOf(Behavior.class);
    for (ResolvedFault resolved : faults) {
      Fault fault = resolved.fault();
      boolean targeted = resolved.targets().contains(process);
      boolean chainTargeted = resolved.targets().contains(ResolvedFault.CHAIN);
      if (fault.action() == FaultAction.RESIGN && targeted && fault.atS() <= timeS) {
        resignCount++;
      }
      if (!fault.isActiveAt(timeS)) {
        continue;
      }
      // A message is dropped at its sender.
      if (fault.action()
          == (targeted ? FaultAction.PARTITION_INBOUND : FaultAction.PARTITION_OUTBOUND)) {
        continue;
      }
      if (fault.action() == FaultAction.ISOLATE || fault.action().isPartition()) {
        boolean isolating = fault.action() == FaultAction.ISOLATE;
        isolated |= isolating && targeted;
        chainIsolated |= isolating && chainTargeted;
        IntStream.range(0, network.operators())
            .filter(
                peer -> resolved.targets().contains(peer) != targeted || (isolating && targeted))
            .filter(peer -> peer != process)
            .forEach(unreachablePeers::add);
      } else if (fault.action() == FaultAction.DELAY) {
        sendDelayUs += targeted ? Math.round(fault.delayMs() * 1000) : 0;
        chainDelayUs += chainTargeted ? Math.round(fault.delayMs() * 1000) : 0;
      } else if (targeted && fault.action() == FaultAction.THROTTLE_CPU) {
        cpuPercent = Math.min(cpuPercent, fault.cpuPercent());
      } else if (targeted && fault.action() == FaultAction.CRASH_AFTER_WIN) {
        behaviors.add(
            fault.afterClaim() ? Behavior.CRASH_AFTER_CLAIM : Behavior.CRASH_BEFORE_CLAIM);
      } else if (targeted && fault.action().isByzantine()) {
        behaviors.add(Behavior.valueOf(fault.action().name()));
      }
    }
    return new FaultState(
        VERSION,
        List.copyOf(unreachablePeers),
        isolated,
        isolated || chainIsolated,
        sendDelayUs,
        oneWayUs,
        chainDelayUs,
        cpuPercent,
        List.copyOf(behaviors),
        resignCount);
  }
}
