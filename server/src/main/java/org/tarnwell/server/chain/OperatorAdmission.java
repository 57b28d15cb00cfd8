package org.tarnwell.server.chain;

import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.OrderRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.settlement.Chain;

/**
 * Keeps outsiders from registering and from posting a first stake, which would enter them in the
 * draws for seats (docs/chain.md). It guards the mempool only, so any stored block still replays.
 */
public final class OperatorAdmission {
  /** In the data directory. It holds one empty file per admitted node key, named by that key. */
  public static final String DIRECTORY = "admitted";

  /** A file of this name admits every key. */
  public static final String ANY_KEY_FILE = "any";

  private final Chain chain;
  private final int genesisOperatorCount;
  private final Path directory;

  OperatorAdmission(Chain chain, int genesisOperatorCount, Path dataDirectory) {
    this.chain = chain;
    this.genesisOperatorCount = genesisOperatorCount;
    this.directory = dataDirectory.resolve(DIRECTORY);
  }

  /** Throws {@link ApiException} if transaction needs an admission that its node key lacks. */
  void checkTransaction(Transaction transaction) {
    if (transaction instanceof Transaction.ProvePresence presence) {
      checkPresence(presence.presence().operator());
    }
    if (!(transaction instanceof Transaction.SubmitOrder submission)) {
      return;
    }
    OrderRequest order = submission.order();
    if (chain.getOrderStatus(order.account(), order.id()).appliedAt() != 0) {
      return;
    }
    switch (order.instruction()) {
      case AccountOrder.RegisterOperator _ -> checkRegistration(order.account());
      case AccountOrder.RegisterNode registration -> checkRegistration(registration.nodeKey());
      case AccountOrder.OpenLedger _ -> checkOpening(order.account());
      case AccountOrder.Pay _,
          AccountOrder.Deposit _,
          AccountOrder.AddLiquidity _,
          AccountOrder.SetFee _ -> {}
    }
  }

  /** The order of a registered key only changes that operator's addresses or account. */
  private void checkRegistration(PublicKey nodeKey) {
    if (chain.getAccount(nodeKey).operator() == null) {
      requireAdmission(nodeKey);
    }
  }

  /** The mempool refuses the opening of an account without an operator. */
  private void checkOpening(PublicKey account) {
    checkFirstStake(chain.getAccount(account).operator());
  }

  /** Without an absence or a seat, a presence can only be an offer to take a seat. */
  private void checkPresence(int operatorId) {
    OperatorRecord operator = chain.findOperator(operatorId);
    if (operator != null && !operator.absent()) {
      checkFirstStake(operator);
    }
  }

  private void checkFirstStake(@Nullable OperatorRecord operator) {
    if (operator != null
        && operator.id() >= genesisOperatorCount
        && operator.stakedLedgerCount() == 0
        && operator.seatCount() == 0) {
      requireAdmission(operator.key());
    }
  }

  private void requireAdmission(PublicKey nodeKey) {
    if (!Files.exists(directory.resolve(nodeKey.toString()))
        && !Files.exists(directory.resolve(ANY_KEY_FILE))) {
      throw new ApiException(
          ProblemCode.INVALID_TRANSACTION,
          ("node key=%s is not admitted as an operator; ask whoever runs the chain to create the"
                  + " file %s/%s in its data directory")
              .formatted(nodeKey, DIRECTORY, nodeKey));
    }
  }
}
