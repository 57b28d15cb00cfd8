package org.tarnwell.cli.operator;

import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.Errors;
import org.tarnwell.cli.common.TextTable;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.replication.host.NodeStatus;
import picocli.CommandLine.Command;

@Command(
    name = "status",
    description =
        "Show the operator's account, registration and replicas. Exits with 1 if the node or the chain does not answer.")
final class StatusCommand extends NetworkSubcommand {
  /** accountBalance is absent if the chain does not answer, and node if the node does not. */
  record Status(
      PublicKey account,
      @Nullable Long accountBalance,
      @Nullable OperatorRecord registration,
      @Nullable NodeStatus node) {}

  @Override
  int runCommand(OperatorDirectory operator, NetworkClient client, Signer signer)
      throws IOException, InterruptedException {
    NodeStatus node = new AdminClient(operator).findStatus();
    if (node == null) {
      printDiagnostic(
          "tarnwell: the node is down. Start it with: tarnwell node --config "
              + operator.files().getConfigFile());
    }
    ChainFact.Account account = null;
    try {
      account = client.getChain().getAccount(signer.getPublicKey()).join();
    } catch (CompletionException unreachable) {
      printDiagnostic("tarnwell: " + Errors.describeError(unreachable));
    }
    Status status =
        new Status(
            signer.getPublicKey(),
            account == null ? null : account.balance(),
            account == null ? null : account.operator(),
            node);
    printResult(status, formatText(status));
    return node == null || account == null ? EXIT_FAILURE : EXIT_SUCCESS;
  }

  private static String formatText(Status status) {
    TextTable summary =
        new TextTable("account", status.account().toString())
            .addRow("account balance", status.accountBalance());
    OperatorRecord row = status.registration();
    summary.addRow("operator", row == null ? null : row.id());
    if (row != null) {
      summary
          .addRow("peer address", row.peerAddress())
          .addRow("API URL", row.apiUrl())
          .addRow("staked ledgers", row.stakedLedgerCount())
          .addRow("convicted", row.convicted());
    }
    NodeStatus node = status.node();
    if (node == null) {
      return summary.toString();
    }
    summary.addRow("node's chain height", node.chainHeight());
    TextTable replicas =
        new TextTable(
            "LEDGER",
            "EPOCH",
            "ROLE",
            "PHASE",
            "SAVED",
            "LAG",
            "WALLETS",
            "BALANCES",
            "HEADROOM",
            "BACKLOG",
            "ACCUSATIONS");
    for (NodeStatus.ReplicaStatus replica : node.replicas()) {
      replicas.addRow(
          replica.ledger(),
          replica.epoch(),
          replica.role().name().toLowerCase(Locale.ROOT),
          replica.phase().name().toLowerCase(Locale.ROOT),
          replica.certifiedHeight(),
          replica.lagUpdates(),
          replica.walletCount(),
          replica.totals().balances(),
          replica.totals().getHeadroom(),
          replica.channelBacklog(),
          replica.accusationCount());
    }
    return summary + "\n\n" + replicas;
  }
}
