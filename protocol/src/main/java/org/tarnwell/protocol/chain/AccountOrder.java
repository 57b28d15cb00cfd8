package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Tag;
import org.tarnwell.protocol.wallet.Address;

/**
 * An order of format 1, which {@link OrderRequest} replaces, and the instructions of both.
 *
 * @param nonce the number of orders that the account has had applied
 */
@Domain(17)
public record AccountOrder(PublicKey account, long nonce, Instruction instruction) {
  /** What the order does. */
  public sealed interface Instruction {}

  @Tag(1)
  public record Pay(PublicKey recipient, long amount) implements Instruction {}

  @Tag(2)
  public record Deposit(Address wallet, long amount) implements Instruction {}

  @Tag(3)
  public record AddLiquidity(int ledger, long amount) implements Instruction {}

  /** Adds the account to the registry, or changes its addresses. */
  @Tag(4)
  public record RegisterOperator(String peerAddress, String apiUrl) implements Instruction {}

  /** Posts stake and liquidity for a new ledger, whose quorum the chain draws. */
  @Tag(5)
  public record OpenLedger(long fee, long minimumHeadroom, int quorumSize, long liquidity)
      implements Instruction {}

  /**
   * As RegisterOperator, for a node with a key of its own, so that the account's key can stay
   * offline. It also moves an operator that has one key for both to the ordering account.
   *
   * @param consent nodeKey's signature on {@link NodeConsent}
   */
  @Tag(6)
  public record RegisterNode(
      PublicKey nodeKey, Signature consent, String peerAddress, String apiUrl)
      implements Instruction {}

  /** Announces a {@link FeeChange} of a ledger that the account's operator runs. */
  @Tag(7)
  public record SetFee(int ledger, long fee) implements Instruction {}
}
