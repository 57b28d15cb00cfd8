package org.tarnwell.cli.operator;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.cli.common.Errors;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.replication.host.DiskLevel;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "resign",
    description =
        "Hand a ledger to another operator without a pause, and wait until the chain records it.")
final class ResignCommand extends NetworkSubcommand {
  @Mixin private LedgerOption ledgerOption;

  record Resigned(int ledger, int epoch, int operator, List<Integer> members) {}

  @Override
  int runCommand(OperatorDirectory operator, NetworkClient client, Signer signer)
      throws IOException, InterruptedException {
    int ledger = ledgerOption.selectOperatedLedger(client, signer);
    if (operator.isDiskFull()
        || operator.waitForNode().getStatus().disk().level() == DiskLevel.FULL) {
      submitResignation(client, signer, ledger);
    } else {
      operator.waitForNode().requestResignation(ledger);
    }
    printDiagnostic("Handing over ledger " + ledger + ". Keep the node running.");
    EpochRecord epoch =
        ChainQueries.waitForEpoch(
            client.getChain(),
            ledger,
            timeout,
            "the handover ends",
            current -> !current.operatorKey().equals(signer.getPublicKey()));
    try {
      RetainedSeats.listProblems(
              client.getChain(),
              client.getChain().getAccount(signer.getPublicKey()).join().operator())
          .forEach(problem -> printDiagnostic("tarnwell: " + problem));
    } catch (CompletionException unreachable) {
      printDiagnostic(
          "The ledger has passed, but the remaining seats could not be read: "
              + Errors.describeError(unreachable));
    }
    return printResult(
        new Resigned(ledger, epoch.epoch(), epoch.operator(), epoch.listMembers()),
        "Operator %d now runs ledger %d, in epoch %d. Stop the node only once operator status lists no replica and exits with 0."
            .formatted(epoch.operator(), ledger, epoch.epoch()));
  }

  /** A node with a full disk runs no ledger, so another participant hands it over. */
  private static void submitResignation(NetworkClient client, Signer signer, int ledger) {
    EpochRecord epoch = client.getChain().getRoute(ledger).join().epochs().getFirst();
    EpochRequest request =
        new EpochRequest(ledger, epoch.epoch(), epoch.operator(), EpochRequest.Kind.RESIGN);
    client
        .getChain()
        .submitTransaction(new Transaction.RequestEpoch(request, signer.signRecord(request)))
        .join();
  }
}
