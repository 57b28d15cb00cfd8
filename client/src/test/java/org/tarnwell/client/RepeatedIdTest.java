package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.client.FakeNetwork.createProblem;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.api.Statement;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.SignedRequest;

/** An id applies once, and its final status never changes. */
class RepeatedIdTest extends NetworkFixture {
  @Test
  void version7IdIsSignedWithoutALookupAndAppliesOnce() {
    UUID id = RequestIds.createId();
    overrideAnswers(call -> call.call() instanceof Call.GetAbsence, null);
    RequestResult first = wallet.sendPayment(id, RECIPIENT, 5, "").join();
    assertThat(first.status()).isEqualTo(Status.COMPLETED);
    assertThat(wallet.sendPayment(id, RECIPIENT, 5, "").join()).isEqualTo(first);
    assertFailsWith(wallet.sendPayment(id, RECIPIENT, 6, ""), ProblemCode.CONFLICT);
    assertThat(listPayments()).hasSize(1);
  }

  @Test
  void repeatOfAVersion7IdGetsItsOutcomeFromALedgerThatAnswersNoSubmission() {
    UUID id = RequestIds.createId();
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    RequestResult first = wallet.sendPayment(id, RECIPIENT, 5, "").join();
    overrideAnswers(call -> call.call() instanceof Call.Submit, null);
    assertThat(wallet.sendPayment(id, RECIPIENT, 5, "").join()).isEqualTo(first);
    assertFailsWith(wallet.sendPayment(id, RECIPIENT, 6, ""), ProblemCode.CONFLICT);
  }

  private static final ClientOptions SHORT_TIMEOUT =
      ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(2));

  @TempDir Path directory;

  /** The client then sends no Cancel, so an expiry rests on the members' statements alone. */
  private void useKeyOnlyForReads() {
    client.removeWallet(wallet.getAddress());
    client.setDefaultViewKey(SENDER);
  }

  @Test
  void expiryNeedsAMajorityPastIt() {
    useKeyOnlyForReads();
    replaceAnswers(Call.Submit.class, (_, _) -> createProblem(ProblemCode.EXPIRED));
    network.behaviors.put(
        2,
        call ->
            call.call() instanceof Call.GetAbsence get
                ? source.signAbsence(2, get, 999)
                : createProblem(ProblemCode.EXPIRED));
    SignedRequest request = signPayment(100);
    assertThat(client.sendRequest(request, Duration.ofSeconds(1)).join().status())
        .isEqualTo(Status.UNKNOWN);
    assertThat(client.getStatus(request.request()).join().status()).isEqualTo(Status.UNKNOWN);

    source.chainHeight = 101;
    // Anyone can send the wallet a credit with the same id.
    source.saveResults(
        source.createEntry(SENDER.getPublicKey(), EntryType.CREDIT, 5, ID, RECIPIENT, 1, ""));
    assertThat(client.sendRequest(request).join().status()).isEqualTo(Status.EXPIRED);
    assertThat(client.getStatus(request.request()).join().status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void expiryWaitsForTheRepairOfTheRecipientsChannel() {
    openClient(LONG_BLOCK_MS, SHORT_TIMEOUT);
    useKeyOnlyForReads();
    replaceAnswers(Call.Submit.class, (_, _) -> createProblem(ProblemCode.EXPIRED));
    source.chainHeight = 101;
    SignedRequest request = signPayment(100);
    source.heldLedgers = List.of(RECIPIENT.ledger());
    assertThat(client.sendRequest(request).join().status()).isEqualTo(Status.UNKNOWN);
    assertThat(client.getStatus(request.request()).join().status()).isEqualTo(Status.UNKNOWN);

    source.heldLedgers = List.of(RECIPIENT.ledger() + 1);
    assertThat(client.sendRequest(request, Duration.ofSeconds(30)).join().status())
        .isEqualTo(Status.EXPIRED);
  }

  @Test
  void censoredCancelLeavesTheIdUnknownAndTheRequestExpired() {
    source.chainHeight = 101;
    replaceAnswers(Call.Submit.class, (_, _) -> createProblem(ProblemCode.OVERLOADED));
    network.behaviors.put(0, _ -> createProblem(ProblemCode.OVERLOADED));
    SignedRequest request = signPayment(100);
    assertThat(client.getStatus(request.request()).join().status()).isEqualTo(Status.EXPIRED);
    assertThat(client.sendRequest(request, Duration.ofSeconds(2)).join().status())
        .isEqualTo(Status.UNKNOWN);
  }

  @Test
  void provesExpiryWhileACensorKeepsTheEscalationSlotsFull() {
    useKeyOnlyForReads();
    source.chainHeight = 101;
    replaceAnswers(Call.Submit.class, (_, _) -> createProblem(ProblemCode.OVERLOADED));
    network.behaviors.put(0, _ -> createProblem(ProblemCode.OVERLOADED));
    assertThat(client.sendRequest(signPayment(100)).join().status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void falseExpiryOfAnOldEntryCompletes() {
    SignedRequest request = signPayment(100);
    source.applyTransfer(request.request(), network.ledgers.get(1));
    source.chainHeight = 101;
    network.behaviors.put(
        0,
        call ->
            createProblem(
                call.call() instanceof Call.Submit ? ProblemCode.EXPIRED : ProblemCode.NOT_FOUND));
    network.behaviors.put(
        2,
        _ ->
            FakeLedger.signStatement(
                2, new Statement.Absence(wallet.getAddress(), 101, List.of(ID))));
    assertThat(client.sendRequest(request).join().status()).isEqualTo(Status.COMPLETED);
    assertThat(client.getStatus(request.request()).join().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void memberThatFalselyClaimsAnOutcomeOnlyDelays() {
    network.behaviors.put(
        2,
        _ ->
            FakeLedger.signStatement(
                2, new Statement.Absence(wallet.getAddress(), 100, List.of())));
    assertThat(wallet.sendPayment(ID, RECIPIENT, 5, "").join().status())
        .isEqualTo(Status.COMPLETED);
  }

  /**
   * The ledger would forget an id saved at height 69 before a signature with expiry 130 expires.
   */
  @Test
  void signatureIsNotSentOnAnAbsenceAtAStaleHeight() {
    openClient(SHORT_BLOCK_MS, SHORT_TIMEOUT);
    replaceAnswers(
        Call.GetAbsence.class,
        (node, call) -> source.signAbsence(node, (Call.GetAbsence) call.call(), 69));
    assertThat(wallet.sendPayment(ID, RECIPIENT, 5, "").join().status()).isEqualTo(Status.UNKNOWN);
    assertThat(listSubmissions()).isEmpty();

    replaceAnswers(
        Call.GetAbsence.class,
        (node, call) -> source.signAbsence(node, (Call.GetAbsence) call.call(), 70));
    assertThat(client.sendIfAbsent(signPayment(130)).join().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void signatureIsNotSentWhenAllNodesDenyTheWallet() {
    openClient(SHORT_BLOCK_MS, SHORT_TIMEOUT);
    replaceAnswers(Call.class, (_, _) -> createProblem(ProblemCode.NOT_FOUND));
    assertThat(wallet.sendPayment(ID, RECIPIENT, 5, "").join().status()).isEqualTo(Status.UNKNOWN);
    assertThat(listSubmissions()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void expiredIdOfAPreparedRequestPaysNoRepeat(boolean checksAbsence, boolean loadsSecondKey) {
    SignedRequest request = signPayment(100);
    if (loadsSecondKey) {
      client.getWallet(wallet.getAddress(), FakeLedger.createSigner(12));
    }
    source.chainHeight = 101;
    CompletableFuture<RequestResult> result =
        checksAbsence ? client.sendIfAbsent(request) : client.sendRequest(request);
    assertThat(result.join().status()).isEqualTo(Status.EXPIRED);
    assertThat(client.sendRequest(request).join().status()).isEqualTo(Status.EXPIRED);
    assertThat(wallet.sendPayment(ID, RECIPIENT, 5, "").join().status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void expiredIdStaysExpiredForEveryProcess() throws IOException {
    Path keyFile = leavePendingPayment();
    source.chainHeight = 200;
    assertThat(client.loadWallet(keyFile).getStatus(ID).join().status()).isEqualTo(Status.EXPIRED);
    assertThat(directory.resolve("wallet.key.pending")).isEmptyDirectory();

    assertThat(client.loadWallet(keyFile).sendPayment(ID, RECIPIENT, 5, "").join().status())
        .isEqualTo(Status.EXPIRED);
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS);
    assertThat(wallet.sendPayment(ID, RECIPIENT, 5, "").join().status()).isEqualTo(Status.EXPIRED);
    assertThat(source.getState(SENDER.getPublicKey()).balance())
        .isEqualTo(FakeLedger.OPENING_BALANCE);
  }

  @Test
  void expiryIsNotReportedUntilTheIdIsUsedUp() throws IOException {
    Path keyFile = leavePendingPayment();
    source.chainHeight = 200;
    openClient(SHORT_BLOCK_MS, SHORT_TIMEOUT);
    replaceAnswers(Call.Submit.class, (_, _) -> createProblem(ProblemCode.EXPIRED));
    assertThat(client.loadWallet(keyFile).sendPayment(ID, RECIPIENT, 5, "").join().status())
        .isEqualTo(Status.UNKNOWN);
    assertThat(listSubmissions())
        .anyMatch(signed -> signed.request().action() instanceof Action.Cancel);
  }

  @Test
  void pendingRequestIsResentAndConflictsWithOtherContent() throws IOException {
    Wallet restarted = loadAfter(leavePendingPayment());
    assertFailsWith(restarted.sendPayment(ID, RECIPIENT, 6, ""), ProblemCode.CONFLICT);
    assertThat(restarted.sendPayment(ID, RECIPIENT, 5, "").join().status())
        .isEqualTo(Status.COMPLETED);
    assertThat(listSubmissions().map(sent -> sent.request().withExpiry(0)).distinct()).hasSize(1);
    assertThat(listSubmissions()).allMatch(sent -> sent.request().expiry() <= 130);
    assertThat(directory.resolve("wallet.key.pending")).isEmptyDirectory();
  }

  /**
   * A new request would have expiry=140, and could apply after the stored one is proven expired.
   */
  @Test
  void resentRequestIsRenewedUpToItsStoredExpiry() throws IOException {
    Wallet restarted = loadAfter(leavePendingPayment());
    replaceAnswers(
        Call.Submit.class,
        (node, call) -> {
          long expiry = ((Call.Submit) call.call()).request().request().expiry();
          if (expiry >= 130) {
            return network.answerByRole(node, call);
          }
          source.chainHeight = Math.max(source.chainHeight, expiry + 1);
          return createProblem(ProblemCode.EXPIRED);
        });

    assertThat(restarted.sendPayment(ID, RECIPIENT, 5, "").join().status())
        .isEqualTo(Status.COMPLETED);
    assertThat(listSubmissions().mapToLong(sent -> sent.request().expiry()).max()).hasValue(130);
    assertThat(listSubmissions().map(sent -> sent.request().withExpiry(0)).distinct()).hasSize(1);
  }

  @Test
  void mistakenPendingRepeatDoesNotHideTheOriginal() throws IOException {
    Wallet restarted = loadAfter(leavePendingPayment());
    RequestResult original = wallet.sendPayment(ID, RECIPIENT, 6, "").join();
    assertThat(restarted.sendPayment(ID, RECIPIENT, 6, "").join()).isEqualTo(original);
  }

  @Test
  void paymentByIdReadsNoHistory() {
    source.appendCredits(SENDER.getPublicKey(), 100);
    assertThat(wallet.sendPayment(ID, RECIPIENT, 5, "").join().status())
        .isEqualTo(Status.COMPLETED);
    assertThat(network.receivedCalls).noneMatch(call -> call.call() instanceof Call.Read);
  }

  @Test
  void expiredOutboxSharesPollsAndReadsNoHistory() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    source.chainHeight = 200;
    List<SignedRequest> outbox =
        IntStream.range(0, 3000)
            .mapToObj(
                index ->
                    wallet.signRequest(
                        new UUID(2, index), 130, new Action.Transfer(RECIPIENT, 1, 1, "")))
            .toList();
    List<CompletableFuture<RequestResult>> results =
        outbox.stream().map(client::sendRequest).toList();
    assertThat(results.stream().map(result -> result.join().status()).distinct())
        .containsExactly(Status.EXPIRED);
    assertThat(network.receivedCalls).noneMatch(call -> call.call() instanceof Call.Read);
    assertThat(network.receivedCalls)
        .anyMatch(call -> call.call() instanceof Call.GetAbsence get && get.ids().size() > 1);
  }

  private Wallet loadAfter(Path keyFile) throws IOException {
    source.chainHeight = 110;
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS);
    return client.loadWallet(keyFile);
  }

  /** Returns the key file of a process that ended while its payment was unanswered. */
  private Path leavePendingPayment() throws IOException {
    Path keyFile = directory.resolve("wallet.key");
    KeyFiles.writeKeyFile(keyFile, Hashing.hashBytes(new byte[] {10}).getArray(), 0);
    replaceAnswers(Call.Submit.class, (_, _) -> null);
    CompletableFuture<RequestResult> payment =
        client.loadWallet(keyFile).sendPayment(ID, RECIPIENT, 5, "");
    waitUntil(() -> listSubmissions().findAny().isPresent());
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS);
    assertThat(payment).failsWithin(Duration.ofSeconds(60));
    SignedRequest lost = listSubmissions().findFirst().orElseThrow();
    // A late attempt of the closed client must not apply.
    replaceAnswers(
        Call.Submit.class,
        (node, call) ->
            source.chainHeight == 100 && call.call().equals(new Call.Submit(lost))
                ? null
                : network.answerByRole(node, call));
    return keyFile;
  }

  private void replaceAnswers(
      Class<? extends Call> type, BiFunction<Integer, LedgerCall, Answer> behavior) {
    for (int node : List.of(0, 2, 3, 4)) {
      network.behaviors.put(
          node,
          call ->
              type.isInstance(call.call())
                  ? behavior.apply(node, call)
                  : network.answerByRole(node, call));
    }
  }
}
