package org.tarnwell.settlement;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.OrderRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;

/** Applies the orders of chain accounts. */
final class Orders {
  /** How far past its next nonce an account may queue orders. */
  static final int MAX_QUEUED_ORDERS = 16;

  private static final int MAX_ADDRESS_CHARACTERS = 255;

  private final ChainState state;
  private final SignatureCache signatures;
  private final Formation formation;

  Orders(ChainState state, SignatureCache signatures, Formation formation) {
    this.state = state;
    this.signatures = signatures;
    this.formation = formation;
  }

  @Nullable Effect prepareOrder(Transaction.Order transaction) {
    AccountOrder order = transaction.order();
    PublicKey key = order.account();
    AccountState account = state.getAccount(key);
    Hash orderHash = Hashing.hashRecord(order);
    if (orderHash.equals(account.lastOrder())) {
      return null;
    }
    if (order.nonce() < account.nonce() || order.nonce() - account.nonce() >= MAX_QUEUED_ORDERS) {
      throw new RefusedException(
          ProblemCode.CONFLICT,
          "nonce=" + order.nonce() + " is used or too far ahead; expected " + account.nonce());
    }
    requireKnownAccount(key);
    signatures.requireValid(key, order, transaction.signature());
    // A later order may depend on its predecessors, so it is validated when its nonce is next.
    Runnable action =
        order.nonce() == account.nonce()
            ? prepareInstruction(key, null, order.instruction())
            : () -> {
              throw new IllegalStateException(
                  "order has nonce=" + order.nonce() + "; expected " + account.nonce());
            };
    return Effect.createEffect(
            Priority.ORDER,
            0,
            () -> {
              action.run();
              state.putAccount(
                  new AccountState(
                      key, state.getAccount(key).balance(), order.nonce() + 1, orderHash));
            })
        .withReadiness(() -> state.getAccount(key).nonce() >= order.nonce());
  }

  @Nullable Effect prepareOrder(Transaction.SubmitOrder transaction) {
    OrderRequest order = transaction.order();
    AppliedOrder.Key key = new AppliedOrder.Key(order.account(), order.id());
    AppliedOrder applied = state.appliedOrders.get(key);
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
    return Effect.createEffect(
        Priority.ORDER,
        0,
        () -> {
          action.run();
          state.appliedOrders.put(key, new AppliedOrder(key, height, order.instruction()));
        });
  }

  /** Refuses an order whose id already stands for another instruction. */
  static void requireSameInstruction(AccountOrder.Instruction first, OrderRequest order) {
    if (!first.equals(order.instruction())) {
      throw new RefusedException(
          ProblemCode.CONFLICT, "id=" + order.id() + " was used for instruction=" + first);
    }
  }

  /** Only accounts that hold value or a registry row may queue orders. */
  private void requireKnownAccount(PublicKey key) {
    if (state.getAccount(key).balance() == 0 && state.findOperatorByKey(key) == null) {
      throw new RefusedException("account=" + key + " has balance=0");
    }
  }

  private Runnable prepareInstruction(
      PublicKey account, @Nullable UUID id, AccountOrder.Instruction instruction) {
    return switch (instruction) {
      case AccountOrder.Pay pay -> {
        requireSpendable(account, pay.amount());
        yield () -> {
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
      case AccountOrder.RegisterOperator registration -> prepareRegistration(account, registration);
      case AccountOrder.OpenLedger opening -> formation.prepareOpenLedger(account, opening);
      case AccountOrder.RegisterNode _ ->
          throw new RefusedException("unsupported instruction=RegisterNode");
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

  private Runnable prepareRegistration(
      PublicKey account, AccountOrder.RegisterOperator registration) {
    requireAddress("peerAddress", registration.peerAddress());
    requireAddress("apiUrl", registration.apiUrl());
    OperatorRecord existing = state.findOperatorByKey(account);
    OperatorRecord row =
        existing != null
            ? existing
            : new OperatorRecord(state.operators.size(), account, "", "", false, 0, 0);
    return () ->
        state.putOperator(
            new OperatorRecord(
                row.id(),
                account,
                registration.peerAddress(),
                registration.apiUrl(),
                row.convicted(),
                row.stakedLedgerCount(),
                row.seatCount()));
  }

  private static void requireAddress(String name, String address) {
    if (address.isEmpty()
        || address.length() > MAX_ADDRESS_CHARACTERS
        || !address.chars().allMatch(character -> character > ' ' && character <= '~')) {
      throw new RefusedException(
          name + " must have 1 to " + MAX_ADDRESS_CHARACTERS + " visible ASCII characters");
    }
  }

  private void requireSpendable(PublicKey account, long amount) {
    if (amount <= 0) {
      throw new RefusedException("amount=" + amount + " must be at least 1");
    }
    state.requireBalance(account, amount);
  }
}
