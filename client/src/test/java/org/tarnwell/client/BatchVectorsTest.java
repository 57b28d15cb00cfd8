package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;

/** Runs test-vectors/batches.json. */
class BatchVectorsTest extends NetworkFixture {
  record Vectors(
      List<BatchId> batchIds,
      List<String> refusedBatchIds,
      List<KeyChangeId> keyChangeIds,
      String batchId,
      Address recipient,
      List<Run> runs,
      Claim claim) {}

  record KeyChangeId(KeyFile.Role role, PublicKey key, int slot, UUID id) {}

  record Claim(
      List<Row> rows,
      UUID id,
      String digest,
      UUID rowLogId,
      String rowLogDigest,
      String fingerprints,
      FingerprintRecord fingerprintRecord) {}

  record FingerprintRecord(String nonce, int index, UUID id) {}

  record BatchId(String text, UUID uuid) {}

  record Run(
      String name,
      List<UsedSlot> ledger,
      List<Row> rows,
      List<BatchReview.Status> review,
      List<SentRow> sent,
      @Nullable Integer refusedRow) {}

  record UsedSlot(int slot, long amount, String memo, RequestResult.Status status) {}

  record Row(long amount, String memo) {}

  record SentRow(int row, UUID id) {}

  private static Vectors readVectors() throws IOException {
    Path file = Path.of(System.getProperty("tarnwell.root"), "test-vectors", "batches.json");
    return Json.readValue(Vectors.class, Files.readAllBytes(file));
  }

  static Stream<Named<Run>> listRuns() throws IOException {
    return readVectors().runs.stream().map(run -> Named.of(run.name, run));
  }

  @Test
  void derivesTheBatchUuids() throws IOException {
    for (BatchId batchId : readVectors().batchIds) {
      assertThat(BatchIds.deriveBatchUuid(batchId.text)).as(batchId.text).isEqualTo(batchId.uuid);
    }
    for (String invalid : List.of("", " \u00a0", "M\uFFFDrz", "\uD800")) {
      assertThatThrownBy(() -> BatchIds.deriveBatchUuid(invalid))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void refusesNamesThatRuntimesReadDifferently() throws IOException {
    assertThat(readVectors().refusedBatchIds)
        .isNotEmpty()
        .allSatisfy(
            name ->
                assertThatThrownBy(() -> BatchIds.deriveBatchUuid(name))
                    .hasMessageContaining("clients read differently"));
  }

  @Test
  void derivesTheIdsOfKeyChanges() throws IOException {
    assertThat(readVectors().keyChangeIds)
        .isNotEmpty()
        .allSatisfy(
            change ->
                assertThat(
                        change.role == KeyFile.Role.VIEW
                            ? RequestIds.deriveViewKeyId(change.key, change.slot)
                            : RequestIds.deriveRecoveryId(change.key, change.slot))
                    .isEqualTo(change.id));
  }

  @Test
  void commitsTheClaim() throws IOException {
    Vectors vectors = readVectors();
    List<Payment> rows =
        vectors.claim.rows.stream()
            .map(row -> new Payment(vectors.recipient, row.amount, row.memo))
            .toList();
    wallet.sendBatch(vectors.batchId, rows, (_, _) -> {}).join();
    List<Request> requests = listSubmissions().map(signed -> signed.request()).distinct().toList();
    assertThat(requests)
        .extracting(Request::id)
        .startsWith(vectors.claim.rowLogId, vectors.claim.id);
    assertThat(((Action.Transfer) requests.getFirst().action()).memo())
        .matches(
            "claim [0-9a-f]{12} 2 %s 0 \\Q%s\\E"
                .formatted(vectors.claim.rowLogDigest, vectors.claim.fingerprints));
    FingerprintRecord expected = vectors.claim.fingerprintRecord;
    assertThat(RowFingerprints.deriveRecordId(expected.nonce, expected.index))
        .isEqualTo(expected.id);
    assertThat(((Action.Transfer) requests.get(1).action()).memo())
        .matches("claim [0-9a-f]{12} 2 " + vectors.claim.digest);
  }

  @ParameterizedTest
  @MethodSource("listRuns")
  void sendsExactlyTheExpectedIds(Run run) throws IOException {
    Vectors vectors = readVectors();
    UUID uuid = BatchIds.deriveBatchUuid(vectors.batchId);
    for (UsedSlot slot : run.ledger) {
      network.ledgers.get(1).isRefusing = slot.status == RequestResult.Status.REFUNDED;
      UUID id = RequestIds.deriveRowId(uuid, vectors.recipient, BigInteger.valueOf(slot.slot));
      wallet.sendPayment(id, vectors.recipient, slot.amount, slot.memo).join();
    }
    network.ledgers.get(1).isRefusing = false;
    List<Payment> rows =
        run.rows.stream().map(row -> new Payment(vectors.recipient, row.amount, row.memo)).toList();
    if (run.refusedRow == null) {
      assertThat(wallet.reviewBatch(vectors.batchId, rows).join().rows())
          .extracting(BatchReview.Row::status)
          .isEqualTo(run.review);
      List<RequestResult> results = wallet.sendBatch(vectors.batchId, rows, (_, _) -> {}).join();
      assertThat(run.sent.stream().map(sent -> results.get(sent.row).id()))
          .containsExactlyInAnyOrderElementsOf(run.sent.stream().map(SentRow::id).toList());
    } else {
      assertThatThrownBy(wallet.sendBatch(vectors.batchId, rows, (_, _) -> {})::join)
          .cause()
          .isInstanceOfSatisfying(
              InvalidRowException.class,
              exception -> assertThat(exception.getRowIndex()).isEqualTo(run.refusedRow));
    }
    assertThat(listRowSubmissions().map(signed -> signed.request().id()).distinct())
        .hasSize(run.ledger.size() + run.sent.size());
  }
}
