package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Instant;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PaymentRequestTest {
  private static final String ID = "01900000-0000-7000-8000-000000000100";
  private static final String PREFIX = "tarnwell:" + NetworkFixture.RECIPIENT + "?";
  private static final PaymentRequest REQUEST =
      new PaymentRequest(
          UUID.fromString(ID),
          NetworkFixture.RECIPIENT,
          1500,
          "a+b &é=*~",
          Instant.ofEpochSecond(1_800_000_000));

  @Test
  void encodesEveryReservedCharacter() {
    assertThat(REQUEST.toUri())
        .isEqualTo(
            PREFIX
                + "id="
                + ID
                + "&amount=1500&reference=a%2Bb%20%26%C3%A9%3D%2A~&expires=1800000000");
    assertThat(PaymentRequest.parseUri(REQUEST.toUri())).isEqualTo(REQUEST);
    assertThat(PaymentRequest.parseUri(PREFIX + "amount=1&reference=a+b&id=" + ID).reference())
        .isEqualTo("a+b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "&amount=0",
        "&amount=-1",
        "&amount=+1",
        "&amount=1.5",
        "&amount=01",
        "&amount=9223372036854775808",
        "&amount=1&amount=1",
        "&amount=1&fee=2",
        "&amount=1&",
        "&amount=1&reference=%",
        "&amount=1&reference=%FF",
        "&amount=1&reference=a b",
        "&amount=1&expires=1800000000000"
      })
  void refusesInvalidParameters(String parameters) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> PaymentRequest.parseUri(PREFIX + "id=" + ID + parameters));
  }

  @Test
  void mutatedUriIsRefusedOrSurvivesARoundTrip() {
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int run = 0; run < 20_000; run++) {
      StringBuilder uri = new StringBuilder(REQUEST.toUri());
      int index = random.nextInt(uri.length());
      uri.replace(index, index + random.nextInt(3), String.valueOf((char) random.nextInt(160)));
      PaymentRequest parsed;
      try {
        parsed = PaymentRequest.parseUri(uri.toString());
      } catch (IllegalArgumentException _) {
        continue;
      }
      acceptedCount++;
      assertThat(parsed.recipient()).isEqualTo(REQUEST.recipient());
      assertThat(PaymentRequest.parseUri(parsed.toUri())).isEqualTo(parsed);
    }
    assertThat(acceptedCount).isPositive();
  }
}
