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
    List<String> askedUrls = new ArrayList<>();
    ReplicaPageReader reader =
        new ReplicaPageReader(
            (url, _) -> {
              askedUrls.add(url);
              return CompletableFuture.completedFuture(
                  Answer.Problem.createProblem(ProblemCode.UNAVAILABLE, "syncing"));
            },
            null,
            _ -> List.of("a", "b", "c"));
    Address wallet = new Address(0, PublicKey.wrapArray(new byte[PublicKey.LENGTH]));
    for (int attempt = 0; attempt < 5; attempt++) {
      assertThat(reader.readPage(wallet, 0)).isCompletedExceptionally();
    }
    assertThat(askedUrls).containsExactlyInAnyOrder("a", "b", "c");
    assertThat(reader.countFailedReplicas()).isEqualTo(3);
  }
}
