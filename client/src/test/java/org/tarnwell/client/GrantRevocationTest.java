package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.GrantTerms;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.SignedRequest;

class GrantRevocationTest extends NetworkFixture {
  @Test
  void delayedCreationCannotFollowTheRevocation() {
    GrantTerms terms = GrantTerms.createGrant(RECIPIENT.key(), 100);
    SignedRequest creation = wallet.signRequest(ID, 130, new Action.CreateGrant(terms, 100));
    assertThat(wallet.getGrants().revokeGrant(RequestIds.createId(), ID).join().getReason())
        .isEqualTo(Reason.NO_GRANT);
    assertThat(client.sendRequest(creation).join().status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void revocationOfAKeyEndsTheGrantThatAGatewayHasCreatedWithIt() {
    UUID gatewayId = RequestIds.deriveGatewayId(ID.toString());
    Action creation = new Action.CreateGrant(GrantTerms.createGrant(RECIPIENT.key(), 100), 100);
    source.saveOutcome(
        gatewayId, new Result.GrantOutcome(wallet.signRequest(gatewayId, 130, creation).request()));
    wallet.getGrants().revokeGrant(RequestIds.createId(), ID).join();
    assertThat(listSubmissions().map(signed -> signed.request().action()))
        .containsOnly(new Action.EndGrant(gatewayId));
  }
}
