package org.tarnwell.lab.simulator;

import java.io.PrintStream;
import java.util.Locale;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.replication.message.PeerMessage;

/** Prints faults, node logs and blocks, and optionally the peer messages of one ledger. */
final class TracePrinter implements SimulationObserver {
  private static final java.util.regex.Pattern LONG_HEX =
      java.util.regex.Pattern.compile("([0-9a-f]{6})[0-9a-f]{58,}");
  private static final int MAX_MESSAGE_CHARACTERS = 300;

  private final EventLoop loop;
  private final PrintStream output;
  private final int messageLedger;

  /** messageLedger is the ledger whose peer messages are printed, or -1. */
  TracePrinter(EventLoop loop, PrintStream output, int messageLedger) {
    this.loop = loop;
    this.output = output;
    this.messageLedger = messageLedger;
  }

  @Override
  public void onSend(int sender, int recipient, PeerMessage message) {
    if (messageLedger >= 0 && message.ledger() == messageLedger) {
      String text = abbreviateHashes(message.toString());
      printLine(
          "  "
              + sender
              + "->"
              + recipient
              + " "
              + text.substring(0, Math.min(text.length(), MAX_MESSAGE_CHARACTERS)));
    }
  }

  @Override
  public void onLog(int node, String event, int ledger, String detail) {
    printLine(
        (node < 0 ? "simulator " : "node=" + node + " ")
            + event
            + (ledger < 0 ? "" : " ledger=" + ledger)
            + " "
            + detail);
  }

  @Override
  public void onBlock(Block block) {
    printLine(
        "block="
            + block.height()
            + " "
            + block.transactions().stream()
                .map(transaction -> transaction.getClass().getSimpleName())
                .toList());
    for (EpochRecord epoch : block.epochs()) {
      printLine(
          "  ledger=%d epoch=%d %s operator=%d members=%s"
              .formatted(
                  epoch.ledger(),
                  epoch.epoch(),
                  epoch.state(),
                  epoch.operator(),
                  epoch.listMembers()));
    }
    for (LedgerRecord ledger : block.ledgers()) {
      if (ledger.takeover() != null) {
        printLine("  ledger=" + ledger.id() + " reporters=" + ledger.takeover().reporters());
      }
      if (ledger.vacancy() != null || !ledger.removals().isEmpty()) {
        printLine("  ledger=" + ledger.id() + " " + ledger.vacancy() + " " + ledger.removals());
      }
    }
    block.outcomes().forEach(outcome -> printLine("  " + outcome));
    block.stakeEvents().forEach(event -> printLine("  " + event));
    block.operators().stream()
        .filter(OperatorRecord::convicted)
        .forEach(operator -> printLine("  convicted operator=" + operator.id()));
  }

  private void printLine(String text) {
    output.printf(Locale.ROOT, "%10.4f %s%n", loop.getTimeMicros() / 1e6, abbreviateHashes(text));
  }

  private static String abbreviateHashes(String text) {
    return LONG_HEX.matcher(text).replaceAll("$1");
  }
}
