package org.tarnwell.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
  @Test
  void acceptsAFailedAssertion() {
    assertThatCode(() -> expectFailure("example", () -> assertThat(1).isEqualTo(2)))
        .doesNotThrowAnyException();
  }

  @Test
  void failsIfTheCheckPasses() {
    assertThatThrownBy(() -> expectFailure("example", () -> assertThat(1).isEqualTo(1)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("bug=example passed");
  }

  @Test
  void failsIfTheCheckThrowsAnException() {
    IOException cause = new IOException("connection refused");
    assertThatThrownBy(
            () ->
                expectFailure(
                    "example",
                    () -> {
                      throw cause;
                    }))
        .isInstanceOf(IllegalStateException.class)
        .hasCause(cause);
  }
}
