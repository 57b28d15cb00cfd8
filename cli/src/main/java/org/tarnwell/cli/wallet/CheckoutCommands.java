package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.AmountOption;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.cli.common.Errors;
import org.tarnwell.cli.common.RequestReport;
import org.tarnwell.cli.common.Terminal;
import org.tarnwell.cli.common.TextArgument;
import org.tarnwell.client.ClientException;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.PaymentRequest;
import org.tarnwell.client.RequestIds;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands of a merchant: request a payment, wait for it, and refund it. */
final class CheckoutCommands {
  private CheckoutCommands() {}

  /** Fails if the wallet is not open. */
  private static Instant readLedgerTime(Wallet wallet) {
    return Instant.ofEpochMilli(wallet.getBalance().join().header().timeMillis());
  }

  @Command(
      name = "request",
      description = "Print the URI of a new payment request, and at a terminal its QR code.")
  static final class RequestCommand extends ReadSubcommand {
    @Mixin private AmountOption amount;

    @Option(
        names = "--reference",
        paramLabel = "TEXT",
        preprocessor = TextArgument.class,
        converter = TextArgument.class,
        description = "The payment's memo, such as an order number.")
    private String reference = "";

    @Option(
        names = "--expires-in",
        paramLabel = "DURATION",
        defaultValue = "1h",
        description =
            "How long the request can be paid, at most 90 days. Default: ${DEFAULT-VALUE}.")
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
      if (lifetime.toSeconds() > Limits.MAX_REQUEST_LIFETIME_SECONDS) {
        throw createUsageError("--expires-in must be at most 90 days");
      }
      checkArgument(
          "--reference",
          () -> {
            var _ = new Action.Transfer(wallet.getAddress(), amount.getAmount(), 0, reference);
          });
      // A customer's payment to a wallet that is not open would be refunded.
      Instant ledgerTime = readLedgerTime(wallet);
      PaymentRequest request =
          new PaymentRequest(
              wallet.getAddress(),
              amount.getAmount(),
              reference,
              ledgerTime.plus(lifetime),
              UUID.randomUUID());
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
      if (!hasOption("--timeout")) {
        Duration remaining = Duration.between(estimateLedgerTime(wallet), request.expiry());
        timeout = remaining.isNegative() ? timeout : timeout.plus(remaining);
      }
      RequestResult result = wallet.waitForPayment(request, timeout).join();
      receipt.saveReceiptOrWarn(result, this::printDiagnostic);
      return printReport(
          RequestReport.createReport(result),
          "the request has no final status (%s). Repeat the command to keep waiting."
              .formatted(result.detail()));
    }

    /** The host's clock sets only how long to wait for a ledger that does not answer. */
    private static Instant estimateLedgerTime(Wallet wallet) {
      try {
        return readLedgerTime(wallet);
      } catch (CompletionException failure) {
        if (failure.getCause() instanceof ClientException cause
            && cause.getCode() == ProblemCode.TIMEOUT) {
          return Instant.now();
        }
        throw failure;
      }
    }
  }

  @Command(
      name = "refund",
      description = "Pay a received payment back to its payer, in full or in parts.")
  static final class RefundCommand extends WalletSubcommand {
    @Option(
        names = "--id",
        required = true,
        paramLabel = "ID",
        description = "The id of the paid payment request, or with --from of any received payment.")
    private UUID paymentId;

    @Option(names = "--from", paramLabel = "ADDRESS", description = "The payment's payer.")
    private @Nullable Address payer;

    @Option(
        names = "--refund-id",
        paramLabel = "TEXT",
        preprocessor = TextArgument.class,
        converter = TextArgument.class,
        description =
            "Names this refund among those of the payment, such as a return's number. Required for a part.")
    private @Nullable String refundId;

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
      Wallet wallet = feeLimit.applyLimit(unlimited);
      // Even if this run sends nothing, an earlier one may still apply.
      return reportTimeoutAsUnknown(
          new UUID(0, 0),
          () -> {
            try {
              receipt.checkPath(debit -> isSameRefund(wallet, debit));
            } catch (IOException failure) {
              throw new UncheckedIOException(failure);
            }
            RequestResult result = sendValidRefund(wallet);
            receipt.saveReceiptOrWarn(result, this::printDiagnostic);
            return printRepeatableResult(result);
          },
          this::printRepeatableResult);
    }

    /** The memo names the credit's id, which differs from paymentId if that is a request's. */
    private boolean isSameRefund(Wallet wallet, Result.Posting debit) {
      Result.Posting credit = wallet.findCredit(paymentId, payer).join();
      String name = "refund " + credit.id() + (refundId == null ? "" : " " + refundId);
      return debit.wallet().equals(credit.wallet())
          && Objects.equals(debit.counterparty(), credit.counterparty())
          && RequestIds.isRefundId(
              debit.id(), credit.id(), Objects.requireNonNull(credit.counterparty()))
          && debit.memo().split(" #", -1)[0].equalsIgnoreCase(name);
    }

    private RequestResult sendValidRefund(Wallet wallet) {
      try {
        return sendRefund(wallet).join();
      } catch (IllegalArgumentException | CompletionException failure) {
        if (Errors.unwrapCause(failure) instanceof IllegalArgumentException invalid) {
          throw createUsageError(Errors.describeError(invalid));
        }
        throw failure;
      }
    }

    private CompletableFuture<RequestResult> sendRefund(Wallet wallet) {
      if (amount == null) {
        return wallet.refundInFull(paymentId, payer, refundId);
      }
      Result.Posting credit = wallet.findCredit(paymentId, payer).join();
      if (refundId == null && amount < credit.amount()) {
        throw createUsageError(
            "a partial refund needs --refund-id, which tells a repeat of the command from another refund");
      }
      return refundId == null
          ? wallet.refundPayment(credit, amount)
          : wallet.refundPayment(credit, amount, refundId);
    }
  }
}
