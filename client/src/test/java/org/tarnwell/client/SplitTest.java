package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Splits of fixed content, and the status of a request with rows. */
class SplitTest extends NetworkFixture {
  private static final Payment SELLER = new Payment(RECIPIENT, 270, "seller");
  private static final Payment COURIER = new Payment(RECIPIENT, 25, "courier");
  private static final Payment REFUSED = new Payment(RECIPIENT, 25, "refuse");
  private static final Payment LOCAL =
      new Payment(new Address(0, FakeLedger.createSigner(12).getPublicKey()), 5, "platform");

  private List<Status> submitSplit(Payment... rows) {
    return wallet.submitSplit(ID, List.of(rows)).join().stream()
        .map(RequestResult::status)
        .toList();
  }

  @Test
  void repeatAfterARepairReturnsTheFirstOutcomes() {
    List<Status> first = submitSplit(SELLER, REFUSED);
    assertThat(first).containsExactly(Status.COMPLETED, Status.REFUNDED);
    source.repairChannels();
    assertThat(submitSplit(SELLER, REFUSED)).isEqualTo(first);
    assertThat(wallet.withMaxFee(0).submitSplit(ID, List.of(SELLER, REFUSED)).join())
        .extracting(RequestResult::status)
        .isEqualTo(first);
    assertThat(listPayments()).containsExactly(SELLER);
  }

  @Test
  void everyLookupOfARefundedSplitHasTheStatusOfItsRows() {
    submitSplit(REFUSED, REFUSED);
    assertThat(client.getStatus(wallet.getAddress(), ID).join().status())
        .isEqualTo(Status.REFUNDED);
    assertThat(client.getStatus(listParts().findFirst().orElseThrow()).join().status())
        .isEqualTo(Status.REFUNDED);
  }

  @Test
  void repeatAfterARepairPaysOnlyTheVoidRows() {
    submitSplit(SELLER, LOCAL, COURIER);
    source.repairChannels();
    for (int repeat = 0; repeat < 2; repeat++) {
      assertThat(submitSplit(SELLER, LOCAL, COURIER)).containsOnly(Status.COMPLETED);
    }
    assertThat(listPayments()).containsExactly(SELLER, COURIER, LOCAL);
    assertFailsWith(
        wallet.submitSplit(ID, List.of(SELLER, LOCAL, COURIER, COURIER)), ProblemCode.CONFLICT);
  }

  @Test
  void rejectionOfTheVoidRowsHidesNoPaidRow() {
    submitSplit(LOCAL, SELLER);
    source.repairChannels();
    source.isRejecting = true;
    for (int repeat = 0; repeat < 2; repeat++) {
      assertThat(submitSplit(LOCAL, SELLER)).containsExactly(Status.REJECTED, Status.COMPLETED);
    }
    assertThat(wallet.getStatus(ID).join().status()).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void otherRowsConflictBeforeAndAfterARepair() {
    submitSplit(SELLER, LOCAL, COURIER);
    for (int round = 0; round < 2; round++) {
      for (List<Payment> rows : List.of(List.of(SELLER), List.of(SELLER, LOCAL, SELLER))) {
        assertFailsWith(wallet.submitSplit(ID, rows), ProblemCode.CONFLICT);
      }
      source.repairChannels();
    }
    assertThat(listPayments()).containsExactly(SELLER, COURIER);
  }

  @Test
  void appendedRowConflictsAfterARepair() {
    submitSplit(SELLER);
    source.repairChannels();
    assertFailsWith(wallet.submitSplit(ID, List.of(SELLER, COURIER)), ProblemCode.CONFLICT);
    assertThat(listPayments()).containsExactly(SELLER);
  }

  @Test
  void splitWithoutItsVoidRowsConflictsAfterARepair() {
    submitSplit(SELLER, LOCAL);
    source.repairChannels();
    assertFailsWith(wallet.submitSplit(ID, List.of(SELLER)), ProblemCode.CONFLICT);
    assertThat(listPayments()).containsExactly(SELLER);
  }

  @Test
  void splitOfAnEarlierFormatWithoutItsVoidRowsConflictsAfterARepair() {
    submitSplit(SELLER, LOCAL);
    source.creditNonces.clear();
    source.repairChannels();
    Throwable failure = catchThrowable(wallet.submitSplit(ID, List.of(SELLER))::join);
    assertThat(listPayments()).containsExactly(SELLER);
    expectFailure(
        "shortened-split-completes-after-repair",
        () -> assertThat(failure).hasCauseInstanceOf(ConflictException.class));
  }

  @Test
  void repairedSplitOfAnEarlierFormatIsNoConflict() {
    submitSplit(SELLER, COURIER);
    source.creditNonces.clear();
    source.repairChannels();
    assertThat(submitSplit(SELLER, COURIER)).containsOnly(Status.COMPLETED);
    assertThat(listPayments()).containsExactly(SELLER, COURIER);
  }

  @Test
  void replacedRecipientConflictsAfterARepair() {
    Payment removed = new Payment(new Address(1, LOCAL.recipient().key()), 25, "courier");
    wallet.sendSplit(ID, List.of(SELLER, removed)).join();
    source.repairChannels();
    assertFailsWith(wallet.sendSplit(ID, List.of(SELLER, LOCAL)), ProblemCode.CONFLICT);
    assertThat(listPayments()).containsExactlyInAnyOrder(SELLER, removed);
  }

  @Test
  void replacementOfEveryRecipientConflictsAfterARepair() {
    wallet.sendSplit(ID, List.of(SELLER)).join();
    source.repairChannels();
    assertFailsWith(wallet.sendSplit(ID, List.of(LOCAL)), ProblemCode.CONFLICT);
    assertThat(listPayments()).containsExactly(SELLER);
  }

  @Test
  void cancellationByAnEarlierReleaseHidesNoPaidRow() {
    submitSplit(SELLER, COURIER);
    source.repairChannels();
    wallet.submitOnce(ID, new Action.Cancel()).join();
    assertThat(submitSplit(SELLER, COURIER)).containsOnly(Status.COMPLETED);
    assertThat(wallet.getStatus(ID).join().status()).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void signedRequestWithARepeatedRowDoesNotExpire() {
    Action split =
        new Action.MultiTransfer(SplitSender.createRows(ID, List.of(SELLER)), 1, ID, true);
    SignedRequest signed = wallet.signRequest(ID, 130, split);
    client.sendRequest(signed).join();
    source.repairChannels();
    source.chainHeight = 131;
    assertFailsWith(client.sendRequest(signed), ProblemCode.CONFLICT);
  }

  @Test
  void statusIsThatOfTheRows() {
    RequestResult refunded = getStatusOfSplit(REFUSED, REFUSED);
    assertThat(refunded.status()).isEqualTo(Status.REFUNDED);
    assertThat(refunded.getReason()).isEqualTo(Reason.UNKNOWN_RECIPIENT);
    assertThat(getStatusOfSplit(SELLER, LOCAL).status()).isEqualTo(Status.COMPLETED);
    RequestResult mixed = getStatusOfSplit(SELLER, REFUSED);
    assertThat(mixed.status()).isEqualTo(Status.UNKNOWN);
    assertThat(mixed.detail()).startsWith("1 rows are completed, 1 have failed");
  }

  private RequestResult getStatusOfSplit(Payment... rows) {
    UUID id = RequestIds.createId();
    wallet.submitSplit(id, List.of(rows)).join();
    return wallet.getStatus(id).join();
  }

  @Test
  void statusOfABatchPartIsThatOfItsRows() {
    wallet.sendBatch(ID, List.of(REFUSED), (_, _) -> {}).join();
    assertThat(wallet.getStatus(RequestIds.derivePartId(ID, 0)).join().status())
        .isEqualTo(Status.REFUNDED);
  }

  @Test
  void splitIsNoWithdrawal() {
    submitSplit(SELLER);
    assertFailsWith(wallet.resumeWithdrawal(ID), ProblemCode.CONFLICT);
  }
}
