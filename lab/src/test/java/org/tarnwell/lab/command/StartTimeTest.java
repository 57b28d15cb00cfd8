package org.tarnwell.lab.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StartTimeTest {
  private final InputStream originalInput = System.in;

  @AfterEach
  void restoreInput() {
    System.setIn(originalInput);
  }

  @Test
  void readsStandardInputOnlyWhenTheTimeIsNeeded() throws IOException {
    StartTime startTime = new StartTime.Converter().convert("-");
    setInput("1700000000000\n");

    assertThat(startTime.readEpochMs()).isEqualTo(1_700_000_000_000L);
  }

  @Test
  void refusesMissingAndMalformedTimes() {
    StartTime startTime = new StartTime.Converter().convert("-");

    setInput("");
    assertThatThrownBy(startTime::readEpochMs).hasMessageContaining("standard input ended");
    setInput("soon\n");
    assertThatThrownBy(startTime::readEpochMs).hasMessageContaining("--start-at=soon");
  }

  private static void setInput(String text) {
    System.setIn(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
  }
}
