package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Hash;

/** The leader, node 1, and one member, node 2, lie about a wallet. */
class OpenCheckTest extends NetworkFixture {
  @Test
  void minorityCannotMakeAWalletOpen() {
    FakeLedger destination = network.ledgers.get(1);
    destination.unopenedWallets.add(RECIPIENT.key());
    Answer head =
        new Answer.Head(destination.saveHeader(Hash.ZERO, Hash.ZERO, Hash.ZERO).certificate());
    List.of(1, 2).forEach(node -> network.behaviors.put(node, _ -> head));
    assertThat(client.isWalletOpen(RECIPIENT).join()).isFalse();
  }

  @Test
  void minorityCannotHideAnOpenWallet() {
    Answer denial = FakeNetwork.createProblem(ProblemCode.NOT_FOUND);
    List.of(1, 2).forEach(node -> network.behaviors.put(node, _ -> denial));
    assertThat(client.isWalletOpen(RECIPIENT).join()).isTrue();
  }
}
