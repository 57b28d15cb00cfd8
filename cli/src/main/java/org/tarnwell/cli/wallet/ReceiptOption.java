package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.Errors;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.client.RequestResult;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.update.Result;
import picocli.CommandLine.Option;

/** Where to save the receipt of a completed payment. */
final class ReceiptOption {
  @Option(
      names = "--receipt",
      paramLabel = "FILE",
      description = "Save the proof of both debit and credit.")
  private @Nullable Path file;

  /**
   * Call it before paying, so that a mistyped path costs nothing and overwrites nothing else.
   *
   * @param mayBeSamePayment gets the debit of the receipt that the file holds already
   */
  void checkPath(Predicate<Result.Posting> mayBeSamePayment) throws IOException {
    if (file == null) {
      return;
    }
    Path parent = file.toAbsolutePath().resolveSibling(".");
    if (!Files.isWritable(parent)) {
      throw new CommandException(
          "--receipt " + file + " is not in a writable directory. Choose another path.");
    }
    if (Files.exists(file)
        && Files.size(file) > 0
        && JsonFiles.readFile(Receipt.class, file, "a receipt, so --receipt does not overwrite it")
                .debit()
                .result()
            instanceof Result.Posting debit
        && !mayBeSamePayment.test(debit)) {
      throw new CommandException(
          "%s is the receipt of another payment, id=%s, so --receipt does not overwrite it. Choose another path."
              .formatted(file, debit.id()));
    }
  }

  /** As above, for a command that pays nothing, so that only {@link #saveReceipt} compares. */
  void checkPath() throws IOException {
    checkPath(_ -> true);
  }

  /** Throws {@link CommandException} if the receipt of a completed payment cannot be saved. */
  void saveReceipt(RequestResult result) {
    Receipt receipt = result.getReceipt();
    if (file == null || receipt == null) {
      return;
    }
    try {
      checkPath(debit -> debit.computeHash().equals(receipt.debit().result().computeHash()));
      writeReceipt(file, receipt);
    } catch (IOException | CommandException failure) {
      throw new CommandException(
          "the payment completed, but its receipt was not saved (%s). Run: tarnwell wallet status --id %s --receipt FILE"
              .formatted(Errors.describeError(failure), result.id()),
          failure);
    }
  }

  /** A failure leaves file empty, because {@link #checkPath} protects any other content. */
  private static void writeReceipt(Path file, Receipt receipt) throws IOException {
    try {
      Files.writeString(file, Json.writeIndented(receipt));
    } catch (IOException failure) {
      if (Files.isRegularFile(file)) {
        Files.writeString(file, "");
      }
      throw failure;
    }
  }

  /** As {@link #saveReceipt}, for a command that has paid, whose exit code must say so. */
  void saveReceiptOrWarn(RequestResult result, Consumer<String> printWarning) {
    try {
      saveReceipt(result);
    } catch (CommandException failure) {
      printWarning.accept("tarnwell: " + failure.getMessage());
    }
  }
}
