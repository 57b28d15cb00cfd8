package org.tarnwell.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Address;

class ReplicaPageReaderTest {
  @Test
  void asksEachFailingReplicaOnce() {
    List<Integer> askedNodes = new ArrayList<>();
    ReplicaPageReader reader =
        new ReplicaPageReader(
            (node, _) -> {
              askedNodes.add(node);
              return CompletableFuture.completedFuture(
                  Answer.Problem.createProblem(ProblemCode.UNAVAILABLE, "syncing"));
            },
            null,
            _ -> List.of(1, 2, 3));
    Address wallet = new Address(0, PublicKey.wrapArray(new byte[PublicKey.LENGTH]));
    for (int attempt = 0; attempt < 5; attempt++) {
      assertThat(reader.readPage(wallet, _ -> null, 0)).isCompletedExceptionally();
    }
    assertThat(askedNodes).containsExactlyInAnyOrder(1, 2, 3);
    assertThat(reader.countFailedReplicas()).isEqualTo(3);
  }
}
