package org.tarnwell.lab.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.ClusterAddresses;
import org.tarnwell.lab.fault.LabNodeMain;
import org.tarnwell.lab.load.OperatorLoads;
import org.tarnwell.lab.network.NetworkPlan;
import org.tarnwell.lab.network.Placement;
import org.tarnwell.lab.network.SharedFiles;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.lab.workload.WorkloadParser;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes the files that all machines of a distributed run share. */
@Command(
    name = "prepare",
    description = "Write the directory that is copied to every machine before a distributed run.")
public final class PrepareCommand implements Callable<Integer> {
  private static final int MIN_MIB_PER_CORE = 512;

  @Parameters(paramLabel = "FILE", description = "The workload.")
  private Path file;

  @Option(
      names = "--shared",
      paramLabel = "DIR",
      required = true,
      description = "The new directory.")
  private Path sharedDirectory;

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      description =
          "Host names, one per line: each operator's in order, then the chain's. With machines, the largest come first. Default: loopback, with free ports.")
  private @Nullable Path hostsFile;

  @Option(
      names = "--by-load",
      description =
          "The --hosts are in descending order of capacity, and get the operators in descending order of expected load.")
  private boolean byLoad;

  @Option(
      names = "--pinned-mib-per-core",
      paramLabel = "MIB",
      description =
          "Operators that share a host each get a host command that is pinned to cores of its own, and this much memory per core.")
  private @Nullable Integer pinnedMibPerCore;

  @Option(
      names = "--first-port",
      paramLabel = "PORT",
      defaultValue = "20000",
      description =
          "With --hosts, ports are assigned upward from this one (default: ${DEFAULT-VALUE}).")
  private int firstPort;

  @Option(
      names = "--jvm-flag",
      paramLabel = "FLAG",
      description = "An extra flag for the servers' JVMs. Repeatable.")
  private List<String> jvmFlags = new ArrayList<>();

  @Mixin private MachineOptions machines;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Workload workload = WorkloadParser.readFile(file);
    int operatorCount = workload.network().operators();
    if (byLoad && hostsFile == null) {
      throw new IllegalArgumentException("--by-load requires --hosts");
    }
    if (pinnedMibPerCore != null && (hostsFile == null || pinnedMibPerCore < MIN_MIB_PER_CORE)) {
      throw new IllegalArgumentException(
          "--pinned-mib-per-core=%d requires --hosts and a value of at least %d"
              .formatted(pinnedMibPerCore, MIN_MIB_PER_CORE));
    }
    NetworkPlan plan = machines.createPlan(workload);
    Placement placement = null;
    if (hostsFile != null) {
      List<String> hosts =
          Files.readAllLines(hostsFile).stream()
              .map(String::strip)
              .filter(line -> !line.isEmpty())
              .toList();
      if (hosts.size() != operatorCount + 1) {
        throw new IllegalArgumentException(
            hostsFile
                + " has "
                + hosts.size()
                + " hosts, expected operators="
                + operatorCount
                + " and then the chain");
      }
      placement =
          Placement.assignOperators(
              hosts,
              OperatorLoads.estimateCores(workload, plan.quorums()),
              plan.machineCores(),
              byLoad);
      if (pinnedMibPerCore != null) {
        placement = placement.separateQuorums(plan.quorums());
        System.err.println(
            placement.countColocatedQuorums(plan.quorums())
                + " ledgers have two participants on one host");
      }
    }
    ClusterAddresses addresses = placement == null ? null : placement.assignPorts(firstPort);
    if (addresses != null && pinnedMibPerCore != null) {
      addresses = addresses.pinNodes(pinnedMibPerCore);
    }
    SharedFiles.createFiles(
            workload, plan, sharedDirectory, addresses, LabNodeMain.createLaunchOptions(jvmFlags))
        .deleteGenesisUpdates();
    if (placement != null) {
      placement.writeTable(sharedDirectory);
    }
    output.printResult(
        Map.of("shared", sharedDirectory.toString()),
        "Copy " + sharedDirectory + " to every machine.\n");
    return 0;
  }
}
