package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.AmountOption;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.cli.common.RequestReport;
import org.tarnwell.cli.common.Terminal;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.PaymentRequest;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.wallet.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands of a merchant: request a payment, wait for it, and refund it. */
final class CheckoutCommands {
  private CheckoutCommands() {}

  @Command(
      name = "request",
      description = "Print the URI of a new payment request, and at a terminal its QR code.")
  static final class RequestCommand extends ReadSubcommand {
    @Mixin private AmountOption amount;

    @Option(
        names = "--reference",
        paramLabel = "TEXT",
        converter = Arguments.Memo.class,
        description = "The payment's memo, such as an order number.")
    private String reference = "";

    @Option(
        names = "--expires-in",
        paramLabel = "DURATION",
        defaultValue = "1h",
        description = "How long the request can be paid. Default: ${DEFAULT-VALUE}.")
    private Duration lifetime;

    @Option(
        names = "--qr",
        paramLabel = "FILE.png",
        description = "Write the QR code to a new image.")
    private @Nullable Path imageFile;

    record Requested(
        String uri, UUID id, Address to, long amount, String reference, String expiresAt) {}

    @Override
    int runCommand(NetworkClient client, Wallet wallet) throws IOException {
      // A customer's payment to a wallet that is not open would be refunded.
      wallet.getBalance().join();
      PaymentRequest request =
          PaymentRequest.createRequest(
              wallet.getAddress(), amount.getAmount(), reference, Instant.now().plus(lifetime));
      String uri = request.toUri();
      if (imageFile != null) {
        new QrCode(uri).writePng(imageFile);
      }
      if (!isJson() && Terminal.canShowProgress()) {
        getErrors().append(new QrCode(uri).formatForTerminal()).flush();
      }
      return printResult(
          new Requested(
              uri,
              request.id(),
              request.recipient(),
              request.amount(),
              reference,
              String.valueOf(request.expiry())),
          uri);
    }
  }

  @Command(
      name = "wait",
      description =
          "Wait until a payment request is paid or expires, at most --timeout if that is given.")
  static final class WaitCommand extends ReadSubcommand {
    @Option(
        names = "--request",
        required = true,
        paramLabel = "URI",
        description = "The request, as wallet request printed it.")
    private PaymentRequest request;

    @Mixin private ReceiptOption receipt;

    @Override
    int runCommand(NetworkClient client, Wallet wallet) throws IOException {
      receipt.checkPath();
      Duration timeout = network.getTimeout();
      Instant expiry = request.expiry();
      if (!hasOption("--timeout") && expiry != null && expiry.isAfter(Instant.now())) {
        timeout = timeout.plus(Duration.between(Instant.now(), expiry));
      }
      RequestResult result = wallet.waitForPayment(request, timeout).join();
      receipt.saveReceipt(result);
      return printReport(
          RequestReport.createReport(result),
          "the request may still be paid (%s). Repeat the command to keep waiting."
              .formatted(result.detail()));
    }
  }

  @Command(name = "refund", description = "Pay a received payment back to its payer, at most once.")
  static final class RefundCommand extends WalletSubcommand {
    @Option(
        names = "--id",
        required = true,
        paramLabel = "ID",
        description = "The id of the received payment.")
    private UUID paymentId;

    @Option(
        names = "--amount",
        paramLabel = "N",
        converter = Arguments.PositiveAmount.class,
        description = "The part to refund. Default: all.")
    private @Nullable Long amount;

    @Mixin private FeeOption feeLimit;
    @Mixin private ReceiptOption receipt;

    @Override
    int runCommand(NetworkClient client, Wallet unlimited) throws IOException {
      receipt.checkPath();
      Wallet wallet = feeLimit.applyLimit(unlimited);
      RequestResult result =
          (amount == null
                  ? wallet.refundPayment(paymentId)
                  : wallet.refundPayment(paymentId, amount))
              .join();
      receipt.saveReceipt(result);
      return printRepeatableResult(result);
    }
  }
}
