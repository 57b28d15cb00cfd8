package org.tarnwell.cli.operator;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Signer;
import picocli.CommandLine.Option;

/** An operator's command that talks to the network. */
abstract class NetworkSubcommand extends OperatorSubcommand {
  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "5m",
      description = "How long to wait for each step. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  /** signer has the node's key. */
  abstract int runCommand(OperatorDirectory operator, NetworkClient client, Signer signer)
      throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    OperatorDirectory operator = OperatorDirectory.openDirectory(directory);
    try (NetworkClient client =
        new NetworkClient(operator.readNetwork(), ClientOptions.DEFAULTS.withTimeout(timeout))) {
      return runCommand(operator, client, operator.createSigner());
    }
  }

  static List<Integer> listOperatedLedgers(NetworkClient client, Signer signer) {
    return ChainQueries.listRoutes(client.getChain()).stream()
        .map(ChainQueries::getCurrentEpoch)
        .filter(epoch -> epoch.operatorKey().equals(signer.getPublicKey()))
        .map(EpochRecord::ledger)
        .toList();
  }
}
