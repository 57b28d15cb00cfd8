package org.tarnwell.cli.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.common.BaseCommand;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.cli.common.TextTable;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Texts;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Totals;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code tarnwell audit} command. */
@Command(
    name = "audit",
    description = {
      "Check all ledgers' solvency and conservation against the chain; with an auditor's key, replay them too.",
      "Exits with 0 only if every check passes."
    })
public final class AuditCommand extends BaseCommand {
  private static final int MAX_EXPOSURE_ROWS = 10;

  @Option(
      names = "--network",
      required = true,
      paramLabel = "FILE",
      description = "The network's network.json.")
  private Path networkFile;

  @Option(
      names = "--key",
      paramLabel = "FILE",
      description = "An auditor's key. Default: auditor.key beside the network file, if it exists.")
  private @Nullable Path keyFile;

  @Override
  public Integer call() throws IOException {
    NetworkDescriptor network = JsonFiles.readNetwork(networkFile);
    Path file =
        keyFile == null ? networkFile.resolveSibling(LocalCluster.AUDITOR_KEY_FILE) : keyFile;
    Signer auditor =
        keyFile == null && !Files.exists(file)
            ? null
            : Passphrases.readKeyFile(file).createSigner(network.networkId());
    AuditReport report;
    try (NetworkClient client = new NetworkClient(network, ClientOptions.DEFAULTS)) {
      Verifier verifier = new Verifier(Ed25519.SCHEME, network.networkId());
      report =
          new Auditor(
                  new HttpAuditSource(client, auditor),
                  verifier,
                  network.chainKey(),
                  this::printDiagnostic)
              .runAudit(auditor != null);
    }
    printResult(report, formatReport(report));
    report.findings().forEach(finding -> printDiagnostic(formatFinding(finding)));
    return report.passed() ? EXIT_SUCCESS : EXIT_FAILURE;
  }

  static String formatFinding(AuditReport.Finding finding) {
    return "tarnwell: %s: %s %d: %s"
        .formatted(
            finding.check().name().toLowerCase(Locale.ROOT),
            finding.ledger() == null ? "block" : "ledger " + finding.ledger() + " height",
            finding.height(),
            Texts.escapeControls(finding.detail()));
  }

  static String formatReport(AuditReport report) {
    TextTable ledgers =
        new TextTable(
            "LEDGER", "EPOCH", "HEIGHT", "WALLETS", "BALANCES", "PENDING", "RESERVES", "HEADROOM");
    for (AuditReport.LedgerSummary ledger : report.ledgers()) {
      Totals totals = ledger.totals();
      ledgers.addRow(
          ledger.id(),
          ledger.epoch(),
          ledger.height(),
          Objects.toString(ledger.walletCount(), "-"),
          totals.balances(),
          totals.pendingOutbound(),
          totals.reserves(),
          totals.getHeadroom());
    }
    TextTable exposures = new TextTable("LEDGER", "MAJORITY", "CONTROLLED RESERVES", "STAKE");
    report.exposures().stream()
        .sorted(Comparator.comparingLong(row -> row.stake() - row.controlledReserves()))
        .limit(MAX_EXPOSURE_ROWS)
        .forEach(
            row ->
                exposures.addRow(
                    row.ledger(), row.members(), row.controlledReserves(), row.stake()));
    String verdict =
        report.passed() && !report.replayed()
            ? "Audit passed at block %d: the certified totals of %d ledgers, total supply %d.\nHistories were not replayed: that needs an auditor's key (--key)."
                .formatted(report.chainHeight(), report.ledgers().size(), report.totalSupply())
            : report.passed()
                ? "Audit passed at block %d: %d ledgers, %d channels, total supply %d."
                    .formatted(
                        report.chainHeight(),
                        report.ledgers().size(),
                        report.channelCount() + report.movingChannelCount(),
                        report.totalSupply())
                : "Audit FAILED at block %d with %d findings."
                    .formatted(report.chainHeight(), report.findings().size());
    return ledgers + "\n\nQuorums with the largest exposure:\n" + exposures + "\n\n" + verdict;
  }
}
