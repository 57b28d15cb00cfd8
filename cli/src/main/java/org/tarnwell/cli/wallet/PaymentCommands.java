package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.IdOption;
import org.tarnwell.cli.common.RequestReport;
import org.tarnwell.cli.common.TextArgument;
import org.tarnwell.client.Grantee;
import org.tarnwell.client.GrantsView;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Payment;
import org.tarnwell.client.PaymentRequest;
import org.tarnwell.client.RequestIds;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that send a payment and look one up. */
final class PaymentCommands {
  private PaymentCommands() {}

  @Command(
      name = "pay",
      description = "Pay a wallet on any ledger, and verify both the debit and the credit.")
  static final class PayCommand extends WalletSubcommand {
    @Option(names = "--to", paramLabel = "ADDRESS", description = "The recipient.")
    private @Nullable Address recipient;

    @Option(
        names = "--amount",
        paramLabel = "N",
        converter = Arguments.PositiveAmount.class,
        description = "A whole number of minor units.")
    private @Nullable Long amount;

    @Option(
        names = "--memo",
        paramLabel = "TEXT",
        preprocessor = TextArgument.class,
        converter = TextArgument.class,
        description = "Up to 128 bytes of UTF-8, shown to the recipient and in the receipt.")
    private String memo = "";

    @Mixin private IdOption id;

    @Option(
        names = "--request",
        paramLabel = "URI",
        description =
            "A payment request, in place of --to, --amount, --memo and --id. It is paid at most once.")
    private @Nullable PaymentRequest request;

    @Mixin private GranteeOptions granteeOptions;
    @Mixin private FeeOption feeLimit;
    @Mixin private ReceiptOption receipt;

    @Option(
        names = "--dry-run",
        description = "Print the recipient, amount and fee, and send nothing.")
    private boolean dryRun;

    record Preview(Address to, long amount, long fee, String memo, @Nullable Boolean repeat) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
      Payment payment = getPayment();
      checkArgument(
          "--memo",
          () -> {
            var _ = new Action.Transfer(payment.recipient(), payment.amount(), 0, payment.memo());
          });
      return super.call();
    }

    private Payment getPayment() {
      if (request == null && recipient != null && amount != null) {
        return new Payment(recipient, amount, memo);
      }
      if (request != null
          && recipient == null
          && amount == null
          && memo.isEmpty()
          && !id.isChosen()) {
        return new Payment(request.recipient(), request.amount(), request.reference());
      }
      throw createUsageError(
          "give either --to and --amount, or --request without --to, --amount, --memo and --id");
    }

    @Override
    Set<KeyFile.Role> getRoles() {
      return Set.of(KeyFile.Role.SIGNING, KeyFile.Role.GRANT);
    }

    private int payUnderGrant(Grantee grantee) throws IOException {
      if (request != null || dryRun) {
        throw createUsageError(
            "a grant's key supports neither --request nor --dry-run. See what is left with: tarnwell wallet grant list");
      }
      UUID paymentId = id.getId();
      receipt.checkPath(debit -> grantee.listEquivalentIds(paymentId).contains(debit.id()));
      Payment payment = getPayment();
      printDiagnostic(
          "Paying %d to %s from %s. Its id is %s."
              .formatted(payment.amount(), payment.recipient(), grantee.getPayer(), paymentId));
      RequestResult result =
          waitForRequest(
              paymentId,
              grantee.sendPayment(
                  paymentId, payment.recipient(), payment.amount(), payment.memo()));
      receipt.saveReceiptOrWarn(result, this::printDiagnostic);
      return printRequestResult(result, paymentId);
    }

    @Override
    int runCommand(NetworkClient client, Wallet unlimited) throws IOException {
      Grantee grantee = granteeOptions.findGrantee(client, unlimited, key.getFile());
      return grantee != null
          ? runInGrantScope(
              id.getId(),
              () -> granteeOptions.resolveKey(grantee, unlimited, id.getId()),
              resolved -> payUnderGrant(feeLimit.applyLimit(resolved)))
          : payFromWallet(client, unlimited);
    }

    private int payFromWallet(NetworkClient client, Wallet unlimited) throws IOException {
      UUID paymentId = request != null ? request.id() : id.getId();
      // The id of an attempt differs from that of its request only in the last byte.
      receipt.checkPath(
          debit ->
              debit.wallet().equals(unlimited.getAddress().key())
                  && (request != null
                      ? debit.id().getMostSignificantBits() == paymentId.getMostSignificantBits()
                      : RequestIds.listEquivalentIds(paymentId).contains(debit.id())));
      Wallet wallet = feeLimit.applyLimit(unlimited);
      // Even if this run sends nothing, an earlier one with the same id may still apply.
      if (dryRun || (request == null && !id.isChosen())) {
        return sendPayment(client, wallet);
      }
      return reportTimeoutAsUnknown(
          paymentId,
          () -> sendPayment(client, wallet),
          request != null ? this::printRepeatableResult : this::printRequestResult);
    }

    /** Only the request's recipient can learn that another wallet has paid it. */
    private static void refuseFinishedRequest(
        Wallet wallet, PaymentRequest request, long ledgerTimeMillis) {
      if (wallet.getStatus(request).join().status() == RequestResult.Status.COMPLETED) {
        throw new CommandException("the payment request is paid already");
      }
      if (ledgerTimeMillis >= request.expiry().toEpochMilli()) {
        throw new CommandException("the payment request expired at " + request.expiry());
      }
    }

    private int previewRepeat(Payment payment, long fee, RequestResult earlier) {
      String status = earlier.status().name().toLowerCase(Locale.ROOT);
      if (earlier.status() != RequestResult.Status.COMPLETED
          && earlier.status() != RequestResult.Status.UNKNOWN) {
        throw new CommandException(
            "id=%s is used up: its payment ended as %s. To pay, give a new --id."
                .formatted(earlier.id(), status));
      }
      return printResult(
          new Preview(payment.recipient(), payment.amount(), fee, payment.memo(), true),
          "Would pay nothing: this payment was sent already, and its status is " + status + ".");
    }

    private int sendPayment(NetworkClient client, Wallet wallet) {
      Payment payment = getPayment();
      long fee = wallet.getFee().join();
      String terms =
          payment.amount() + " to " + payment.recipient() + ", plus a fee of " + fee + ".";
      if (dryRun) {
        // Without --max-fee, a dry run shows even an unusual fee.
        if (hasOption("--max-fee")) {
          var _ = wallet.createTransfer(payment).join();
        }
        GrantsView view = wallet.getGrants().readGrants().join();
        if (request != null) {
          refuseFinishedRequest(wallet, request, view.header().timeMillis());
        } else if (id.isChosen()) {
          Optional<RequestResult> earlier = wallet.checkPaymentId(id.getId(), payment).join();
          if (earlier.isPresent()) {
            return previewRepeat(payment, fee, earlier.get());
          }
        }
        long balance = view.getAvailable();
        if (payment.amount() > balance - fee) {
          throw new CommandException(
              "balance=%d does not cover amount=%d and fee=%d"
                  .formatted(balance, payment.amount(), fee));
        }
        if (!client.isWalletOpen(payment.recipient()).join()) {
          throw new CommandException(
              "the recipient's wallet is not open; check the address with its owner");
        }
        return printResult(
            new Preview(payment.recipient(), payment.amount(), fee, payment.memo(), null),
            "Would pay " + terms);
      }
      // An id that may have an outcome gets that outcome, whatever the fee.
      Action transfer =
          request == null && !id.isChosen() ? wallet.createTransfer(payment).join() : null;
      // A user who interrupts the command needs the id.
      printDiagnostic(
          "Paying " + terms + (request == null ? " Its id is " + id.getId() + "." : ""));
      RequestResult result =
          request != null
              ? wallet.payRequest(request).join()
              : waitForRequest(
                  id.getId(),
                  transfer == null
                      ? wallet.sendPayment(
                          id.getId(), payment.recipient(), payment.amount(), payment.memo())
                      : wallet.submitAction(id.getId(), transfer));
      receipt.saveReceiptOrWarn(result, this::printDiagnostic);
      return request != null ? printRepeatableResult(result) : printRequestResult(result);
    }
  }

  @Command(
      name = "status",
      description =
          "Look up a sent payment, a payment request or a received payment. Sends no payment.")
  static final class StatusCommand extends ReadSubcommand {
    @Option(
        names = "--id",
        paramLabel = "ID",
        description =
            "The UUID of a sent payment or a payment request, or with --from of a received payment.")
    private @Nullable UUID id;

    @Option(
        names = "--from",
        paramLabel = "ADDRESS",
        description = "The payer of a received payment.")
    private @Nullable Address payer;

    @Option(
        names = "--request",
        paramLabel = "URI",
        description =
            "A payment request, in place of --id. Its recipient also learns of its expiry.")
    private @Nullable PaymentRequest request;

    @Mixin private ReceiptOption receipt;

    @Mixin private GranteeOptions granteeOptions;

    @Override
    Set<KeyFile.Role> getRoles() {
      return Set.of(KeyFile.Role.values());
    }

    @Override
    int runCommand(NetworkClient client, Wallet wallet) throws IOException {
      receipt.checkPath();
      Grantee grantee = granteeOptions.findGrantee(client, wallet, key.getFile());
      UUID requestId = id;
      if (grantee == null) {
        return printStatus(getStatus(wallet).join());
      }
      if (requestId == null || request != null || payer != null) {
        throw createUsageError("with a grant's key, give --id without --request and --from");
      }
      return runInGrantScope(
          requestId,
          () -> granteeOptions.resolveKey(grantee, wallet, requestId),
          resolved -> printStatus(resolved.getStatus(requestId).join()));
    }

    private int printStatus(RequestResult result) throws IOException {
      receipt.saveReceipt(result);
      ResultProof outcome = result.outcome();
      if (outcome != null && outcome.result().findRequest() != null) {
        // Rows that have ended differently never get a common status.
        return printReport(RequestReport.createReport(result), result.detail() + ".");
      }
      return printReport(
          RequestReport.createReport(result),
          "no final status yet (%s). Ask again later. Only the payer may repeat the request, with the same id.%s"
              .formatted(
                  result.detail(),
                  id != null && payer == null
                      ? " For a received payment, add --from PAYER. For a deposit, repeat wallet deposit with this id."
                      : ""));
    }

    private CompletableFuture<RequestResult> getStatus(Wallet wallet) {
      if (id != null && request == null) {
        return payer == null ? wallet.getStatus(id) : wallet.getIncomingStatus(id, payer);
      }
      if (request != null && id == null && payer == null) {
        return wallet.getStatus(request);
      }
      throw createUsageError("give either --id, or --request without --id and --from");
    }
  }
}
