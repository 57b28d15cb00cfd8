package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** A client and a wallet on ledger 0 of a {@link FakeNetwork}. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class NetworkFixture {
  static final int SHORT_BLOCK_MS = 400;

  /** No escalation timer fires within a test, so every escalation has another cause. */
  static final int LONG_BLOCK_MS = 3_600_000;

  static final Signer SENDER = FakeLedger.createSigner(10);
  static final Signer RECIPIENT_KEY = FakeLedger.createSigner(11);
  static final Address RECIPIENT = new Address(1, RECIPIENT_KEY.getPublicKey());
  static final UUID ID = new UUID(1, 2);

  FakeNetwork network;
  FakeLedger source;
  NetworkClient client;
  Wallet wallet;

  @BeforeEach
  void startNetwork() throws IOException {
    network = new FakeNetwork();
    source = network.ledgers.getFirst();
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS);
  }

  @AfterEach
  void stopNetwork() {
    client.close();
    network.close();
  }

  void openClient(int blockIntervalMs, ClientOptions options) {
    if (client != null) {
      client.close();
    }
    client = network.openClient(blockIntervalMs, options);
    wallet = client.getWallet(0, SENDER);
  }

  SignedRequest signPayment(long expiry) {
    return wallet.signRequest(ID, expiry, new Action.Transfer(RECIPIENT, 5, 1, ""));
  }

  /** Pays RECIPIENT as a client that checks no id would. */
  void sendRawPayment(Wallet payer, UUID id, long amount, String memo) {
    Action transfer = new Action.Transfer(RECIPIENT, amount, 1, memo);
    assertThat(client.sendRequest(payer.signRequest(id, 130, transfer)).join().status())
        .isEqualTo(RequestResult.Status.COMPLETED);
  }

  Stream<SignedRequest> listSubmissions() {
    return network.receivedCalls.stream()
        .map(LedgerCall::call)
        .filter(Call.Submit.class::isInstance)
        .map(call -> ((Call.Submit) call).request());
  }

  /** Requires that the only submitted request is the empty part that dates the batch. */
  void assertOnlyBatchStartIsSent(UUID batchUuid) {
    UUID partId = RequestIds.derivePartId(batchUuid, 0);
    assertThat(listSubmissions().map(SignedRequest::request))
        .isNotEmpty()
        .allMatch(
            request -> request.id().equals(partId) && request.action() instanceof Action.Cancel);
  }

  /** Returns the submitted parts of batches that have rows, each once. */
  Stream<Request> listParts() {
    return listSubmissions()
        .map(SignedRequest::request)
        .filter(request -> request.action() instanceof Action.MultiTransfer)
        .distinct();
  }

  Stream<Action.Row> listSubmittedRows() {
    return listParts().flatMap(part -> getRows(part).stream()).distinct();
  }

  /** Returns the rows without the claim. */
  static List<Action.Row> getRows(Request part) {
    return part.listRows().stream().filter(row -> !LegacyClaims.isClaim(row.recipient())).toList();
  }

  /** Returns the request that call submits if it is a part with rows, and otherwise null. */
  static Request findPart(LedgerCall call) {
    return call.call() instanceof Call.Submit submit
            && submit.request().request().action() instanceof Action.MultiTransfer
        ? submit.request().request()
        : null;
  }

  /** Makes every node give each call that isAffected the answer, or none if that is null. */
  void overrideAnswers(Predicate<LedgerCall> isAffected, Answer answer) {
    for (int node = 0; node < FakeLedger.NODES.size(); node++) {
      int nodeId = node;
      network.behaviors.put(
          node, call -> isAffected.test(call) ? answer : network.answerByRole(nodeId, call));
    }
  }

  /** Returns the debits of SENDER that have no refund. */
  List<Payment> listPayments() {
    Map<UUID, Payment> payments = new LinkedHashMap<>();
    for (Result.WalletEntry entry : source.listEntries(SENDER.getPublicKey())) {
      if (entry.type() == EntryType.DEBIT) {
        payments.put(entry.id(), new Payment(entry.counterparty(), entry.amount(), entry.memo()));
      } else if (entry.type() == EntryType.REFUND) {
        payments.remove(entry.id());
      }
    }
    return List.copyOf(payments.values());
  }

  /** The test's timeout bounds the wait. */
  static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      LockSupport.parkNanos(2_000_000);
      assertThat(Thread.currentThread().isInterrupted()).isFalse();
    }
  }

  static void assertFailsWith(CompletableFuture<?> future, ProblemCode code) {
    assertThatThrownBy(future::join)
        .cause()
        .isInstanceOfSatisfying(
            ClientException.class, exception -> assertThat(exception.getCode()).isEqualTo(code));
  }
}
