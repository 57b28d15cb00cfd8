package org.tarnwell.lab.simulator.traffic;

import java.util.List;
import java.util.function.IntPredicate;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTags;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * Sends payments with tags and an invalid signature, which only an operator with the behavior
 * FORGE_TAGS proposes. The wallets must use tags.
 */
public final class TagForger {
  private final World world;
  private final FaultModel model;
  private final SimulatedWallets wallets;

  public TagForger(World world, FaultModel model, SimulatedWallets wallets) {
    this.world = world;
    this.model = model;
    this.wallets = wallets;
  }

  /** The wallet itself tags a payment, validly for the members that isTagged accepts. */
  public SignedRequest sendOwnPayment(Address wallet, IntPredicate isTagged) {
    return sendOwnPayment(
        wallet, world.getChain().getCurrentEpoch(wallet.ledger()).epoch(), isTagged);
  }

  /** The same for epoch, which must have the current epoch's members. */
  public SignedRequest sendOwnPayment(Address wallet, int epoch, IntPredicate isTagged) {
    SignedRequest request = createUnsignedPayment(wallet);
    model.recordTaggedRequest(request, wallets.getSession().getId().expiry());
    RequestTags tags = wallets.getSession().createTags(request, isTagged);
    return sendToOperator(request, new RequestTags(tags.session(), epoch, tags.tags()));
  }

  /** A thief names the victim's binding, and tags a payment in a session of its own. */
  public SignedRequest stealWithOtherSession(Address victim) {
    SignedRequest request = createUnsignedPayment(victim);
    SimulatedSession other = new SimulatedSession(world, 1, wallets.getSession().getId().expiry());
    return sendToOperator(request, other.createTags(request, _ -> true));
  }

  /** A thief gives a payment the tags of another payment of the victim. */
  public SignedRequest stealWithOtherTags(Address victim) {
    RequestTags tags = wallets.getSession().createTags(createUnsignedPayment(victim), _ -> true);
    return sendToOperator(createUnsignedPayment(victim), tags);
  }

  private SignedRequest createUnsignedPayment(Address wallet) {
    Request request =
        new Request(
            wallet,
            wallets.createDatedId(),
            world.getChain().getHeight() + Limits.MAX_EXPIRY_BLOCKS / 2,
            new Action.Transfer(
                wallets.getAddress(wallet.ledger(), 1), 1, SimulatedWallets.MAX_FEE, ""));
    Hash binding = wallets.getSession().getId().computeBinding(wallet.key());
    return new SignedRequest(
        request,
        Signature.wrapArray(new byte[Signature.LENGTH]),
        null,
        new MerklePath(0, List.of(binding)));
  }

  private SignedRequest sendToOperator(SignedRequest request, RequestTags tags) {
    int ledger = request.request().wallet().ledger();
    world
        .getNode(world.getChain().getCurrentEpoch(ledger).operator())
        .receiveCall(new LedgerCall(ledger, false, new Call.Submit(request, tags)), _ -> {});
    return request;
  }
}
