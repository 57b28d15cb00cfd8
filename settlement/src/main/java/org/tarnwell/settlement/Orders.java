package org.tarnwell.settlement;

import java.util.LinkedHashMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LiquidityTopUp;
import org.tarnwell.protocol.chain.OrderRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.PublicKey;

/** Applies the orders of chain accounts. */
final class Orders {

  /** The time without an order beyond which an account's urgency stops growing. */
  private static final int MAX_IDLE_BLOCKS = 1000;

  private static final int URGENT_TOP_UP_INTERVAL_BLOCKS = 3;

  private final ChainState state;
  private final SignatureCache signatures;
  private final Formation formation;
  private final Registry registry;

  /** The height of each account's recent order or first funds. It only orders the mempool. */
  private final LinkedHashMap<PublicKey, Long> activeHeights = new LinkedHashMap<>();

  Orders(ChainState state, SignatureCache signatures, Formation formation) {
    this.state = state;
    this.signatures = signatures;
    this.formation = formation;
    this.registry = new Registry(state, signatures);
  }

  @Nullable Effect prepareOrder(Transaction.SubmitOrder transaction) {
    OrderRequest order = transaction.order();
    AppliedOrder.Key key = new AppliedOrder.Key(order.account(), order.id());
    AppliedOrder applied = state.appliedOrders.findOrder(key);
    if (applied != null) {
      requireSameInstruction(applied.instruction(), order);
      return null;
    }
    long height = state.getNextHeight();
    if (order.expiry() < height || order.expiry() > height + Limits.MAX_EXPIRY_BLOCKS) {
      throw new RefusedException(
          "expiry=%d must be from %d to %d"
              .formatted(order.expiry(), height, height + Limits.MAX_EXPIRY_BLOCKS));
    }
    requireKnownAccount(order.account());
    signatures.requireValid(order.account(), order, transaction.signature());
    Runnable action = prepareInstruction(order.account(), order.id(), order.instruction());
    long fee = SlotFees.getOrderFee(state);
    if (fee > 0 && !isVaultInflow(order.instruction())) {
      long amount = order.instruction() instanceof AccountOrder.Pay pay ? pay.amount() : 0;
      long balance = state.getSpendableBalance(order.account());
      if (fee > balance - amount) {
        throw new RefusedException(
            "amount=%d and slotFee=%d exceed balance=%d of account=%s; the fee ends with the congestion"
                .formatted(amount, fee, balance, order.account()));
      }
    }
    return createEffect(
        order.account(),
        () -> {
          action.run();
          state.burnAvailableFee(order.account(), fee);
          state.orderMeter.countTransaction();
          state.appliedOrders.addOrder(new AppliedOrder(key, height, order.instruction()));
        });
  }

  /** An account may move its whole balance into a vault: only a payout, which pays, returns it. */
  private static boolean isVaultInflow(AccountOrder.Instruction instruction) {
    return instruction instanceof AccountOrder.Deposit
        || instruction instanceof AccountOrder.AddLiquidity;
  }

  /**
   * An order spends its account's balance multiplied by its idle time, so a flood of orders, from
   * however many accounts, cannot keep its priority.
   */
  private Effect createEffect(PublicKey account, Runnable action) {
    Long activeAt = activeHeights.get(account);
    long idleBlocks =
        activeAt == null
            ? MAX_IDLE_BLOCKS
            : Math.min(MAX_IDLE_BLOCKS, state.getNextHeight() - activeAt);
    long balance = Math.min(state.getAccount(account).balance(), Long.MAX_VALUE / MAX_IDLE_BLOCKS);
    return Effect.createEffect(
            Priority.ORDER,
            balance * idleBlocks,
            () -> {
              action.run();
              markActive(account);
            })
        .withSender(account);
  }

  private void markActive(PublicKey account) {
    activeHeights.putLast(account, state.getNextHeight());
    while (activeHeights.firstEntry().getValue() + MAX_IDLE_BLOCKS < state.getNextHeight()) {
      activeHeights.pollFirstEntry();
    }
  }

  /** Lets an operator's node add liquidity to its own ledger without the account's key. */
  @Nullable Effect prepareTopUp(Transaction.TopUp transaction) {
    LiquidityTopUp topUp = transaction.topUp();
    EpochRecord epoch = state.requireEpoch(topUp.ledger(), topUp.epoch());
    LedgerState ledger = state.requireLedger(topUp.ledger());
    if (epoch.stoppedAt() != 0
        || epoch.operator() != ledger.getNextOperator()
        || topUp.chainHeight() < ledger.toppedUpAt) {
      return null;
    }
    if (topUp.chainHeight() > state.getHeight()
        || topUp.chainHeight() < state.getHeight() - Limits.MAX_EXPIRY_BLOCKS) {
      throw new RefusedException(
          "top-up has chainHeight="
              + topUp.chainHeight()
              + "; expected a recent height up to "
              + state.getHeight());
    }
    signatures.requireValid(epoch.operatorKey(), topUp, transaction.signature());
    PublicKey account = state.getAccountKey(epoch.operator());
    long balance = state.getSpendableBalance(account);
    if (balance == 0) {
      throw new RefusedException(
          "ledger="
              + ledger.id
              + " lacks liquidity="
              + topUp.amount()
              + ", but its operator's account has balance=0");
    }
    long amount = Math.min(topUp.amount(), balance);
    Runnable inflow =
        prepareVaultInflow(
            account,
            new VaultEvent(ledger.id, VaultEvent.Kind.ADD_LIQUIDITY, amount, account, null));
    // An operator's top-ups may precede anchors only once per interval, so they cannot displace
    // them.
    Priority priority =
        ledger.toppedUpAt == 0
                || state.getNextHeight() >= ledger.toppedUpAt + URGENT_TOP_UP_INTERVAL_BLOCKS
            ? Priority.ROTATION
            : Priority.ORDER;
    return Effect.createEffect(
            priority,
            Integer.MIN_VALUE,
            () -> {
              inflow.run();
              ledger.toppedUpAt = state.getNextHeight();
            })
        .withSender(account);
  }

  /** Refuses an order whose id already stands for another instruction. */
  static void requireSameInstruction(AccountOrder.Instruction first, OrderRequest order) {
    if (!first.equals(order.instruction())) {
      throw new RefusedException(
          ProblemCode.CONFLICT, "id=" + order.id() + " was used for instruction=" + first);
    }
  }

  /**
   * Refuses a deposit whose id another account has deposited into the same wallet: a key rotation
   * changes the account of a repeat. Only the block producer checks this, so older blocks replay.
   */
  static void requireUnusedDepositId(ChainState state, OrderRequest order) {
    if (order.instruction() instanceof AccountOrder.Deposit deposit
        && state.appliedOrders.findFirstDeposit(
                new AppliedOrder.DepositKey(deposit.wallet(), order.id()))
            != null
        && state.appliedOrders.findOrder(new AppliedOrder.Key(order.account(), order.id()))
            == null) {
      throw new RefusedException(
          ProblemCode.CONFLICT,
          "another account has deposited id=%s into wallet=%s"
              .formatted(order.id(), deposit.wallet()));
    }
  }

  /** Only accounts that hold value or a registry row may queue orders. */
  private void requireKnownAccount(PublicKey key) {
    if (state.getAccount(key).balance() == 0 && state.findOperatorByKey(key) == null) {
      throw new RefusedException("account=" + key + " has balance=0");
    }
  }

  private Runnable prepareInstruction(
      PublicKey account, UUID id, AccountOrder.Instruction instruction) {
    return switch (instruction) {
      case AccountOrder.Pay pay -> {
        requireSpendable(account, pay.amount());
        yield () -> {
          if (state.getAccount(pay.recipient()).balance() == 0) {
            markActive(pay.recipient());
          }
          state.adjustBalance(account, -pay.amount());
          state.adjustBalance(pay.recipient(), pay.amount());
        };
      }
      case AccountOrder.Deposit deposit ->
          prepareVaultInflow(
              account,
              new VaultEvent(
                  deposit.wallet().ledger(),
                  VaultEvent.Kind.DEPOSIT,
                  deposit.amount(),
                  account,
                  deposit.wallet().key(),
                  id));
      case AccountOrder.AddLiquidity liquidity ->
          prepareVaultInflow(
              account,
              new VaultEvent(
                  liquidity.ledger(),
                  VaultEvent.Kind.ADD_LIQUIDITY,
                  liquidity.amount(),
                  account,
                  null,
                  id));
      case AccountOrder.RegisterOperator registration ->
          registry.prepareRegistration(account, registration);
      case AccountOrder.SetFee change -> FeeChanges.prepareChange(state, account, change);
      case AccountOrder.OpenLedger opening -> formation.prepareOpenLedger(account, opening);
      case AccountOrder.RegisterNode registration ->
          registry.prepareRegistration(account, registration);
    };
  }

  private Runnable prepareVaultInflow(PublicKey account, VaultEvent event) {
    LedgerState ledger = state.requireLedger(event.ledger());
    requireSpendable(account, event.amount());
    return () -> {
      state.adjustBalance(account, -event.amount());
      ledger.adjustVault(event.amount(), 0, 0, 0);
      state.addVaultEvent(event);
    };
  }

  private void requireSpendable(PublicKey account, long amount) {
    if (amount <= 0) {
      throw new RefusedException("amount=" + amount + " must be at least 1");
    }
    state.requireBalance(account, amount);
  }
}
