package org.tarnwell.lab.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ViolationsTest {
  @Test
  void countsAllByLedgerAndListsTheFirstOfEach() {
    Violations violations = new Violations();
    for (int index = 0; index < 100; index++) {
      violations.addViolation("P2", "local " + index, 33, 33);
    }
    violations.addViolation("P2", "first on ledger 5", 33, 5);
    violations.addViolation("P2", "second on ledger 5", 33, 5);
    violations.addViolation("P4", "supply");
    assertThat(violations.listViolations())
        .hasSize(23)
        .extracting(Violation::detail)
        .endsWith("first on ledger 5", "supply", "81 more violations are not listed");
    assertThat(
            ViolationCount.mergeCounts(
                Stream.concat(
                    violations.listCounts().stream(),
                    Stream.of(new ViolationCount("P2", 1, Map.of(5, 1L, 7, 1L))))))
        .containsExactly(
            new ViolationCount("P2", 103, Map.of(5, 3L, 7, 1L, 33, 102L)),
            new ViolationCount("P4", 1, Map.of()));
  }
}
