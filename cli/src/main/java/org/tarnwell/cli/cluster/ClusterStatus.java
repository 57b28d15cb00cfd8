package org.tarnwell.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.cli.common.TextTable;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.LedgerSummary;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.Health;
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

  /**
   * One ledger.
   *
   * @param state the state of its epoch on the chain, but "stalled" in place of "active" if it is
   * @param leader null while no participant orders updates
   */
  record LedgerRow(
      int id,
      int epoch,
      int operator,
      List<Integer> members,
      String state,
      Health health,
      JsonNumber leader,
      int votingMemberCount) {
    static LedgerRow createRow(EpochRecord epoch, LedgerSummary summary) {
      boolean isStalled =
          epoch.state() == EpochRecord.State.ACTIVE && summary.health() == Health.STALLED;
      return new LedgerRow(
          epoch.ledger(),
          epoch.epoch(),
          epoch.operator(),
          epoch.listMembers(),
          (isStalled ? Health.STALLED.name() : epoch.state().name()).toLowerCase(Locale.ROOT),
          summary.health(),
          new JsonNumber(summary.leader() < 0 ? null : (long) summary.leader()),
          summary.votingMemberCount());
    }
  }

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  static ClusterStatus readStatus(LocalCluster cluster) throws IOException {
    Long height = null;
    List<LedgerRow> ledgers = new ArrayList<>();
    if (cluster.getChain().isRunning()) {
      try (NetworkClient client =
          new NetworkClient(cluster.getNetwork(), ClientOptions.DEFAULTS.withTimeout(TIMEOUT))) {
        height = client.getChain().getSummary().join().chainHeight();
        List<ChainFact.Route> routes = ChainQueries.listRoutes(client.getChain());
        List<LedgerSummary> summaries = client.listLedgers().join();
        for (int ledger = 0; ledger < Math.min(routes.size(), summaries.size()); ledger++) {
          ledgers.add(
              LedgerRow.createRow(
                  ChainQueries.getCurrentEpoch(routes.get(ledger)), summaries.get(ledger)));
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
    TextTable ledgerTable =
        new TextTable(
            "LEDGER", "EPOCH", "STATE", "HEALTH", "OPERATOR", "LEADER", "MEMBERS", "VOTING");
    ledgers.forEach(
        row ->
            ledgerTable.addRow(
                row.id(),
                row.epoch(),
                row.state(),
                row.health(),
                row.operator(),
                row.leader().value(),
                row.members(),
                row.votingMemberCount()));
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
