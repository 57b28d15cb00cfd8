package org.tarnwell.protocol.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Samples.Branch;
import org.tarnwell.protocol.encoding.Samples.Color;
import org.tarnwell.protocol.encoding.Samples.Leaf;
import org.tarnwell.protocol.encoding.Samples.Node;

class JsonTest {
  private record Options(
      @Nullable Integer rowCount,
      @Nullable Long amount,
      @Nullable Color color,
      @Nullable UUID id,
      @Nullable Hash hash,
      @Nullable String memo,
      @Nullable List<Node> nodes) {}

  private record Report(double p99Ms, Map<String, Long> totals, Object details) {}

  @Test
  void writesTheDocumentedForm() {
    assertThat(
            Json.writeString(
                new Options(
                    1, 2L, Color.DARK_BLUE, null, null, null, List.of(new Samples.EmptyLeaf()))))
        .isEqualTo(
            "{\"row_count\":1,\"amount\":\"2\",\"color\":\"dark_blue\",\"nodes\":[{\"kind\":\"empty_leaf\"}]}");
  }

  @Test
  void readsExactIntegersAndKindInAnyPosition() {
    assertThat(
            Json.readValue(
                Node.class,
                " {\"next\": {\"amount\": 9007199254740993, \"kind\": \"leaf\"}, \"kind\": \"branch\"}"))
        .isEqualTo(new Branch(new Leaf(9007199254740993L)));
    assertThat(Json.readValue(Branch.class, "{\"next\": null}")).isEqualTo(new Branch(null));
  }

  @Test
  void supportsReportTypes() {
    Report report =
        new Report(1.5, Map.of("sent", 3L), Map.of("items", List.of(1, "two", true, 0.5)));
    assertThat(Json.readValue(Report.class, Json.writeValue(report))).isEqualTo(report);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.0",
        "1e3",
        "9223372036854775808",
        "\"9223372036854775808\"",
        "\"1.0\"",
        "\"1e3\"",
        "\"+1\"",
        "\"01\"",
        "\"-0\"",
        "\" 1\"",
        "\"\"",
        "\"١\"",
        "true",
        "[1]"
      })
  void refusesInexactAmounts(String amount) {
    assertMalformed(Options.class, "{\"amount\":" + amount + "}", "/amount");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"rowCount":1}                                       | unknown property "rowCount"
      {"amount":1,"amount":1}                              | duplicate property "amount"
      {"amount":null,"amount":1}                           | duplicate property "amount"
      {"row_count":"1"}                                    | /row_count: expected an integer
      {"row_count":2147483648}                             | /row_count
      {"color":"DARK_BLUE"}                                | expected one of [red, dark_blue]
      {"id":"1-1-1-1-1"}                                   | is not a UUID
      {"hash":"00"}                                        | /hash: length=1 bytes, expected 32
      {"memo":"\\ud800"}                                   | surrogate
      {"nodes":[null]}                                     | /nodes/0: expected an object
      {"nodes":[{"kind":"leaf"}]}                          | /nodes/0: missing property "amount"
      {"nodes":[{"amount":1}]}                             | missing property "kind"
      {"nodes":[{"kind":"root"}]}                          | unknown kind "root"
      {"nodes":[{"kind":"leaf","amount":1,"kind":"leaf"}]} | duplicate property "kind"
      {"nodes":[{"kind":"leaf","amount":13}]}              | amount=13 is reserved
      {} {}                                                | content follows
      {"nodes":[                                           | end-of-input
      null                                                 | expected an object
      """)
  void namesTheCause(String document, String message) {
    assertMalformed(Options.class, document, message);
  }

  @Test
  void enforcesLimits() {
    assertMalformed(Options.class, "", "expected an object");
    assertMalformed(Node.class, "{\"kind\":\"branch\",\"next\":".repeat(100_000), "nesting");
    assertMalformed(Node.class, "{\"next\":".repeat(100_000), "nesting");
    assertThatThrownBy(() -> Json.readValue(Options.class, new byte[Json.MAX_DOCUMENT_BYTES + 1]))
        .hasMessageContaining("maxDocumentBytes");
  }

  private static void assertMalformed(Class<?> type, String document, String message) {
    assertThatThrownBy(() -> Json.readValue(type, document))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining(message);
  }
}
