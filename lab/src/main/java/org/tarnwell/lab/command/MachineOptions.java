package org.tarnwell.lab.command;

import java.util.Map;
import java.util.TreeMap;
import org.tarnwell.lab.load.PeakLoads;
import org.tarnwell.lab.network.NetworkPlan;
import org.tarnwell.lab.workload.Workload;
import picocli.CommandLine.Option;

/** The option of the commands that create a network. */
final class MachineOptions {
  @Option(
      names = "--machines",
      split = ",",
      paramLabel = "CORES=COUNT",
      description = "The operators' machines, in place of the workload's capacity.machines.")
  private Map<Integer, Integer> countsByCores = new TreeMap<>();

  NetworkPlan createPlan(Workload workload) {
    return NetworkPlan.createPlan(
        countsByCores.isEmpty() ? workload : workload.overrideMachines(countsByCores),
        () -> PeakLoads.estimateLoads(workload));
  }
}
