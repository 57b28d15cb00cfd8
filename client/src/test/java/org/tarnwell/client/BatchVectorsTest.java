package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;

/** Runs batches.json and batch-parts.json of test-vectors. */
class BatchVectorsTest extends NetworkFixture {
  record Vectors(
      List<BatchId> batchIds,
      List<String> refusedBatchIds,
      List<KeyChangeId> keyChangeIds,
      String batchId,
      Address recipient,
      List<Run> runs,
      Claim claim) {}

  record PartVectors(String batchId, Address recipient, List<UUID> partIds, List<Run> runs) {}

  record KeyChangeId(KeyFile.Role role, PublicKey key, int slot, UUID id) {}

  record Claim(List<Row> rows, UUID id, String digest) {}

  record BatchId(String text, UUID uuid) {}

  record Run(
      String name,
      List<UsedSlot> ledger,
      @Nullable List<List<UsedSlot>> parts,
      List<Row> rows,
      List<BatchReview.Status> review,
      List<SentRow> sent,
      @Nullable Integer refusedRow) {}

  record UsedSlot(int slot, long amount, String memo, RequestResult.Status status) {}

  record Row(long amount, String memo) {}

  record SentRow(int row, UUID id) {}

  private static <T> T readFile(Class<T> type, String name) throws IOException {
    Path file = Path.of(System.getProperty("tarnwell.root"), "test-vectors", name);
    return Json.readValue(type, Files.readAllBytes(file));
  }

  private static Vectors readVectors() throws IOException {
    return readFile(Vectors.class, "batches.json");
  }

  private static PartVectors readPartVectors() throws IOException {
    return readFile(PartVectors.class, "batch-parts.json");
  }

  static Stream<Named<Run>> listRuns() throws IOException {
    return Stream.concat(readVectors().runs.stream(), readPartVectors().runs.stream())
        .map(run -> Named.of(run.name, run));
  }

  @Test
  void derivesThePartIds() throws IOException {
    PartVectors vectors = readPartVectors();
    UUID uuid = BatchIds.deriveBatchUuid(vectors.batchId);
    assertThat(IntStream.range(0, 4).mapToObj(index -> RequestIds.derivePartId(uuid, index)))
        .isEqualTo(vectors.partIds);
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
  void claimAdmitsOnlyItsRows() throws IOException {
    Vectors vectors = readVectors();
    List<Payment> rows =
        vectors.claim.rows.stream()
            .map(row -> new Payment(vectors.recipient, row.amount, row.memo))
            .toList();
    String memo = "claim 0123456789ab 2 " + vectors.claim.digest;
    wallet
        .submitOnce(
            vectors.claim.id, new Action.Transfer(wallet.getAddress(), Long.MAX_VALUE, 0, memo))
        .join();
    assertFailsWith(wallet.reviewBatch(vectors.batchId, rows.subList(0, 1)), ProblemCode.CONFLICT);
    assertThat(wallet.reviewBatch(vectors.batchId, rows.reversed()).join().rows()).hasSize(2);
  }

  /** Commits slots as the next part, or a cancellation if there are none. */
  private void commitPart(UUID batchUuid, int partIndex, Address recipient, List<UsedSlot> slots) {
    List<Action.Row> rows = new ArrayList<>();
    for (UsedSlot slot : slots) {
      UUID id = RequestIds.deriveRowId(batchUuid, recipient, BigInteger.valueOf(slot.slot));
      rows.add(new Action.Row(id, recipient, slot.amount, slot.memo));
      if (slot.status == RequestResult.Status.REFUNDED) {
        network.ledgers.get(1).refusedIds.add(id);
      }
    }
    Action part =
        rows.isEmpty() ? new Action.Cancel() : new Action.MultiTransfer(rows, 1, ID, false);
    wallet.submitOnce(RequestIds.derivePartId(batchUuid, partIndex), part).join();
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
    for (int index = 0; run.parts != null && index < run.parts.size(); index++) {
      commitPart(uuid, index, vectors.recipient, run.parts.get(index));
    }
    network.receivedCalls.clear();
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
    assertThat(listSubmittedRows().map(Action.Row::id))
        .containsExactlyInAnyOrderElementsOf(run.sent.stream().map(SentRow::id).toList());
  }
}
