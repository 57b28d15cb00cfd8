package org.tarnwell.cli.operator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.tarnwell.cli.common.TextTable;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.chain.SignedExtractPage;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.sync.LedgerSalvage;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.storage.StoreSalvage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "salvage",
    description =
        "Import the committed updates of a damaged or replaced store into a stopped node. Exits with 1 if some are unusable.")
final class SalvageCommand extends OperatorSubcommand {
  @Parameters(
      paramLabel = "STORE",
      description = "A store of any operator, such as data/store-corrupt-1. It is not changed.")
  private Path source;

  record Salvaged(List<LedgerSalvage.Result> ledgers) {}

  @Override
  public Integer call() throws IOException {
    OperatorDirectory operator = OperatorDirectory.openDirectory(directory);
    NetworkDescriptor network = operator.readNetwork();
    List<LedgerSalvage.Result> results =
        StoreSalvage.salvageStore(
            operator.getDataDirectory(),
            Objects.requireNonNullElse(operator.config().limits(), ResourceLimits.DEFAULTS),
            new NodeSettings(
                network,
                operator.createSigner(),
                new Verifier(Ed25519.SCHEME, network.networkId()),
                0,
                false),
            source,
            (ledger, height) -> fetchExtracts(network, ledger, height));
    TextTable table = new TextTable("LEDGER", "BEFORE", "AFTER", "IN STORE", "GAP THROUGH");
    results.forEach(
        row ->
            table.addRow(
                row.ledger(),
                row.previousHeight(),
                row.salvagedHeight(),
                row.sourceHeight(),
                row.backfillHeight()));
    printResult(new Salvaged(results), table.toString());
    List<Integer> incompleteLedgers =
        results.stream()
            .filter(row -> !row.isComplete())
            .map(LedgerSalvage.Result::ledger)
            .toList();
    if (results.isEmpty()) {
      printDiagnostic("tarnwell: " + source + " has no readable update");
    } else if (!incompleteLedgers.isEmpty()) {
      printDiagnostic(
          "tarnwell: the later updates of ledgers=%s may be damaged, void, in conflict with a base, or newer than its last block. Let the node read the chain, salvage another operator's store, and repeat the command."
              .formatted(incompleteLedgers));
    }
    List<Integer> gapLedgers =
        results.stream()
            .filter(row -> row.backfillHeight() > 0)
            .map(LedgerSalvage.Result::ledger)
            .toList();
    if (!gapLedgers.isEmpty()) {
      printDiagnostic(
          "tarnwell: the history of ledgers=%s still has a gap. The node fills it from its peers; if none holds those updates, salvage a store that does."
              .formatted(gapLedgers));
    }
    return results.isEmpty() || !incompleteLedgers.isEmpty() ? EXIT_FAILURE : EXIT_SUCCESS;
  }

  private static SignedExtractPage fetchExtracts(
      NetworkDescriptor network, int ledger, long height) {
    try (NetworkClient client = new NetworkClient(network, ClientOptions.DEFAULTS)) {
      return client.getChain().getExtracts(ledger, height).join();
    } catch (CompletionException exception) {
      String reason =
          "this node started from a checkpoint, and needs ledger=%d's vault events at height=%d from the chain: %s. Repeat the command once the chain runs."
              .formatted(
                  ledger,
                  height,
                  exception.getCause() == null ? exception : exception.getCause().getMessage());
      throw new UncheckedIOException(reason, new IOException(reason, exception));
    }
  }
}
