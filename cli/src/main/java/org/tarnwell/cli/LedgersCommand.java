package org.tarnwell.cli;

import java.io.IOException;
import java.util.List;
import org.tarnwell.cli.common.BaseCommand;
import org.tarnwell.cli.common.NetworkOptions;
import org.tarnwell.cli.common.Subcommands;
import org.tarnwell.cli.common.TextTable;
import org.tarnwell.client.LedgerSummary;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.chain.FeeChange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code ledgers} commands. */
@Command(name = "ledgers", description = "Compare the network's ledgers.")
@Subcommands(LedgersCommand.ListCommand.class)
final class LedgersCommand {
  @Command(
      name = "list",
      description = "Print each ledger's fee, health and headroom, as the chain reports them.")
  static final class ListCommand extends BaseCommand {
    @Mixin private NetworkOptions network;

    record Ledgers(List<LedgerSummary> ledgers) {}

    private static String describeFee(LedgerSummary row) {
      FeeChange next = row.nextFee();
      return row.fee()
          + (next == null ? "" : " (%d from block %d)".formatted(next.fee(), next.effectiveAt()));
    }

    @Override
    public Integer call() throws IOException {
      try (NetworkClient client = network.openClient()) {
        List<LedgerSummary> ledgers = client.listLedgers().join();
        TextTable table = new TextTable("LEDGER", "FEE", "HEALTH", "HEADROOM", "OPERATOR");
        ledgers.forEach(
            row ->
                table.addRow(
                    row.id(), describeFee(row), row.health(), row.headroom(), row.operator()));
        return printResult(new Ledgers(ledgers), table.toString());
      }
    }
  }
}
