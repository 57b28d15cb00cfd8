package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.Errors;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.client.RequestResult;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Receipt;
import picocli.CommandLine.Option;

/** Where to save the receipt of a completed payment. */
final class ReceiptOption {
  @Option(
      names = "--receipt",
      paramLabel = "FILE",
      description = "Save the proof of both debit and credit.")
  private @Nullable Path file;

  /** Call it before paying, so that a mistyped path costs nothing and overwrites nothing else. */
  void checkPath() throws IOException {
    if (file == null) {
      return;
    }
    Path parent = file.toAbsolutePath().resolveSibling(".");
    if (!Files.isWritable(parent)) {
      throw new CommandException(
          "--receipt " + file + " is not in a writable directory. Choose another path.");
    }
    if (Files.exists(file) && Files.size(file) > 0) {
      JsonFiles.readFile(Receipt.class, file, "a receipt, so --receipt does not overwrite it");
    }
  }

  void saveReceipt(RequestResult result) {
    Receipt receipt = result.getReceipt();
    if (file == null || receipt == null) {
      return;
    }
    try {
      Files.writeString(file, Json.writeIndented(receipt));
    } catch (IOException failure) {
      throw new CommandException(
          "the payment completed, but its receipt was not saved (%s). Run: tarnwell wallet status --id %s --receipt FILE"
              .formatted(Errors.describeError(failure), result.id()),
          failure);
    }
  }
}
