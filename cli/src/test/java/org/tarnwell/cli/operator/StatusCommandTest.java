package org.tarnwell.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.KeyFile;
import org.tarnwell.protocol.chain.OperatorRecord;

class StatusCommandTest {
  private static List<String> listProblems(boolean isConvicted) {
    OperatorRecord row =
        new OperatorRecord(
            3, KeyFile.generateKey(null).getPublicKey(), "a:1", "http://a", isConvicted, 0, 0);
    return StatusCommand.listChainProblems(new StatusCommand.Status("", 0L, row, List.of(), null));
  }

  @Test
  void convictionIsAProblemAfterTheStakeIsForfeited() {
    assertThat(listProblems(true)).singleElement().asString().contains("operator=3 is convicted");
    assertThat(listProblems(false)).isEmpty();
  }
}
