package org.tarnwell.lab.simulator.traffic;

import java.util.List;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Delegation;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * Sends payments that abuse a wallet's delegation, which only an operator with the behavior
 * FORGE_TAGS proposes. The wallets must use a session.
 */
public final class SessionForger {
  /** What is wrong with a payment. Everything else about it is valid. */
  public enum Forgery {
    /** The wallet has delegated, and its session has not signed. */
    UNSIGNED_REQUEST,
    /** The session's signature is that of another payment. */
    OTHER_REQUEST,
    /** A thief's session signs, under the wallet's delegation to its own. */
    OTHER_SESSION,
    /** A thief's session signs, and puts its key into the wallet's delegation. */
    REPLACED_SESSION_KEY,
    /** A thief signs a delegation to its session. */
    FOREIGN_DELEGATION,
    /** A thief of the session's key raises the delegation's expiry. */
    EXTENDED_EXPIRY,
    /** A thief of the session's key uses a delegation of the same signer for another wallet. */
    OTHER_WALLET
  }

  private static final Signature ZERO_SIGNATURE = Signature.wrapArray(new byte[Signature.LENGTH]);

  private final World world;
  private final SimulatedWallets wallets;

  public SessionForger(World world, SimulatedWallets wallets) {
    this.world = world;
    this.wallets = wallets;
  }

  /** Sends the ledger's operator a payment from the genesis wallet with index 0. */
  public SignedRequest sendForgery(int ledger, Forgery forgery) {
    SignedRequest request = createForgery(ledger, forgery);
    world
        .getNode(world.getChain().getCurrentEpoch(ledger).operator())
        .receiveCall(new LedgerCall(ledger, false, new Call.Submit(request)), _ -> {});
    return request;
  }

  private SignedRequest createForgery(int ledger, Forgery forgery) {
    Address wallet = wallets.getAddress(ledger, 0);
    Signer owner = world.createWalletSigner(ledger, 0);
    SimulatedSession session = wallets.getSession();
    SimulatedSession thief = wallets.createSession(1, session.expiry());
    Delegation valid = session.signDelegation(owner, wallet);
    Request payment = createPayment(wallet);
    return switch (forgery) {
      case UNSIGNED_REQUEST ->
          new SignedRequest(
              payment,
              ZERO_SIGNATURE,
              null,
              signPayment(payment, session, valid).batchPath(),
              valid);
      case OTHER_REQUEST -> {
        SignedRequest other = signPayment(createPayment(wallet), session, valid);
        yield new SignedRequest(payment, other.signature(), null, other.batchPath(), valid);
      }
      case OTHER_SESSION -> signPayment(payment, thief, valid);
      case REPLACED_SESSION_KEY ->
          signPayment(
              payment,
              thief,
              new Delegation(thief.key().getPublicKey(), valid.expiry(), valid.signature()));
      case FOREIGN_DELEGATION ->
          signPayment(payment, thief, thief.signDelegation(thief.key(), wallet));
      case EXTENDED_EXPIRY -> {
        Delegation expired =
            new SimulatedSession(session.key(), payment.expiry() - 1).signDelegation(owner, wallet);
        yield signPayment(
            payment,
            session,
            new Delegation(valid.sessionKey(), valid.expiry(), expired.signature()));
      }
      case OTHER_WALLET ->
          signPayment(
              payment, session, session.signDelegation(owner, wallets.getAddress(ledger, 1)));
    };
  }

  private Request createPayment(Address wallet) {
    return new Request(
        wallet,
        wallets.createDatedId(),
        world.getChain().getHeight() + Limits.MAX_EXPIRY_BLOCKS / 2,
        new Action.Transfer(
            wallets.getAddress(wallet.ledger(), 1), 1, SimulatedWallets.MAX_FEE, ""));
  }

  private static SignedRequest signPayment(
      Request payment, SimulatedSession session, Delegation delegation) {
    return SignedRequest.signWithSession(
            session.key(), List.of(new SignedRequest(payment, ZERO_SIGNATURE)), List.of(delegation))
        .getFirst();
  }
}
