package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.chain.VoidHead;
import org.tarnwell.protocol.update.ChannelCursor;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.RepairStep;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;

/** The parts of a repair that nodes and the chain perform. */
final class TestRepairs {
  private TestRepairs() {}

  static VaultEvent createWithdrawalEvent(Result.WalletEntry entry) {
    return new VaultEvent(
        entry.counterparty().ledger(),
        VaultEvent.Kind.VOID_WITHDRAWAL,
        entry.amount(),
        entry.counterparty().key(),
        entry.wallet(),
        entry.id());
  }

  /** Commits an update of peer at the newest chain height, and returns what its members sign. */
  static ChannelCursor readCursor(TestLedger ledger, TestLedger peer) {
    peer.applyEntries();
    return peer.operator.getCursor(
        ledger.id, peer.chain.getCurrentEpoch(peer.id), ledger.operator.getHeldAt(peer.id));
  }

  /** Returns the proof of the newest delivery from ledger that peer has processed, or null. */
  static ResultProof findNewestProof(TestLedger ledger, TestLedger peer) {
    return peer.updates.reversed().stream()
        .flatMap(update -> update.body().entries().reversed().stream())
        .filter(
            entry -> entry instanceof Entry.Delivery delivery && delivery.getSource() == ledger.id)
        .map(entry -> ((Entry.Delivery) entry).proof())
        .findFirst()
        .orElse(null);
  }

  static Entry.ChannelRepair createCursorStep(ChannelCursor cursor, ResultProof voidHead) {
    return new Entry.ChannelRepair(
        cursor.ledger(), new RepairStep.Cursor(cursor, List.of(), voidHead, List.of()));
  }

  static void approveHead(TestLedger ledger, ChannelCursor cursor) {
    approveHead(ledger, new VoidHead(cursor.ledger(), cursor.inboundHead()));
  }

  static void approveHead(TestLedger ledger, VoidHead head) {
    ledger.chain.advanceBlocks(1);
    ledger.chain.addEvent(
        new VaultEvent(ledger.id, VaultEvent.Kind.REPAIR_APPROVED, 0, null, null, null, head));
  }

  /** Applies peer's cursor, with the administrator's approval if no void proof is accepted. */
  static void applyCursor(TestLedger ledger, TestLedger peer) {
    ChannelCursor cursor = readCursor(ledger, peer);
    if (ledger.offerEntry(createCursorStep(cursor, findNewestProof(ledger, peer)))
        == Admission.INVALID) {
      approveHead(ledger, cursor);
      assertThat(ledger.offerEntry(createCursorStep(cursor, null)))
          .isIn(Admission.APPLIED, Admission.DUPLICATE);
    }
  }

  static List<ChannelMessage> listMessages(
      Map<Integer, Map<Long, ChannelMessage>> history, int peer) {
    return List.copyOf(history.getOrDefault(peer, Map.of()).values());
  }

  /** Returns null unless the channel has a target. */
  static RepairPlan createPlan(TestLedger ledger, TestLedger peer) {
    RepairPlan plan =
        ledger.operator.createRepairPlan(
            peer.id,
            listMessages(peer.receivedMessages, ledger.id),
            listMessages(peer.sentMessages, ledger.id));
    if (plan != null) {
      assertThat(plan.verifyMessages(Integer.MAX_VALUE)).isEqualTo(RepairPlan.Status.VALID);
    }
    return plan;
  }

  /**
   * Repairs ledger's channel as far as the headroom allows, restoring the member at each step. Like
   * a replica, it asks for a cursor only if it has no plan or the ledger needs another.
   */
  static void repairChannel(TestLedger ledger, TestLedger peer) {
    RepairPlan plan = ledger.repairPlans.get(peer.id);
    if (plan == null || !ledger.operator.hasLiveCursor(peer.id, ledger.chain)) {
      applyCursor(ledger, peer);
    }
    if (plan == null || !plan.getTarget().equals(ledger.operator.findRepairTarget(peer.id))) {
      plan = createPlan(ledger, peer);
      ledger.repairPlans.put(peer.id, plan);
    }
    while (plan != null && ledger.operator.findRepairStep(plan, ledger.chain) != null) {
      ledger.restoreMember();
      UpdateBuilder builder = ledger.beginUpdate();
      assertThat(builder.addRepairSteps(plan)).isPositive();
      ledger.finishUpdate(builder);
    }
  }
}
