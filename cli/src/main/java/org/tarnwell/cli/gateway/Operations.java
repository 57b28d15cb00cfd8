package org.tarnwell.cli.gateway;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.gateway.Messages.EventPage;
import org.tarnwell.cli.gateway.Messages.GatewayStatus;
import org.tarnwell.cli.gateway.Messages.GrantInfo;
import org.tarnwell.cli.gateway.Messages.History;
import org.tarnwell.cli.gateway.Messages.NewCapture;
import org.tarnwell.cli.gateway.Messages.NewGrant;
import org.tarnwell.cli.gateway.Messages.NewGrantPayment;
import org.tarnwell.cli.gateway.Messages.NewHold;
import org.tarnwell.cli.gateway.Messages.NewPayment;
import org.tarnwell.cli.gateway.Messages.NewRefund;
import org.tarnwell.cli.gateway.Messages.NewSplit;
import org.tarnwell.cli.gateway.Messages.NewWallet;
import org.tarnwell.cli.gateway.Messages.NewWithdrawal;
import org.tarnwell.cli.gateway.Messages.Outcome;
import org.tarnwell.cli.gateway.Messages.WalletInfo;
import org.tarnwell.cli.gateway.Operation.Input;
import org.tarnwell.cli.wallet.StatementDocument;

/** The table of the gateway's routes. */
final class Operations {
  private static final String WALLET = "/v1/wallets/{wallet}";
  private static final String PAYER = WALLET + "/payers/{payer}";

  private Operations() {}

  static List<Operation> listOperations(
      GatewayWallets wallets, GatewayPayments payments, GatewayEvents events) {
    return List.of(
        new Operation(
            "createWallet",
            "POST /v1/wallets",
            "Open the wallet with this ledger and name, unless it is open",
            NewWallet.class,
            WalletInfo.class,
            wallets::createWallet),
        createRead(
            "getWallet",
            WALLET,
            "Get a wallet's balance, and the grants and holds that it has given",
            WalletInfo.class,
            wallets::readWallet),
        createRead(
            "getHistory",
            WALLET + "/history?after&limit",
            "List a wallet's entries, oldest first",
            History.class,
            wallets::readHistory),
        createRead(
            "getStatement",
            WALLET + "/statement?from&to&after&limit",
            "Get a period's opening and closing balances, and its entries with their origins",
            StatementDocument.class,
            wallets::readStatement),
        createWrite(
            "sendPayment", WALLET + "/payments", "Pay", NewPayment.class, payments::sendPayment),
        createWrite(
            "sendSplit",
            WALLET + "/splits",
            "Debit up to 256 payments, or none",
            NewSplit.class,
            payments::sendSplit),
        createWrite(
            "sendWithdrawal",
            WALLET + "/withdrawals",
            "Pay an account on the settlement chain",
            NewWithdrawal.class,
            payments::sendWithdrawal),
        createWrite(
            "refundPayment",
            PAYER + "/payments/{id}/refunds",
            "Refund a received payment, or a part of it",
            NewRefund.class,
            payments::refundPayment),
        createWrite(
            "createGrant",
            WALLET + "/grants",
            "Let a key pay from this wallet, within limits",
            NewGrant.class,
            payments::createGrant),
        createWrite(
            "revokeGrant",
            WALLET + "/grants/{id}/revoke",
            "End a grant of this wallet",
            null,
            payments::revokeGrant),
        createWrite(
            "createHold",
            WALLET + "/holds",
            "Reserve an amount of this wallet for one payee",
            NewHold.class,
            payments::createHold),
        createRead(
            "getReceivedGrant",
            PAYER + "/grants/{id}",
            "Get an open grant that the payer has given to this wallet's key",
            GrantInfo.class,
            input -> payments.readGrant(input, false)),
        createWrite(
            "sendGrantPayment",
            PAYER + "/grants/{id}/payments",
            "Pay from the payer's wallet under its grant",
            NewGrantPayment.class,
            payments::sendGrantPayment),
        createRead(
            "getReceivedHold",
            PAYER + "/holds/{id}",
            "Get an open hold that the payer has given to this wallet's key",
            GrantInfo.class,
            input -> payments.readGrant(input, true)),
        createWrite(
            "captureHold",
            PAYER + "/holds/{id}/captures",
            "Capture a hold, or a part of it",
            NewCapture.class,
            payments::captureHold),
        createWrite(
            "releaseHold",
            PAYER + "/holds/{id}/release",
            "Free the rest of a hold",
            null,
            payments::releaseHold),
        createRead(
            "listEvents",
            "/v1/events?cursor&limit",
            "List the events of all wallets. Each is also the payload of a webhook",
            EventPage.class,
            events::readEvents),
        createRead(
            "getStatus",
            "/v1/status",
            "Get the progress of the webhooks",
            GatewayStatus.class,
            _ -> events.getStatus()));
  }

  private static Operation createRead(
      String id,
      String path,
      String summary,
      Class<? extends Record> responseType,
      Function<Input, Record> handler) {
    return new Operation(id, "GET " + path, summary, null, responseType, handler);
  }

  private static Operation createWrite(
      String id,
      String path,
      String summary,
      @Nullable Class<? extends Record> bodyType,
      Function<Input, Record> handler) {
    return new Operation(id, "POST " + path, summary, bodyType, Outcome.class, handler);
  }
}
