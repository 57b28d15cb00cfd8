package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.BaseCommand;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.cli.common.NetworkOptions;
import org.tarnwell.cli.common.Subcommands;
import org.tarnwell.cli.common.TextTable;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.verification.VerificationException;
import org.tarnwell.protocol.wallet.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code receipt} commands. */
@Command(name = "receipt", description = "Verify the receipt of a payment.")
@Subcommands(ReceiptCommand.VerifyCommand.class)
public final class ReceiptCommand {
  /** What a valid receipt proves. A payee must compare it with what they expected. */
  public record Summary(
      boolean valid,
      UUID id,
      Address from,
      Address to,
      long amount,
      long fee,
      String memo,
      @Nullable UUID request) {
    /** Summarizes a receipt that has been verified. */
    public static Summary createSummary(Receipt receipt) {
      return createSummary(receipt, null);
    }

    /** request is the payment request that the payment has paid. */
    static Summary createSummary(Receipt receipt, @Nullable UUID request) {
      Result.Posting debit = (Result.Posting) receipt.debit().result();
      return new Summary(
          true,
          debit.id(),
          new Address(receipt.debit().header().getHeader().ledger(), debit.wallet()),
          OutcomeChecks.getRecipient(debit),
          debit.amount(),
          debit.fee(),
          debit.memo(),
          request);
    }
  }

  /** Describes a receipt that has been verified. */
  public static String describeReceipt(Receipt receipt) {
    Summary summary = Summary.createSummary(receipt);
    return new TextTable("Verified receipt", summary.id().toString())
        .addRow("  from", summary.from())
        .addRow("  to", summary.to())
        .addRow("  amount", summary.amount() + " (fee " + summary.fee() + ")")
        .addRow("  memo", summary.memo())
        .addRow("  debit", describeProof(receipt.debit()))
        .addRow("  credit", describeProof(receipt.credit()))
        .toString();
  }

  private static String describeProof(ResultProof proof) {
    Header header = proof.header().getHeader();
    return "ledger %d, epoch %d, update %d, co-signed by operators %s"
        .formatted(
            header.ledger(),
            header.epoch(),
            header.height(),
            proof.header().certificate().signatures().stream().map(NodeSignature::signer).toList());
  }

  @Command(
      name = "verify",
      description = "Exit with 0 only if the receipt proves both the debit and the credit.")
  static final class VerifyCommand extends BaseCommand {
    @Mixin private NetworkOptions network;

    @Parameters(paramLabel = "RECEIPT", description = "A file written by wallet pay --receipt.")
    private Path receiptFile;

    @Override
    public Integer call() throws IOException {
      Receipt receipt = JsonFiles.readFile(Receipt.class, receiptFile, "a receipt");
      UUID request;
      try (NetworkClient client = network.openClient()) {
        client.verifyReceipt(receipt).join();
        request =
            new PaidRequests(
                    client, receipt.credit().header().getHeader().ledger(), this::printDiagnostic)
                .findRequest((Result.Posting) receipt.credit().result())
                .join()
                .orElse(null);
      } catch (CompletionException failure) {
        if (failure.getCause() instanceof VerificationException invalid) {
          throw new CommandException(
              receiptFile + " proves no payment on this network: " + invalid.getMessage(), failure);
        }
        throw failure;
      }
      return printResult(
          Summary.createSummary(receipt, request),
          describeReceipt(receipt)
              + (request == null ? "" : "\nIt pays the payment request " + request + "."));
    }
  }
}
