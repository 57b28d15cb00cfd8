package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.verification.AbsenceBound;

class OutcomeFinderTest extends NetworkFixture {
  private static final int ROW_COUNT = 3;

  @Test
  void concurrentSplitsSharePollsThatDivideNoSplit() {
    OutcomeFinder finder = client.getReader(wallet.getAddress()).outcomes();
    AbsenceBound bound = AbsenceBound.createBelow(0);
    var lookups =
        IntStream.range(0, 1000)
            .mapToObj(
                split -> finder.findOutcomes(listRowIds(split), bound, client.computeDeadlineNs()))
            .toList();

    assertThat(lookups).allMatch(lookup -> lookup.join().isEmpty());
    assertThat(
            network.receivedCalls.stream()
                .filter(call -> call.call() instanceof Call.GetAbsence)
                .map(call -> ((Call.GetAbsence) call.call()).ids().size()))
        .allMatch(idCount -> idCount % ROW_COUNT == 0)
        .anyMatch(idCount -> idCount > ROW_COUNT);
  }

  private static List<UUID> listRowIds(int split) {
    return IntStream.range(0, ROW_COUNT).mapToObj(row -> new UUID(split, row)).toList();
  }
}
