package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.wallet.Action;

/** Runs with parts, beside runs that send each row alone at the first free slot of its path. */
class BatchPlanTest {
  private record Outcome(Payment payment, boolean isPaid) {}

  /** partIndex is null for a row that is sent without a part. */
  private record Signature(Integer partIndex, List<Action.Row> rows) {}

  private final Map<UUID, Outcome> slots = new LinkedHashMap<>();

  /** A signature stays valid after its run has ended, and may apply at any time. */
  private final List<Signature> signatures = new ArrayList<>();

  private int partCount;

  @Test
  void abandonedSignaturesWithAndWithoutPartsPayEachRowOnce() {
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      slots.clear();
      partCount = 0;
      List<Payment> rows = new ArrayList<>();
      for (int step = 0; step < 40; step++) {
        if (random.nextInt(8) == 0) {
          rows.add(new Payment(NetworkFixture.RECIPIENT, 1 + random.nextInt(3), "" + seed));
          Collections.shuffle(rows, random);
        }
        switch (signatures.isEmpty() ? random.nextInt(2) : random.nextInt(4)) {
          case 0 -> signPart(rows, 1 + random.nextInt(4));
          case 1 -> signSingleRows(rows);
          default ->
              applySignature(
                  signatures.remove(random.nextInt(signatures.size())),
                  () -> random.nextInt(4) != 0);
        }
      }
      signPart(rows, rows.size());
      applySignature(signatures.removeLast(), () -> true);
      signatures.forEach(signature -> applySignature(signature, () -> true));
      signatures.clear();
      assertThat(slots.values().stream().filter(Outcome::isPaid).map(Outcome::payment))
          .as("seed=%d", seed)
          .containsExactlyInAnyOrderElementsOf(rows);
    }
  }

  private void signPart(List<Payment> rows, int maxRowCount) {
    BatchPlan plan = new BatchPlan(NetworkFixture.ID, rows);
    slots.forEach(
        (id, outcome) -> {
          plan.addSlot(id, outcome.payment);
          if (outcome.isPaid) {
            plan.assignRow(id);
          } else {
            plan.markFailed(id);
          }
        });
    assertThat(plan.findUnmatchedPayment()).isNull();
    signatures.add(new Signature(partCount, plan.planPart(maxRowCount, _ -> true)));
  }

  /** Follows docs/client-formats.md, without the code under test. */
  private void signSingleRows(List<Payment> rows) {
    Map<Payment, Integer> occurrences = new HashMap<>();
    Set<UUID> matchedIds = new HashSet<>();
    Map<Payment, Long> unpaidCounts =
        rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
    slots.values().stream()
        .filter(Outcome::isPaid)
        .forEach(outcome -> unpaidCounts.merge(outcome.payment, -1L, Long::sum));
    for (Payment row : rows) {
      String text =
          row.amount() + ":" + (occurrences.merge(row, 1, Integer::sum) - 1) + ":" + row.memo();
      BigInteger path =
          new BigInteger(1, Hashing.hashBytes(text.getBytes(StandardCharsets.UTF_8)).getArray());
      long slotIndex = 0;
      for (int bitIndex = 255; unpaidCounts.get(row) > 0; bitIndex--) {
        UUID id =
            RequestIds.deriveRowId(
                NetworkFixture.ID, row.recipient(), BigInteger.valueOf(slotIndex));
        if (!slots.containsKey(id)) {
          signatures.add(
              new Signature(
                  null, List.of(new Action.Row(id, row.recipient(), row.amount(), row.memo()))));
          unpaidCounts.merge(row, -1L, Long::sum);
          break;
        }
        if (slots.get(id).equals(new Outcome(row, true)) && matchedIds.add(id)) {
          break;
        }
        slotIndex = 2 * slotIndex + (path.testBit(bitIndex) ? 2 : 1);
      }
    }
  }

  private void applySignature(Signature signature, BooleanSupplier isPaid) {
    if ((signature.partIndex == null || signature.partIndex == partCount)
        && signature.rows.stream().noneMatch(row -> slots.containsKey(row.id()))) {
      partCount += signature.partIndex == null ? 0 : 1;
      for (Action.Row row : signature.rows) {
        slots.put(
            row.id(),
            new Outcome(
                new Payment(row.recipient(), row.amount(), row.memo()), isPaid.getAsBoolean()));
      }
    }
  }
}
