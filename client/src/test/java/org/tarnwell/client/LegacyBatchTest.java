package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.api.Statement;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;

/** Batches that a client without parts has begun, or is still paying. */
class LegacyBatchTest extends NetworkFixture {
  private static final UUID BATCH_UUID = BatchIds.deriveBatchUuid("March");
  private static final Address OTHER = new Address(1, FakeLedger.createSigner(12).getPublicKey());
  private static final Payment SALARY = new Payment(RECIPIENT, 5, "salary");
  private static final Payment MOVED_SALARY = new Payment(OTHER, 5, "salary");
  private static final Payment BONUS = new Payment(RECIPIENT, 7, "bonus");
  private static final long EXPIRY = 130;

  @BeforeEach
  void stopChainClock() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
  }

  private CompletableFuture<List<RequestResult>> sendRows(Payment... rows) {
    return wallet.sendBatch("March", List.of(rows), (_, _) -> {});
  }

  private Request createRowRequest(Payment row, int slotIndex) {
    UUID id = RequestIds.deriveRowId(BATCH_UUID, row.recipient(), BigInteger.valueOf(slotIndex));
    return new Request(
        wallet.getAddress(),
        id,
        EXPIRY,
        new Action.Transfer(row.recipient(), row.amount(), 1, row.memo()));
  }

  private void applyRow(Payment row, int slotIndex) {
    source.applyTransfer(createRowRequest(row, slotIndex), network.ledgers.get(1));
  }

  private static String hashSalary() {
    byte[] rows = (RECIPIENT + ":5:73616c617279").getBytes(StandardCharsets.UTF_8);
    return HexFormat.of().formatHex(Hashing.hashBytes(rows).getArray());
  }

  /** Commits a record of a run whose only row is SALARY. */
  private void commitRecord(String kind, int index) {
    String memo = kind + " 0123456789ab 1 " + hashSalary();
    Action record = new Action.Transfer(wallet.getAddress(), Long.MAX_VALUE, 0, memo);
    UUID id = RequestIds.deriveId(BATCH_UUID, "claim:" + index);
    source.applyTransfer(new Request(wallet.getAddress(), id, EXPIRY, record), source);
  }

  @Test
  void editIsRefusedUntilTheClaimHasExpired() {
    commitRecord("claim", 0);
    source.chainHeight = EXPIRY;
    assertFailsWith(wallet.reviewBatch("March", List.of(MOVED_SALARY)), ProblemCode.CONFLICT);
    assertThatThrownBy(sendRows(MOVED_SALARY)::join).hasMessageContaining("wait 1 blocks");
    assertThat(listPayments()).isEmpty();

    source.chainHeight++;
    sendRows(MOVED_SALARY).join();
    assertThat(listPayments()).containsExactly(MOVED_SALARY);
  }

  @Test
  void editIsRefusedForEverIfTheEarlierSignatureAppliesAtLast() {
    commitRecord("claim", 0);
    source.chainHeight = EXPIRY;
    applyRow(SALARY, 0);
    source.chainHeight++;
    assertThatThrownBy(sendRows(MOVED_SALARY)::join).hasMessageContaining("already sent amount=5");
    assertThat(listPayments()).containsExactly(SALARY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void claimOfOtherRowsAfterTheReviewStopsTheRun(boolean isReleased) {
    Consumer<BatchReview> runEarlierRelease =
        _ -> {
          commitRecord("claim", 0);
          applyRow(SALARY, 0);
          if (isReleased) {
            commitRecord("release", 1);
          }
        };
    assertFailsWith(
        wallet.sendBatch("March", List.of(MOVED_SALARY), runEarlierRelease, (_, _) -> {}),
        ProblemCode.CONFLICT);
    assertThat(listPayments()).containsExactly(SALARY);
  }

  @Test
  void claimOfOtherRowsAfterTheReviewStopsAnAtomicRun() {
    Wallet atomic = wallet.withAtomicBatches();
    assertFailsWith(
        atomic.sendBatch(
            "March", List.of(MOVED_SALARY), _ -> commitRecord("claim", 0), (_, _) -> {}),
        ProblemCode.CONFLICT);
    assertThat(listParts()).isEmpty();
  }

  @Test
  void atomicPartFollowsAClaimThatExpiresWithIt() {
    wallet.withAtomicBatches().sendBatch("March", List.of(SALARY), (_, _) -> {}).join();
    UUID id = RequestIds.deriveId(BATCH_UUID, "claim:0");
    Request claim = source.outcomes.get(id).proof().result().findRequest();
    assertThat(((Action.Transfer) claim.action()).memo()).endsWith(" 1 " + hashSalary());
    assertThat(listParts().map(Request::expiry)).containsExactly(claim.expiry());
  }

  @Test
  void claimOfEqualRowsAfterTheReviewStopsNoRun() {
    wallet.sendBatch("March", List.of(SALARY), _ -> commitRecord("claim", 0), (_, _) -> {}).join();
    assertThat(listPayments()).containsExactly(SALARY);
  }

  @Test
  void partTakesTheNextIndexWithAClaimOfAllRows() {
    commitRecord("release", 0);
    sendRows(SALARY).join();
    Result record =
        source.outcomes.get(RequestIds.deriveId(BATCH_UUID, "claim:1")).proof().result();
    assertThat(((Action.Transfer) ((Result.Rejection) record).request().action()).memo())
        .matches("claim [0-9a-f]{12} 1 " + hashSalary());
  }

  @Test
  void releasedClaimRefusesNoEdit() {
    commitRecord("claim", 0);
    commitRecord("release", 1);
    sendRows(MOVED_SALARY).join();
    assertThat(listPayments()).containsExactly(MOVED_SALARY);
  }

  @Test
  void appendedRowNeedsNoWait() {
    commitRecord("claim", 0);
    sendRows(SALARY, BONUS).join();
    assertThat(listPayments()).containsExactly(SALARY, BONUS);
  }

  /** Release 0.2 signs a recipient's first row at slot 0, without a claim. */
  @ParameterizedTest
  @ValueSource(longs = {5, 6})
  void signatureInFlightCannotApplyOnceAPartHasPaidItsRecipient(long amount) {
    Payment row = new Payment(RECIPIENT, amount, "salary");
    sendRows(row).join();
    applyRow(SALARY, 0);
    assertThat(listPayments()).containsExactly(row);
  }

  @Test
  void signatureThatAppliesAfterTheReviewPaysItsRow() {
    List<RequestResult> results =
        wallet
            .sendBatch("March", List.of(BONUS, SALARY), _ -> applyRow(SALARY, 0), (_, _) -> {})
            .join();
    assertThat(results).extracting(RequestResult::isRepeat).containsExactly(false, true);
    assertThat(listPayments()).containsExactly(SALARY, BONUS);
  }

  @Test
  void signatureOfAnEditedRowThatAppliesAfterTheReviewStopsTheRun() {
    assertFailsWith(
        wallet.sendBatch("March", List.of(BONUS), _ -> applyRow(SALARY, 0), (_, _) -> {}),
        ProblemCode.CONFLICT);
    assertThat(listPayments()).containsExactly(SALARY);
  }

  @Test
  void rowThatWasPaidAfterRejectionsIsFoundWithoutItsRecipient() {
    commitRejections();
    applyRow(SALARY, 6);
    assertThatThrownBy(sendRows(MOVED_SALARY)::join).hasMessageContaining("already sent amount=5");
  }

  /** Rejects slots 0 to 2, so that a payment has a slot that is not among the first ones. */
  private List<UUID> commitRejections() {
    List<Request> requests =
        Stream.of(0, 1, 2).map(index -> createRowRequest(SALARY, index)).toList();
    for (Request request : requests) {
      source.saveOutcome(request.id(), new Result.Rejection(request, Reason.INSUFFICIENT_FUNDS));
    }
    return requests.stream().map(Request::id).toList();
  }

  @Test
  void liarAndLaggingMemberHideNoRejectedSlot() {
    List<UUID> hiddenIds = commitRejections();
    applyRow(SALARY, 6);
    // Node 2 lies, node 3 lags, and node 4 answers no poll that has a hidden id.
    for (int node : List.of(2, 3, 4)) {
      network.behaviors.put(
          node,
          call ->
              switch (call.call()) {
                case Call.GetAbsence get when get.ids().stream().anyMatch(hiddenIds::contains) ->
                    node == 4
                        ? FakeNetwork.createProblem(ProblemCode.UNAVAILABLE)
                        : FakeLedger.signStatement(
                            node,
                            new Statement.Absence(
                                wallet.getAddress(), source.chainHeight, get.ids()));
                case Call.GetCommit _ when node == 3 ->
                    FakeNetwork.createProblem(ProblemCode.UNAVAILABLE);
                default -> network.answerByRole(node, call);
              });
    }
    CompletableFuture<?> edited = sendRows(MOVED_SALARY);
    waitUntil(() -> edited.isDone() || countPolls(hiddenIds.getFirst()) > 9);
    network.behaviors.clear();
    assertThatThrownBy(edited::join).hasMessageContaining("already sent amount=5");
    assertThat(listPayments()).containsExactly(SALARY);
  }

  private long countPolls(UUID id) {
    return network.receivedCalls.stream()
        .filter(call -> call.call() instanceof Call.GetAbsence get && get.ids().contains(id))
        .count();
  }
}
