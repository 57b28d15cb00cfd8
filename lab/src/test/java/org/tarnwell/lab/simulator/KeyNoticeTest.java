package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.protocol.wallet.GrantTerms;
import org.tarnwell.protocol.wallet.GrantUse;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** A payee replaces its key while the payer's ledger is down. */
class KeyNoticeTest {
  private static final int EXPIRY_BLOCKS = 30;
  private static final long MAX_FEE = 100;

  private final Scenario scenario = new Scenario(5, 1);
  private final Address payer = scenario.getWallet(0);
  private final Address shop = scenario.getWallet(1);
  private final Signer newKey = scenario.world.createWalletSigner(1, 100);

  @Test
  void noticeReachesALedgerAfterItsTakeover() {
    GrantTerms terms = GrantTerms.createHold(shop.key(), shop, 500, Duration.ofDays(1));
    SignedRequest creation =
        scenario.wallets.signRequest(payer, new Action.CreateGrant(terms, MAX_FEE), EXPIRY_BLOCKS);
    completeRequest(creation);
    completeRequest(
        scenario.wallets.signRequest(
            shop, new Action.SetSigningKey(newKey.getPublicKey()), EXPIRY_BLOCKS));
    scenario.freezeLedger(0);
    completeRequest(
        signWithNewKey(shop, scenario.wallets.createDatedId(), new Action.AnnounceKey(0), null));
    scenario.awaitOutcome();
    scenario.simulation.runBlocks(4);

    UUID holdId = creation.request().id();
    completeRequest(
        signWithNewKey(
            payer,
            new UUID(GrantIds.computeScope(payer.key(), shop.key(), holdId), 1),
            new Action.Transfer(shop, 5, MAX_FEE, ""),
            new GrantUse(holdId, true, shop.key())));
  }

  private SignedRequest signWithNewKey(Address wallet, UUID id, Action action, GrantUse use) {
    long expiry = scenario.world.getChain().getHeight() + EXPIRY_BLOCKS;
    return SignedRequest.signRequest(newKey, new Request(wallet, id, expiry, action, use));
  }

  private void completeRequest(SignedRequest signed) {
    assertThat(scenario.awaitOutcome(scenario.wallets.submitRequest(signed), 5))
        .isEqualTo(State.COMPLETED);
  }
}
