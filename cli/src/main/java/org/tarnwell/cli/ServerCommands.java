package org.tarnwell.cli;

import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.backup.ChainBackupCommands;
import org.tarnwell.cli.common.BaseCommand;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.Subcommands;
import org.tarnwell.replication.Node;
import org.tarnwell.server.ChainServer;
import org.tarnwell.server.NodeServer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that run one server process in the foreground. */
final class ServerCommands {
  private ServerCommands() {}

  @Command(name = "node", description = "Run an operator's node in the foreground, until SIGTERM.")
  static final class NodeCommand extends BaseCommand {
    @Mixin private ConfigFile config;

    @Override
    public Integer call() throws Exception {
      NodeServer.runServer(config.getPath(), Node::new);
      return EXIT_SUCCESS;
    }
  }

  @Command(
      name = "chain",
      description = "Run the settlement chain in the foreground, until SIGTERM.")
  @Subcommands({
    ChainBackupCommands.BackupCommand.class,
    ChainBackupCommands.RestoreCommand.class,
    ChainBackupCommands.TrimJournalCommand.class,
    SkipWaitCommand.class,
    FreezeCommands.StatusCommand.class,
    FreezeCommands.DeclareLostCommand.class,
    FreezeCommands.DeclareBaseCommand.class,
    FreezeCommands.ApproveRepairCommand.class,
    WaiveRepairCommand.class,
    CapacityCommands.AdmitCommand.class,
    CapacityCommands.DefineClassesCommand.class,
    CapacityCommands.SetClassCommand.class,
    CapacityCommands.SetLoadCommand.class
  })
  static final class ChainCommand extends BaseCommand {
    @Mixin private ConfigFile config;

    @Override
    public Integer call() throws Exception {
      ChainServer.runServer(config.getPath());
      return EXIT_SUCCESS;
    }
  }

  /** The configuration file, as an option or as the only parameter. */
  static final class ConfigFile {
    @Option(names = "--config", paramLabel = "FILE", description = "The configuration file.")
    private @Nullable Path option;

    @Parameters(arity = "0..1", paramLabel = "FILE", description = "The same as --config.")
    private @Nullable Path parameter;

    Path getPath() {
      if ((option == null) == (parameter == null)) {
        throw new CommandException("give exactly one configuration file: --config FILE");
      }
      return Objects.requireNonNullElse(option, parameter);
    }
  }
}
