package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;

final class RequestNonceTest {
  private static final UUID NONCE = new UUID(5, 6);

  private final TestChain chain = new TestChain();
  private final TestLedger ledger = new TestLedger(0, chain, 2, 1000, 200);
  private final Address local = ledger.getAddress(1);
  private final TestLedger peer = new TestLedger(1, chain, 1, 1000, 200);
  private final Address remote = peer.getAddress(0);

  private static Entry.Submission addNonce(Entry.Submission entry, UUID nonce) {
    Request request = entry.request().request();
    return TestLedger.wrapRequest(
        new Request(
            request.wallet(), request.id(), request.expiry(), request.action(), null, nonce));
  }

  private static Hash findFirstSibling(Execution execution, Request request) {
    for (int index = 0; ; index++) {
      if (OutcomeChecks.isOutcomeOf(
          request.wallet(), request.id(), execution.results().get(index))) {
        return execution.resultsTree().getPath(index).siblings().getFirst();
      }
    }
  }

  /** All requests share one nonce, which must not become the sibling of another's outcome. */
  @Test
  void nonceIsTheFirstSiblingOfExactlyItsRequestsOutcome() {
    List<Entry.Submission> entries =
        List.of(
            addNonce(ledger.createTransfer(0, local, 1), NONCE),
            addNonce(ledger.createTransfer(0, remote, 1), NONCE),
            ledger.createTransfer(0, remote, 1),
            addNonce(ledger.createTransfer(0, remote, 5000), NONCE),
            ledger.createTransfer(0, local, 1),
            addNonce(ledger.createTransfer(0, local, 1), NONCE),
            ledger.createTransfer(0, remote, 1));
    UpdateBuilder builder = ledger.beginUpdate();
    entries.forEach(entry -> assertThat(builder.addEntry(entry)).isEqualTo(Admission.APPLIED));
    Execution execution = ledger.finishUpdate(builder);

    Hash nonceHash = new Result.RequestNonce(NONCE).computeHash();
    assertThat(entries)
        .map(entry -> findFirstSibling(execution, entry.request().request()).equals(nonceHash))
        .containsExactly(true, true, false, true, false, true, false);
    ChannelHistoryAssertions.assertLogYieldsMessages(ledger, remote.ledger());
  }

  @Test
  void debitThatARepairRepeatsKeepsItsNonce() {
    ledger.applyEntries();
    long baseHeight = ledger.updates.size();
    List<Entry.Submission> entries =
        List.of(
            addNonce(ledger.createTransfer(0, remote, 1), NONCE),
            ledger.createTransfer(0, remote, 1),
            addNonce(ledger.createTransfer(1, remote, 50), NONCE));
    peer.applyEntries();
    ledger.applyEntries(entries.toArray(Entry[]::new));
    peer.applyEntries(ledger.createDelivery(peer));
    ledger.rollBackTo(baseHeight);
    chain.declareBase(ledger.id);
    ledger.applyEntries();
    TestRepairs.applyCursor(ledger, peer);

    UpdateBuilder builder = ledger.beginUpdate();
    builder.addEntry(ledger.operator.findRepairStep(TestRepairs.createPlan(ledger, peer), chain));
    Execution execution = ledger.finishUpdate(builder);

    Hash nonceHash = new Result.RequestNonce(NONCE).computeHash();
    assertThat(entries)
        .map(entry -> findFirstSibling(execution, entry.request().request()).equals(nonceHash))
        .containsExactly(true, false, true);
    ChannelHistoryAssertions.assertLogYieldsMessages(ledger, peer.id);
  }

  @Test
  void rowThatARepairRepeatsHasTheNonceOfItsSplit() {
    ledger.applyEntries();
    long baseHeight = ledger.updates.size();
    Request template =
        ledger.createMultiTransfer(List.of(local, remote), 1, true).request().request();
    List<Action.Row> derivedRows =
        IntStream.range(0, 4)
            .mapToObj(
                index ->
                    new Action.Row(new UUID(0x8000, index), index == 0 ? local : remote, 1, ""))
            .toList();
    Action rows = new Action.MultiTransfer(derivedRows, TestChain.FEE, template.id(), true);
    Request split = new Request(template.wallet(), template.id(), template.expiry(), rows);
    peer.applyEntries();
    ledger.applyEntries(TestLedger.wrapRequest(split));
    ChannelHistoryAssertions.assertLogYieldsMessages(ledger, peer.id);
    peer.applyEntries(ledger.createDelivery(peer));
    ledger.rollBackTo(baseHeight);
    chain.declareBase(ledger.id);
    ledger.applyEntries();
    TestRepairs.applyCursor(ledger, peer);

    UpdateBuilder builder = ledger.beginUpdate();
    builder.addEntry(ledger.operator.findRepairStep(TestRepairs.createPlan(ledger, peer), chain));

    Execution repair = ledger.finishUpdate(builder);
    assertThat(findFirstSibling(repair, split.listRowRequests().getLast()))
        .isEqualTo(new Result.RequestNonce(split.computeSplitNonce()).computeHash());
    for (int index = 0; index < repair.results().size(); index++) {
      Result result = repair.results().get(index);
      assertThat(OutcomeChecks.hasNonceMark(repair.resultsTree().getPath(index)))
          .isEqualTo(result instanceof Result.Posting entry && entry.type() == EntryType.DEBIT);
    }
  }

  @Test
  void rejectionKeepsItsEncodingOfFormatThree() {
    Entry.Submission entry = ledger.createTransfer(0, local, 5000);

    assertThat(ledger.applyEntries(addNonce(entry, NONCE)))
        .containsExactly(
            new Result.RequestNonce(NONCE),
            new Result.Rejection(entry.request().request(), Reason.INSUFFICIENT_FUNDS));
  }

  @Test
  void anotherNonceDoesNotRepeatAnId() {
    Entry.Submission entry = ledger.createTransfer(0, local, 1);
    ledger.applyEntries(addNonce(entry, NONCE));

    assertThat(ledger.offerEntry(addNonce(entry, new UUID(7, 8)))).isEqualTo(Admission.DUPLICATE);
    assertThat(ledger.offerEntry(entry)).isEqualTo(Admission.DUPLICATE);
  }

  @Test
  void isInvalidBeforeFormatFour() {
    ledger.format = 3;

    assertThat(ledger.offerEntry(addNonce(ledger.createTransfer(0, local, 1), NONCE)))
        .isEqualTo(Admission.INVALID);
  }

  @Test
  void multiTransferTakesNoNonce() {
    Entry.Submission entry = ledger.createMultiTransfer(List.of(local), 1, false);

    assertThatThrownBy(() -> addNonce(entry, NONCE)).hasMessageContaining("must be absent");
  }
}
