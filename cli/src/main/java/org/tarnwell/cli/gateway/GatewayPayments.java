package org.tarnwell.cli.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.gateway.Messages.FinalStatus;
import org.tarnwell.cli.gateway.Messages.GrantInfo;
import org.tarnwell.cli.gateway.Messages.NewCapture;
import org.tarnwell.cli.gateway.Messages.NewGrant;
import org.tarnwell.cli.gateway.Messages.NewGrantPayment;
import org.tarnwell.cli.gateway.Messages.NewHold;
import org.tarnwell.cli.gateway.Messages.NewPayment;
import org.tarnwell.cli.gateway.Messages.NewRefund;
import org.tarnwell.cli.gateway.Messages.NewSplit;
import org.tarnwell.cli.gateway.Messages.NewWithdrawal;
import org.tarnwell.cli.gateway.Messages.Outcome;
import org.tarnwell.cli.gateway.Messages.PaymentOutcome;
import org.tarnwell.cli.gateway.Operation.Input;
import org.tarnwell.client.ClientException;
import org.tarnwell.client.Grantee;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Payment;
import org.tarnwell.client.RequestIds;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.GrantTerms;
import org.tarnwell.server.http.ApiException;

/**
 * The operations that move or reserve money. Each passes its Idempotency-Key to the ledger as a
 * request id, and stores nothing. Thread-safe; its methods block.
 */
record GatewayPayments(NetworkClient client, GatewayConfig config, GatewayWallets wallets) {
  Outcome sendPayment(Input input) {
    NewPayment body = input.getBody(NewPayment.class);
    Wallet wallet = getSender(input);
    Payment payment = new Payment(body.to(), body.amount(), getMemo(body.memo()));
    try {
      return awaitOutcome(
          wallet.sendPayment(
              input.getRequestId(), payment.recipient(), payment.amount(), payment.memo()));
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof ClientException denial
          && denial.getCode() == ProblemCode.UNAUTHORIZED) {
        return createOutcome(
            wallet
                .findDebitedPayment(input.getRequestId(), payment)
                .join()
                .orElseThrow(() -> failure));
      }
      throw failure;
    }
  }

  Outcome sendSplit(Input input) {
    UUID id = input.getRequestId();
    List<Payment> rows =
        input.getBody(NewSplit.class).payments().stream()
            .map(row -> new Payment(row.to(), row.amount(), getMemo(row.memo())))
            .toList();
    List<Outcome> outcomes =
        getSender(input).submitSplit(id, rows).join().stream()
            .map(GatewayPayments::createOutcome)
            .toList();
    if (outcomes.stream().allMatch(row -> row.id().equals(id))) {
      return outcomes.getFirst();
    }
    List<PaymentOutcome> payments = new ArrayList<>();
    Outcome decisive = outcomes.getFirst();
    for (Outcome row : outcomes) {
      decisive = decisive.status() == FinalStatus.COMPLETED ? row : decisive;
      int rowIndex = payments.size();
      payments.add(
          new PaymentOutcome(
              RequestIds.deriveSplitRowId(id, rowIndex),
              row.status(),
              row.reason(),
              rows.get(rowIndex).amount(),
              Objects.requireNonNullElse(row.fee(), 0L)));
    }
    if (decisive.status() != FinalStatus.COMPLETED
        && payments.stream().anyMatch(row -> row.status() == FinalStatus.COMPLETED)) {
      throw new PartialSplitException(id, payments);
    }
    return new Outcome(id, decisive.status(), decisive.reason(), null, null, null, payments);
  }

  Outcome sendWithdrawal(Input input) {
    NewWithdrawal body = input.getBody(NewWithdrawal.class);
    return awaitOutcome(
        getSender(input).withdrawFunds(input.getRequestId(), body.account(), body.amount()));
  }

  Outcome refundPayment(Input input) {
    Wallet wallet = wallets.getWallet(input);
    String refundId = input.getRequestId().toString();
    Result.Posting credit = wallet.findCredit(parseId(input), parsePayer(input)).join();
    long amount = input.getBody(NewRefund.class).amount();
    if (amount > credit.amount()) {
      throw new ApiException(
          ProblemCode.CONFLICT,
          "amount=%d exceeds the payment's amount=%d; nothing was sent"
              .formatted(amount, credit.amount()));
    }
    return awaitOutcome(wallet.refundOnce(credit, amount, refundId));
  }

  Outcome createGrant(Input input) {
    NewGrant body = input.getBody(NewGrant.class);
    GrantTerms terms = GrantTerms.createGrant(body.key(), body.limit());
    if (body.periodSeconds() != null) {
      terms = terms.withPeriod(Duration.ofSeconds(body.periodSeconds()));
    }
    if (body.maxAmount() != null) {
      terms = terms.withMaxAmount(body.maxAmount());
    }
    if (body.to() != null) {
      terms = terms.withPayee(body.to());
    }
    if (body.expiresInSeconds() != null) {
      terms = terms.withLifetime(Duration.ofSeconds(body.expiresInSeconds()));
    }
    return sendTerms(input, terms);
  }

  Outcome createHold(Input input) {
    NewHold body = input.getBody(NewHold.class);
    GrantTerms terms =
        GrantTerms.createHold(
            body.key(), body.to(), body.amount(), Duration.ofSeconds(body.expiresInSeconds()));
    return sendTerms(input, body.hashLock() == null ? terms : terms.withHashLock(body.hashLock()));
  }

  private Outcome sendTerms(Input input, GrantTerms terms) {
    return awaitOutcome(getSender(input).getGrants().createGrant(input.getRequestId(), terms));
  }

  Outcome revokeGrant(Input input) {
    return awaitOutcome(
        getSender(input).getGrants().revokeGrant(input.getRequestId(), parseId(input)));
  }

  /** A grant must not pass for a hold, since it reserves nothing. */
  GrantInfo readGrant(Input input, boolean isHold) {
    return getGrantee(input)
        .readGrant()
        .join()
        .filter(grant -> grant.terms().isHold() == isHold)
        .map(GrantInfo::createInfo)
        .orElseThrow(
            () ->
                new ApiException(
                    ProblemCode.NOT_FOUND,
                    "the payer has no open %s with id=%s for this wallet's key"
                        .formatted(isHold ? "hold" : "grant", parseId(input))));
  }

  Outcome sendGrantPayment(Input input) {
    NewGrantPayment body = input.getBody(NewGrantPayment.class);
    return awaitOutcome(
        getGrantee(input)
            .withAliases(input.listIdAliases())
            .sendPayment(
                input.getRequestId(),
                getPayee(input, body.to()),
                body.amount(),
                getMemo(body.memo())));
  }

  Outcome captureHold(Input input) {
    NewCapture body = input.getBody(NewCapture.class);
    boolean isFinal = Objects.requireNonNullElse(body.isFinal(), false);
    return awaitOutcome(
        getGrantee(input)
            .withAliases(input.listIdAliases())
            .captureHold(
                input.getRequestId(),
                getPayee(input, body.to()),
                body.amount(),
                getMemo(body.memo()),
                isFinal));
  }

  Outcome releaseHold(Input input) {
    return awaitOutcome(
        getGrantee(input).withAliases(input.listIdAliases()).releaseGrant(input.getRequestId()));
  }

  private Wallet getSender(Input input) {
    return wallets.getWallet(input).withAliases(input.listIdAliases());
  }

  private Grantee getGrantee(Input input) {
    Grantee grantee =
        client.getGrantee(parsePayer(input), parseId(input), wallets.getWallet(input).getSigner());
    return config.maxFee() == null ? grantee : grantee.withMaxFee(config.maxFee());
  }

  /** Returns payee, or without one the wallet that the path names. */
  private Address getPayee(Input input, @Nullable Address payee) {
    return payee == null ? wallets.getWallet(input).getAddress() : payee;
  }

  private static Address parsePayer(Input input) {
    return input.parseParameter("payer", Address::parseAddress);
  }

  private static UUID parseId(Input input) {
    return input.parseParameter("id", ApiException::parseUuid);
  }

  private static String getMemo(@Nullable String memo) {
    return Objects.requireNonNullElse(memo, "");
  }

  private static Outcome awaitOutcome(CompletableFuture<RequestResult> future) {
    return createOutcome(future.join());
  }

  private static Outcome createOutcome(RequestResult result) {
    if (result.status() == RequestResult.Status.UNKNOWN) {
      throw new ApiException(
          ProblemCode.TIMEOUT,
          "the request may still apply; repeat it with the same Idempotency-Key: "
              + result.detail());
    }
    Result.Posting entry = result.getEntry();
    return new Outcome(
        result.id(),
        FinalStatus.valueOf(result.status().name()),
        result.getReason(),
        entry == null ? null : entry.amount(),
        entry == null ? null : entry.fee(),
        result.slotFee() == 0 ? null : result.slotFee(),
        null);
  }
}
