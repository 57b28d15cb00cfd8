package org.tarnwell.cli.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.cli.common.TextTable;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.encoding.JsonNumber;

/**
 * The processes of a cluster, and its ledgers as the chain records them.
 *
 * @param ledgers empty while the chain is down
 */
record ClusterStatus(
    String networkFile, ChainRow chain, List<OperatorRow> operators, List<LedgerRow> ledgers) {
  record ChainRow(JsonNumber pid, String url, JsonNumber height) {}

  record OperatorRow(
      int index, JsonNumber pid, String url, String directory, String dataDirectory) {}

  record LedgerRow(
      int id, int epoch, int operator, List<Integer> members, EpochRecord.State state) {}

  static ClusterStatus readStatus(LocalCluster cluster) throws IOException {
    Long height = null;
    List<LedgerRow> ledgers = new ArrayList<>();
    if (cluster.getChain().isRunning()) {
      try (NetworkClient client = new NetworkClient(cluster.getNetwork(), ClientOptions.DEFAULTS)) {
        height = client.getChain().getSummary().join().chainHeight();
        for (ChainFact.Route route : ChainQueries.listRoutes(client.getChain())) {
          EpochRecord epoch = ChainQueries.getCurrentEpoch(route);
          ledgers.add(
              new LedgerRow(
                  epoch.ledger(),
                  epoch.epoch(),
                  epoch.operator(),
                  epoch.listMembers(),
                  epoch.state()));
        }
      } catch (CompletionException _) {
        // A starting or paused chain is shown with a pid and without a height.
        height = null;
      }
    }
    List<OperatorRow> operators = new ArrayList<>();
    for (ManagedProcess node : cluster.getNodes()) {
      operators.add(
          new OperatorRow(
              operators.size(),
              findPid(node),
              node.getUrl(),
              node.getFiles().directory().toString(),
              node.getFiles().getDataDirectory().toString()));
    }
    return new ClusterStatus(
        cluster.getNetworkFile().toString(),
        new ChainRow(
            findPid(cluster.getChain()), cluster.getChain().getUrl(), new JsonNumber(height)),
        operators,
        ledgers);
  }

  String formatText() {
    TextTable processTable =
        new TextTable("PROCESS", "PID", "URL")
            .addRow("chain", describePid(chain.pid()), chain.url());
    operators.forEach(
        row -> processTable.addRow("operator " + row.index(), describePid(row.pid()), row.url()));
    if (chain.height().value() == null) {
      return processTable + "\n\nThe chain does not answer, so the ledgers are unknown.";
    }
    TextTable ledgerTable = new TextTable("LEDGER", "EPOCH", "STATE", "OPERATOR", "MEMBERS");
    ledgers.forEach(
        row ->
            ledgerTable.addRow(
                row.id(),
                row.epoch(),
                row.state().name().toLowerCase(Locale.ROOT),
                row.operator(),
                row.members()));
    return "%s\n\n%s\n\nChain height %d. Network file: %s"
        .formatted(processTable, ledgerTable, chain.height().value(), networkFile);
  }

  private static String describePid(JsonNumber pid) {
    return Objects.toString(pid.value(), "down");
  }

  private static JsonNumber findPid(ManagedProcess process) throws IOException {
    return new JsonNumber(process.findPid().stream().boxed().findAny().orElse(null));
  }
}
