package org.tarnwell.cli.wallet;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.FeedCursor;
import org.tarnwell.client.FeedEvent;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.encoding.JsonNumber;
import org.tarnwell.protocol.wallet.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "feed",
    description =
        "Print the verified entries of all wallets that a view key may read, one on each line.")
final class FeedCommand extends WalletSubcommand {
  private static final String LINE_FORMAT = "%-12s  %-66s  %s";

  @Option(
      names = "--cursor",
      paramLabel = "CURSOR",
      description =
          "Resume after this line's cursor. 0:0,2:0 is the start of ledgers 0 and 2. Default: the start of the key's ledger.")
  private @Nullable String cursor;

  @Option(names = "--follow", description = "Keep printing new entries.")
  private boolean follow;

  /** entry is null if the wallet has revoked the key. */
  record Line(String cursor, Address wallet, JsonNumber sequence, @Nullable HistoryRow entry) {}

  @Override
  Set<KeyFile.Role> getRoles() {
    return Set.of(KeyFile.Role.VIEW);
  }

  @Override
  int runCommand(NetworkClient client, Wallet wallet) {
    FeedCursor after;
    try {
      after =
          cursor == null
              ? FeedCursor.createStart(wallet.getAddress().ledger())
              : FeedCursor.parseCursor(cursor);
    } catch (IllegalArgumentException invalid) {
      throw createUsageError("--cursor: " + invalid.getMessage());
    }
    if (!isJson()) {
      getOutput().println(LINE_FORMAT.formatted("CURSOR", "WALLET", HistoryRow.TEXT_HEADER));
      flushOutput();
    }
    if (follow) {
      client.followFeed(wallet.getSigner(), after, this::printEvent).join();
    } else {
      client.readFeed(wallet.getSigner(), after, this::printEvent).join();
    }
    return EXIT_SUCCESS;
  }

  private void printEvent(FeedEvent event) {
    HistoryRow row = event.entry() == null ? null : HistoryRow.createRow(event.entry());
    String position = event.cursor().toString();
    getOutput()
        .println(
            isJson()
                ? formatJson(
                    new Line(position, event.wallet(), new JsonNumber(event.sequence()), row))
                : LINE_FORMAT.formatted(
                    position,
                    event.wallet(),
                    row == null
                        ? "%8d  withheld: the wallet has revoked this key"
                            .formatted(event.sequence())
                        : row.formatText()));
    flushOutput();
  }
}
