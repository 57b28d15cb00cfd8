package org.tarnwell.cli;

import java.io.IOException;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.protocol.chain.VoidHead;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "waive-repair",
    description =
        "Let a ledger that may have lost updates take payment requests, grants and cancellations although a peer ledger has not answered. Take the values from the log event repair_waiting.")
final class WaiveRepairCommand extends FreezeCommands.RunningChainCommand {
  @Parameters(index = "0", paramLabel = "LEDGER", description = "The ledger with a declared base.")
  private int ledger;

  @Parameters(index = "1", paramLabel = "PEER", description = "The ledger that it awaits.")
  private int peer;

  @Option(names = "--force", description = "Accept the risk that the command names.")
  private boolean isForced;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!isForced) {
      throw new CommandException(
          "nothing was waived. If ledger=%d lost a payment to or from peer=%d, that payment can be reported as expired and still apply later, exceed its grant, pay a request twice, or be refunded for lack of headroom. Make the peer commit if you can; otherwise repeat the command with --force"
              .formatted(ledger, peer));
    }
    VoidHead waiver = VoidHead.createWaiver(peer);
    openClient().approveRepair(ledger, waiver);
    return printOutcome(
        waiver,
        "Requests on ledger=%d no longer await peer=%d. Their channel is repaired once the peer answers."
            .formatted(ledger, peer));
  }
}
