package org.tarnwell.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderChangeTest {
  @Test
  void keepsEarliestRecordOfEachViewSinceStart(@TempDir Path directory) throws IOException {
    String line =
        "{'time':'1970-01-01T00:00:%sZ','level':'info','event':'%s','ledger':4,'detail':'epoch=1 view=%d leader=7'}\n"
            .replace('\'', '"');
    Path log =
        Files.writeString(
            directory.resolve("process.log"),
            line.formatted("09", "leader_change", 1)
                + line.formatted("12.500", "leader_change", 2)
                + "a line of the JVM\n"
                + line.formatted("12.250", "leader_change", 2)
                + line.formatted("13", "suspicion", 3)
                + line.formatted("14", "leader_change", 4));
    assertThat(LeaderChange.mergeChanges(LeaderChange.readLog(log, 10_000).stream()))
        .containsExactly(new LeaderChange(2.25, 4, 1, 2, 7), new LeaderChange(4, 4, 1, 4, 7));
  }
}
