package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.update.ResultProof;

class ArgumentCopyTest extends NetworkFixture {
  @Test
  void verifyReceiptIgnoresALaterModificationOfItsLists() {
    Receipt receipt = wallet.sendPayment(ID, RECIPIENT, 5, "").join().getReceipt();
    ResultProof debit = receipt.debit();
    QuorumProof.Certificate certificate = debit.header().certificate();
    var ancestors = new ArrayList<>(debit.header().ancestors());
    var signatures = new ArrayList<>(certificate.signatures());
    HeaderProof header =
        new HeaderProof(ancestors, new QuorumProof.Certificate(certificate.header(), signatures));

    network.chainDown = true;
    var verification =
        client.verifyReceipt(
            new Receipt(
                Receipt.VERSION,
                new ResultProof(debit.result(), debit.path(), header),
                receipt.credit()));
    ancestors.add(certificate.header());
    signatures.clear();
    network.chainDown = false;

    assertThat(verification.join()).isEqualTo(receipt);
  }

  @Test
  void getAbsenceCopiesItsIds() {
    List<UUID> ids = new ArrayList<>(List.of(ID));
    Call.GetAbsence call = new Call.GetAbsence(RECIPIENT.key(), ids);
    ids.clear();
    assertThat(call.ids()).containsExactly(ID);
  }
}
