package org.tarnwell.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.AccountOption;
import org.tarnwell.cli.common.AmountOption;
import org.tarnwell.cli.common.BaseCommand;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.IdOption;
import org.tarnwell.cli.common.Subcommands;
import org.tarnwell.cli.common.TimeoutOption;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.wallet.AccountAddress;
import org.tarnwell.protocol.wallet.Address;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code cluster} commands. */
@Command(name = "cluster", description = "Run a network on this machine.")
@Subcommands({
  ClusterCommand.UpCommand.class,
  ClusterCommand.StatusCommand.class,
  ClusterCommand.FundCommand.class,
  ClusterCommand.DownCommand.class
})
public final class ClusterCommand {
  private static final int DEFAULT_OPERATOR_COUNT = 8;

  abstract static class ClusterSubcommand extends BaseCommand {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "The cluster's directory.")
    Path directory;

    final int printStatus(LocalCluster cluster) throws IOException {
      ClusterStatus status = ClusterStatus.readStatus(cluster);
      return printResult(status, status.formatText());
    }
  }

  @Command(
      name = "up",
      description =
          "Create a cluster, or restart its processes that are down. Returns once every ledger serves.")
  static final class UpCommand extends ClusterSubcommand {
    @Option(
        names = "--operators",
        paramLabel = "N",
        description = "Operators of a new cluster, one ledger each. Default: 8.")
    private @Nullable Integer operatorCount;

    @Mixin private ProtocolOptions protocol;

    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        defaultValue = "10m",
        description = "How long to wait for the ledgers. Default: ${DEFAULT-VALUE}.")
    private Duration timeout;

    @Override
    public Integer call() throws IOException, InterruptedException {
      boolean isNew = !LocalCluster.isCluster(directory);
      if (!isNew && (operatorCount != null || protocol.hasAnyValue())) {
        printDiagnostic(
            directory + " holds a cluster already, which keeps its operators and settings.");
      }
      LocalCluster cluster =
          isNew
              ? new ClusterBuilder(
                      protocol.createSpec(
                          "--operators",
                          Objects.requireNonNullElse(operatorCount, DEFAULT_OPERATOR_COUNT)))
                  .buildCluster(directory)
              : LocalCluster.openCluster(directory);
      try {
        cluster.startAll(timeout);
        cluster.waitUntilServing(timeout);
      } catch (IOException failure) {
        if (isNew) {
          cluster.stopAll();
        }
        throw failure;
      }
      return printStatus(cluster);
    }
  }

  @Command(name = "status", description = "Show the processes and the ledgers.")
  static final class StatusCommand extends ClusterSubcommand {
    @Override
    public Integer call() throws IOException {
      return printStatus(LocalCluster.openCluster(directory));
    }
  }

  @Command(name = "down", description = "Stop every process and keep the data.")
  static final class DownCommand extends ClusterSubcommand {
    @Override
    public Integer call() throws IOException, InterruptedException {
      LocalCluster cluster = LocalCluster.openCluster(directory);
      cluster.stopAll();
      return printResult(
          ClusterStatus.readStatus(cluster),
          "Stopped. Restart with: tarnwell cluster up --dir " + directory);
    }
  }

  @Command(
      name = "fund",
      description = "Pay a wallet or a chain account from an operator's wallet.")
  static final class FundCommand extends ClusterSubcommand {
    @ArgGroup(multiplicity = "1")
    private Recipient recipient;

    @Mixin private AmountOption amount;
    @Mixin private IdOption id;
    @Mixin private TimeoutOption timeout;

    static final class Recipient extends AccountOption {
      @Option(names = "--to", required = true, paramLabel = "ADDRESS", description = "A wallet.")
      private @Nullable Address wallet;
    }

    @Override
    public Integer call() throws IOException {
      LocalCluster cluster = LocalCluster.openCluster(directory);
      if (!cluster.getChain().isRunning()) {
        throw new CommandException(
            "the chain is down. Start it with: tarnwell cluster up --dir " + directory);
      }
      Address wallet = recipient.wallet;
      // A genesis operator keeps its funded wallet after a takeover. Ledgers that joined later, and
      // chain accounts, are funded from ledger 0.
      int payerIndex =
          wallet != null && wallet.ledger() < cluster.getNodes().size() ? wallet.ledger() : 0;
      try (NetworkClient client = timeout.openClient(cluster.getNetwork())) {
        Wallet payer =
            client
                .loadWallet(cluster.getNode(payerIndex).getFiles().getKeyFile())
                .withMaxFee(Long.MAX_VALUE);
        return printRequestResult(
            waitForRequest(
                id.getId(),
                wallet != null
                    ? payer.sendPayment(id.getId(), wallet, amount.getAmount(), "")
                    : recipient.isRaw()
                        ? payer.withdrawFunds(id.getId(), recipient.getKey(), amount.getAmount())
                        : payer.withdrawFunds(
                            id.getId(),
                            new AccountAddress(recipient.getKey()).toString(),
                            amount.getAmount())));
      }
    }
  }
}
