package org.tarnwell.lab;

import org.tarnwell.cli.common.Errors;
import org.tarnwell.lab.command.AgeCommand;
import org.tarnwell.lab.command.BackfillCommand;
import org.tarnwell.lab.command.HostCommand;
import org.tarnwell.lab.command.LoadCommand;
import org.tarnwell.lab.command.MergeCommand;
import org.tarnwell.lab.command.PrepareCommand;
import org.tarnwell.lab.command.RunCommand;
import org.tarnwell.lab.simulator.SimulateCommand;
import org.tarnwell.lab.simulator.offline.OfflineCommand;
import org.tarnwell.lab.simulator.scale.ScaleCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code tarnwell-lab} command. */
@Command(
    name = "tarnwell-lab",
    description = "Runs workloads on real networks and checks the promises.",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    usageHelpAutoWidth = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      RunCommand.class,
      PrepareCommand.class,
      HostCommand.class,
      LoadCommand.class,
      MergeCommand.class,
      AgeCommand.class,
      BackfillCommand.class,
      SimulateCommand.class,
      OfflineCommand.class,
      ScaleCommand.class
    })
public final class Main {
  /** Exit code 1 means that a promise was violated. */
  private static final int EXIT_ERROR = 2;

  private Main() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  public static CommandLine createCommandLine() {
    return new CommandLine(new Main())
        .setExecutionExceptionHandler(
            (exception, commandLine, _) -> {
              commandLine.getErr().println("tarnwell-lab: " + Errors.describeError(exception));
              if (System.getenv("TARNWELL_DEBUG") != null) {
                exception.printStackTrace(commandLine.getErr());
              }
              return EXIT_ERROR;
            });
  }
}
