package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.GrantUse;
import org.tarnwell.protocol.wallet.Precondition;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;

final class PreconditionTest {
  private static final UUID FIRST_ID = new UUID(1, 1);
  private static final UUID SECOND_ID = new UUID(2, 2);

  private final TestChain chain = new TestChain();
  private final TestLedger ledger = new TestLedger(0, chain, 2, 1000, 200);
  private final TestLedger peer = new TestLedger(1, chain, 1, 1000, 200);
  private final Address payer = ledger.getAddress(0);

  private Entry.Submission createTransfer(UUID id, long amount, int epoch, UUID... unusedIds) {
    Action transfer = new Action.Transfer(peer.getAddress(0), amount, TestChain.FEE, "");
    Precondition precondition = new Precondition(epoch, List.of(unusedIds));
    return TestLedger.wrapRequest(
        new Request(payer, id, chain.getHeight() + 30, transfer, null, null, precondition));
  }

  private Result createCancellation(Entry.Submission entry, UUID... usedIds) {
    Request request = entry.request().request();
    return new Result.Rejection(
        new Request(
            payer,
            request.id(),
            request.expiry(),
            new Action.Cancel(),
            null,
            null,
            usedIds.length == 0 ? null : new Precondition(0, List.of(usedIds))),
        Reason.EXPIRED);
  }

  @Test
  void requestOfAnEarlierEpochIsCancelled() {
    Entry.Submission delayed = createTransfer(SECOND_ID, 70, 1);
    ledger.applyEntries(createTransfer(FIRST_ID, 5, 1));
    chain.freezeEpoch(ledger.id);
    chain.advanceBlocks(1);
    chain.startEpoch(ledger.id);

    assertThat(ledger.applyEntries(delayed, createTransfer(new UUID(3, 3), 9, 2)))
        .contains(createCancellation(delayed));
    assertThat(ledger.offerEntry(delayed)).isEqualTo(Admission.DUPLICATE);
    assertThat(ledger.getBalance(payer)).isEqualTo(1000 - 5 - 9 - 2 * TestChain.FEE);
    ChannelHistoryAssertions.assertLogYieldsMessages(ledger, peer.id);
  }

  @Test
  void onlyTheFirstOfTwoRequestsThatNameEachOtherApplies() {
    Entry.Submission second = createTransfer(SECOND_ID, 5, 0, new UUID(3, 3), FIRST_ID);

    assertThat(ledger.applyEntries(createTransfer(FIRST_ID, 5, 0, SECOND_ID), second))
        .contains(createCancellation(second, FIRST_ID));
    assertThat(ledger.getBalance(payer)).isEqualTo(1000 - 5 - TestChain.FEE);
    ChannelHistoryAssertions.assertLogYieldsMessages(ledger, peer.id);
  }

  @Test
  void rejectionHoldsNoPrecondition() {
    assertThat(ledger.applyEntries(createTransfer(FIRST_ID, 5000, 1, SECOND_ID)))
        .singleElement()
        .matches(result -> result.findRequest().precondition() == null);
  }

  @Test
  void isInvalidBeforeFormatFive() {
    ledger.format = 4;

    assertThat(ledger.offerEntry(createTransfer(FIRST_ID, 5, 1))).isEqualTo(Admission.INVALID);
  }

  @Test
  void granteeNamesNoIdOutsideItsScope() {
    Precondition precondition = new Precondition(0, List.of(SECOND_ID));
    GrantUse grant = new GrantUse(FIRST_ID, false);

    assertThatThrownBy(
            () -> new Request(payer, FIRST_ID, 1, new Action.Cancel(), grant, null, precondition))
        .hasMessageContaining("scope");
  }
}
