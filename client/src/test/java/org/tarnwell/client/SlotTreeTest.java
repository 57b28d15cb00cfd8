package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.client.SlotTree.Content;
import org.tarnwell.client.SlotTree.Slot;

class SlotTreeTest {
  private record Outcome(Content content, Status status) {}

  private record Signature(UUID id, Content content) {}

  private final Map<UUID, Outcome> ledger = new HashMap<>();

  /** A signature stays valid after its run has ended, and may apply at any time. */
  private final List<Signature> signatures = new ArrayList<>();

  private final class Run {
    final List<Status> statuses = new ArrayList<>();
    final SlotTree tree =
        new SlotTree(
            NetworkFixture.ID,
            NetworkFixture.RECIPIENT,
            (_, result) -> statuses.add(result.status()));
    List<Slot> attempts = List.of();

    Run(List<Content> rows) {
      for (int index = 0; index < rows.size(); index++) {
        tree.addRow(index, rows.get(index));
      }
      for (List<Slot> slots = tree.listFirstSlots();
          !slots.isEmpty();
          slots = tree.listNextSlots()) {
        slots.forEach(this::readSlot);
      }
    }

    void readSlot(Slot slot) {
      Outcome outcome = ledger.get(slot.id);
      if (outcome != null && !slot.hasResult()) {
        slot.deadlineNs = outcome.content.equals(slot.content) ? slot.deadlineNs : null;
        tree.recordResult(
            slot, outcome.content, new RequestResult(slot.id, outcome.status, null, null, ""));
      }
    }

    void runStep() {
      attempts.forEach(this::readSlot);
      if (attempts.stream().allMatch(Slot::hasResult)) {
        attempts = tree.planAttempts();
        for (Slot slot : attempts) {
          slot.deadlineNs = 0L;
          signatures.add(new Signature(slot.id, slot.content));
        }
      }
    }
  }

  @Test
  void concurrentAndAbandonedRunsWithAddedAndReorderedRowsPayEachRowOnce() {
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      ledger.clear();
      signatures.clear();
      List<Content> rows = new ArrayList<>();
      List<Run> runs = new ArrayList<>();
      for (int step = 0; step < 150; step++) {
        if (step == 0 || random.nextInt(20) == 0) {
          for (int count = random.nextInt(4); count > 0; count--) {
            rows.add(new Content(1 + random.nextInt(3), "" + seed));
          }
          Collections.shuffle(rows, random);
          runs.add(new Run(rows));
        } else if (random.nextBoolean() || signatures.isEmpty()) {
          runs.get(random.nextInt(runs.size())).runStep();
        } else {
          applySignature(
              signatures.remove(random.nextInt(signatures.size())),
              random.nextInt(4) == 0 ? Status.REFUNDED : Status.COMPLETED);
        }
      }
      Run last = new Run(rows);
      while (last.statuses.size() < rows.size() || !signatures.isEmpty()) {
        last.runStep();
        Collections.shuffle(signatures, random);
        signatures.forEach(signature -> applySignature(signature, Status.COMPLETED));
        signatures.clear();
      }
      assertThat(last.statuses).as("seed=%d", seed).allMatch(Status.COMPLETED::equals);
      assertThat(ledger.values().stream().filter(outcome -> outcome.status == Status.COMPLETED))
          .as("seed=%d", seed)
          .extracting(Outcome::content)
          .containsExactlyInAnyOrderElementsOf(rows);
    }
  }

  private void applySignature(Signature signature, Status status) {
    ledger.putIfAbsent(signature.id, new Outcome(signature.content, status));
  }
}
