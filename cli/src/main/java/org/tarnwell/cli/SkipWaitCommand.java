package org.tarnwell.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.tarnwell.cli.common.AdminClient;
import org.tarnwell.cli.common.BaseCommand;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.cli.common.UsageException;
import org.tarnwell.server.config.ChainConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code chain skip-wait}. */
@Command(
    name = "skip-wait",
    description =
        "Let a waiting chain sign without what its /ready names. If its journal was lost, a block that only the skipped nodes hold is lost too, which forks the chain.")
final class SkipWaitCommand extends BaseCommand {
  /** The result of the command. */
  record Skipped(List<Integer> operators, boolean clocks) {}

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The chain's configuration file.")
  private Path configFile;

  @Option(
      names = "--operators",
      split = ",",
      paramLabel = "ID",
      description = "The operators whose nodes are gone for good.")
  private List<Integer> operators = List.of();

  @Option(
      names = "--clocks",
      description = "Confirm this host's clock, although most nodes show another time.")
  private boolean includesClocks;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (operators.isEmpty() && !includesClocks) {
      throw new UsageException("give --operators or --clocks");
    }
    ChainConfig config =
        JsonFiles.readFile(ChainConfig.class, configFile, "the chain's configuration");
    AdminClient admin = AdminClient.findClient(configFile.resolveSibling(config.dataDirectory()));
    if (admin == null) {
      throw new CommandException("the chain is not running. Start it, and read its /ready first.");
    }
    admin.skipWait(operators, includesClocks);
    return printResult(
        new Skipped(operators, includesClocks),
        "Skipped operators=%s clocks=%b, for this start only. /ready shows what else the chain awaits."
            .formatted(operators, includesClocks));
  }
}
