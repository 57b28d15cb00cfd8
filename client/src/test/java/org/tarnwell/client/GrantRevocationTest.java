package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tarnwell.client.RequestResult.Status;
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
}
