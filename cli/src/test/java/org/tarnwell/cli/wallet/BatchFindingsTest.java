package org.tarnwell.cli.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.BatchReview;
import org.tarnwell.client.BatchReview.Status;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.Payment;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

class BatchFindingsTest {
  /** Both rows have a similar payment, and the first is unknown. */
  private static BatchFindings createFindings(Status secondStatus) {
    Address address = KeyFile.generateKey(0).getAddress();
    Payment payment = new Payment(address, 3, "");
    var debit =
        new Result.WalletEntry(
            address.key(),
            1,
            Hash.ZERO,
            2,
            EntryType.DEBIT,
            3,
            0,
            3,
            new UUID(0, 0),
            address,
            0,
            "");
    var similar = new BatchReview.SimilarPayment(debit, true);
    List<BatchReview.Row> rows =
        Stream.of(Status.UNKNOWN, secondStatus)
            .map(status -> new BatchReview.Row(status, null, similar, null, null, null))
            .toList();
    return new BatchFindings(
        Path.of("payroll.csv"),
        new BatchFile(List.of(new BatchFile.Row(2, payment), new BatchFile.Row(3, payment))),
        new BatchReview(rows, BigInteger.ZERO, 0));
  }

  @Test
  void repeatedLineIsNamedWithTheFirst() {
    Payment payment = new Payment(KeyFile.generateKey(0).getAddress(), 3, "");
    List<BatchReview.Row> rows =
        List.of(
            new BatchReview.Row(Status.UNPAID, null, null, null, null, null),
            new BatchReview.Row(Status.UNPAID, null, null, null, null, 0));
    BatchFindings findings =
        new BatchFindings(
            Path.of("payroll.csv"),
            new BatchFile(List.of(new BatchFile.Row(2, payment), new BatchFile.Row(7, payment))),
            new BatchReview(rows, BigInteger.ZERO, 0));
    assertThat(findings.describeRepeatedRows().orElseThrow().lines().skip(1))
        .containsExactly("payroll.csv:7: repeats line 2");
  }

  @Test
  void unknownRowCausesNoRefusalButIsListedInOne() {
    assertThatCode(createFindings(Status.UNKNOWN)::refuseSimilarRows).doesNotThrowAnyException();
    assertThatThrownBy(createFindings(Status.UNPAID)::refuseSimilarRows)
        .hasMessageContainingAll("payroll.csv:2", "payroll.csv:3");
  }
}
