package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.Transaction;

/** Two of five members fill the mempool with approvals of entries that no update contains. */
class ApprovalFloodTest {
  private static final int ACCOUNT = 51;
  private static final long AMOUNT = 70;

  private final TestNetwork network = TestNetwork.createNetwork(5);
  private long forgedEntryCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void paysAnEntryThatTheHonestMajorityApproves(boolean isApprovedByFloodingMember) {
    List<Integer> members = network.listMembers(0);
    Transaction.Withdrawal withdrawal = network.createWithdrawal(0, 1, ACCOUNT, AMOUNT);
    for (int index = 0; index < Mempool.MAX_ENTRIES_PER_PRIORITY; index++) {
      approveForgedEntry(members.get(0));
    }
    for (int blockCount = 0; blockCount < 10; blockCount++) {
      for (int honestMember : members.subList(2, 5)) {
        network.submitValid(network.createApproval(0, withdrawal, honestMember));
        if (isApprovedByFloodingMember) {
          network.chain.submitTransaction(network.createApproval(0, withdrawal, members.get(0)));
        }
        approveForgedEntry(members.get(1));
        approveForgedEntry(members.get(1));
      }
      network.createBlock();
    }
    assertThat(network.getBalance(ACCOUNT)).isEqualTo(AMOUNT);
  }

  private void approveForgedEntry(int member) {
    Transaction.Withdrawal forged = network.createWithdrawal(0, 1000 + forgedEntryCount++, 50, 1);
    network.chain.submitTransaction(network.createApproval(0, forged, member));
  }
}
