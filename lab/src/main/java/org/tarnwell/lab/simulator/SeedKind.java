package org.tarnwell.lab.simulator;

import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** What a seed simulates. option selects it on the command line. */
public record SeedKind(
    LongFunction<Simulation> createSimulation,
    Consumer<Simulation> runSimulation,
    Set<CoveragePoint> coveragePoints,
    String option) {
  public static final SeedKind FAULTS =
      new SeedKind(
          Simulation::createSimulation,
          Simulation::runRandomFaults,
          EnumSet.range(CoveragePoint.WINDOW_CLOSED_AT_ONCE, CoveragePoint.EXPIRED_REQUEST),
          "");
  public static final SeedKind RUNBOOK =
      new SeedKind(
          RunbookRun::createSimulation,
          RunbookRun::runRecoveries,
          EnumSet.range(CoveragePoint.STORE_SALVAGED, CoveragePoint.STATE_REBUILT),
          " --runbook");
}
