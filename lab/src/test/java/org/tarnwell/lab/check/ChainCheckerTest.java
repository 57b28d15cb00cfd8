package org.tarnwell.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.fault.FaultImpact;
import org.tarnwell.lab.fault.ResolvedFault;
import org.tarnwell.lab.record.Violation;
import org.tarnwell.lab.record.Violations;
import org.tarnwell.lab.workload.Fault;
import org.tarnwell.lab.workload.FaultAction;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

class ChainCheckerTest {
  private final Violations violations = new Violations();

  private static Block createBlock(
      long height, long vaultBalance, long poolBalance, StakeEvent... events) {
    return createBlock(height, vaultBalance, poolBalance, List.of(), events);
  }

  private static Block createBlock(
      long height,
      long vaultBalance,
      long poolBalance,
      List<Transaction> transactions,
      StakeEvent... events) {
    LedgerRecord ledger =
        new LedgerRecord(0, 1, 0, 3, 1, 1, 0, 2, 10, new Vault(vaultBalance, 0, 0, 0, 0), null);
    return new Block(
        height,
        Hash.ZERO,
        height * 1000,
        transactions,
        List.of(),
        List.of(ledger),
        List.of(),
        List.of(),
        List.of(),
        List.of(events),
        poolBalance,
        List.of());
  }

  private ChainChecker createChecker(List<ResolvedFault> faults, Block... blocks) {
    return new ChainChecker(List.of(blocks), new FaultImpact(faults, 30), 0, violations);
  }

  private static ResolvedFault createFault(FaultAction action, double durationS, int operator) {
    return new ResolvedFault(
        new Fault(0, durationS, action, List.of(), 0, 0, 0, 0, false), List.of(operator));
  }

  @Test
  void detectsValueLeavingVaultsAndPool() {
    createChecker(List.of(), createBlock(1, 100, 0), createBlock(2, 90, 10), createBlock(3, 89, 10))
        .auditBlocks();
    assertThat(violations.listViolations()).singleElement().asString().contains("P4", "block 3");
  }

  @Test
  void acceptsOnlyPayoutsThatTheFinalHistoryHolds() {
    PublicKey key = PublicKey.wrapArray(new byte[PublicKey.LENGTH]);
    Result.WalletEntry withdrawal =
        new Result.WalletEntry(
            key,
            1,
            Hash.ZERO,
            1,
            EntryType.WITHDRAWAL,
            10,
            0,
            0,
            new UUID(0, 1),
            new Address(0, key),
            0,
            "",
            0,
            null);
    Transaction payout = new Transaction.ApprovePayout(0, 1, withdrawal, List.of());
    ChainChecker checker =
        createChecker(List.of(), createBlock(1, 100, 0), createBlock(2, 90, 0, List.of(payout)));

    checker.auditBlocks();
    checker.checkPayouts(_ -> true, _ -> List.of(withdrawal));
    assertThat(violations.listViolations()).isEmpty();
    checker.checkPayouts(_ -> true, _ -> List.of());
    assertThat(violations.listViolations()).singleElement().asString().contains("P4", "lacks");
  }

  @Test
  void detectsMintedSupply() {
    ChainChecker checker = createChecker(List.of(), createBlock(1, 100, 0));
    checker.checkSupply(new ChainFact.Summary(1, 50, 10, 1, 1, 0, 0, 115, 5, 10), 115);
    assertThat(violations.listViolations()).isEmpty();
    checker.checkSupply(new ChainFact.Summary(1, 50, 10, 1, 1, 0, 0, 115, 6, 10), 115);
    assertThat(violations.listViolations()).hasSize(1);
  }

  @Test
  void detectsReservesAboveVault() {
    Header header =
        new Header(
            0,
            1,
            1,
            Hash.ZERO,
            1,
            Hash.ZERO,
            Hash.ZERO,
            Hash.ZERO,
            Hash.ZERO,
            new Totals(90, 0, 100, 0, 0, 0, 0),
            0);
    ChainChecker.checkReserves(header, new Vault(100, 0, 0, 0, 0), violations);
    assertThat(violations.listViolations()).isEmpty();
    ChainChecker.checkReserves(header, new Vault(99, 0, 0, 0, 0), violations);
    assertThat(violations.listViolations()).hasSize(1);
  }

  @Test
  void countsOnlyHonestOperatorsForfeits() {
    StakeEvent[] forfeits =
        IntStream.range(0, 4)
            .mapToObj(
                operator ->
                    new StakeEvent(0, 1, operator, StakeEvent.Kind.FORFEITED, 1L << operator))
            .toArray(StakeEvent[]::new);
    ChainAudit audit =
        createChecker(
                List.of(
                    createFault(FaultAction.EQUIVOCATE, 1, 0),
                    createFault(FaultAction.KILL, 30, 1),
                    createFault(FaultAction.KILL, 29, 2)),
                createBlock(1, 100, 0),
                createBlock(40, 100, 0, forfeits))
            .auditBlocks();
    assertThat(audit.honestStakeLost()).isEqualTo(4 + 8);
    assertThat(violations.listViolations())
        .extracting(Violation::promise)
        .containsExactly(Violation.STAKE, Violation.STAKE);
  }
}
