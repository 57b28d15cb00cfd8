package org.tarnwell.replication.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signer;

class DenialCheckTest {
  private static final Signer SIGNER = createSigner(1);
  private static final UUID INSTANCE_ID = new UUID(1, 2);

  private static Signer createSigner(int id) {
    return new Signer(Ed25519.SCHEME, Hash.ZERO, Hashing.hashBytes(new byte[id]).getArray());
  }

  @ParameterizedTest
  @EnumSource(ProblemCode.class)
  void onlyNotFoundAmongProblemsShowsThatTheReplicaIsCurrent(ProblemCode code) {
    Answer problem = Answer.Problem.createProblem(code, "");
    List<Answer> current = new ArrayList<>();
    List<Answer> failed = new ArrayList<>();
    new DenialCheck(SIGNER, INSTANCE_ID)
        .readWallet(
            (_, reply) -> reply.accept(problem),
            7,
            SIGNER.getPublicKey(),
            true,
            current::add,
            failed::add);
    assertThat(code == ProblemCode.NOT_FOUND ? current : failed).containsExactly(problem);
    assertThat(code == ProblemCode.NOT_FOUND ? failed : current).isEmpty();
  }

  @Test
  void noTwoReadsOrInstancesOrNodesShareANonce() {
    List<LedgerCall> calls = new ArrayList<>();
    for (DenialCheck check :
        List.of(
            new DenialCheck(SIGNER, INSTANCE_ID),
            new DenialCheck(SIGNER, new UUID(1, 3)),
            new DenialCheck(createSigner(2), INSTANCE_ID))) {
      for (int count = 0; count < 3; count++) {
        check.readWallet(
            (call, _) -> calls.add(call), 7, SIGNER.getPublicKey(), false, _ -> {}, _ -> {});
      }
    }
    assertThat(calls)
        .map(call -> ((Call.Read) call.call()).nonce())
        .hasSize(9)
        .doesNotContainNull()
        .doesNotHaveDuplicates();
  }
}
