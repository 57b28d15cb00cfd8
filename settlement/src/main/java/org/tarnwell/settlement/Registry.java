package org.tarnwell.settlement;

import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.NodeConsent;
import org.tarnwell.protocol.chain.OperatorAddresses;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.PublicKey;

/** Registers operators, and changes their addresses and accounts. */
final class Registry {
  private final ChainState state;
  private final SignatureCache signatures;

  Registry(ChainState state, SignatureCache signatures) {
    this.state = state;
    this.signatures = signatures;
  }

  /** Registers account as its own node key, or changes the addresses of the operator it owns. */
  Runnable prepareRegistration(PublicKey account, AccountOrder.RegisterOperator registration) {
    OperatorRecord existing = state.findOperatorByKey(account);
    return prepareRow(
        account,
        existing == null ? account : existing.key(),
        registration.peerAddress(),
        registration.apiUrl());
  }

  Runnable prepareRegistration(PublicKey account, AccountOrder.RegisterNode registration) {
    signatures.requireValid(
        registration.nodeKey(), new NodeConsent(account), registration.consent());
    return prepareRow(
        account, registration.nodeKey(), registration.peerAddress(), registration.apiUrl());
  }

  private Runnable prepareRow(
      PublicKey account, PublicKey nodeKey, String peerAddress, String apiUrl) {
    try {
      OperatorAddresses.checkAddresses(peerAddress, apiUrl);
    } catch (IllegalArgumentException invalid) {
      throw new RefusedException(String.valueOf(invalid.getMessage()));
    }
    OperatorRecord existing = state.findOperatorByKey(nodeKey);
    OperatorRecord owned = state.findOperatorByKey(account);
    if (owned != null && !owned.equals(existing)) {
      throw new RefusedException(
          "account=" + account + " already belongs to operator=" + owned.id());
    }
    if (existing != null
        && (!existing.key().equals(nodeKey)
            || (existing.account() != null && !existing.account().equals(account)))) {
      throw new RefusedException(
          "only account=" + existing.getAccountKey() + " can change operator=" + existing.id());
    }
    if (existing != null
        && !existing.getAccountKey().equals(account)
        && state.isBackedByAccount(existing)) {
      throw new RefusedException(
          "operator=" + existing.id() + " cannot change its account while that backs its seats");
    }
    long fee = existing == null ? state.getNetworkParameters().registrationFee() : 0;
    state.requireBalance(account, fee);
    OperatorRecord row =
        existing != null
            ? existing
            : new OperatorRecord(state.operators.size(), nodeKey, "", "", false, 0, 0);
    return () -> {
      state.burnFee(account, fee);
      state.putOperator(
          new OperatorRecord(
              row.id(),
              nodeKey,
              peerAddress,
              apiUrl,
              row.convicted(),
              row.stakedLedgerCount(),
              row.seatCount(),
              account.equals(nodeKey) ? null : account,
              row.absent()));
    };
  }
}
