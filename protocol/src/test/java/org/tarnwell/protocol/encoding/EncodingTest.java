package org.tarnwell.protocol.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.encoding.Samples.Branch;
import org.tarnwell.protocol.encoding.Samples.Color;
import org.tarnwell.protocol.encoding.Samples.EmptyLeaf;
import org.tarnwell.protocol.encoding.Samples.Leaf;
import org.tarnwell.protocol.encoding.Samples.Node;
import org.tarnwell.protocol.encoding.Samples.Text;

class EncodingTest {
  private record Layout(
      boolean flag,
      int count,
      UUID id,
      Color color,
      String memo,
      Bytes data,
      @Nullable Long absent,
      @Nullable Integer present,
      List<Node> nodes) {}

  private record Numbers(List<Integer> items) {}

  private sealed interface Clashing {}

  @Tag(1)
  private record First() implements Clashing {}

  @Tag(1)
  private record Second() implements Clashing {}

  @Test
  void writesTheDocumentedLayout() {
    Layout value =
        new Layout(
            true,
            -2,
            new UUID(1, 2),
            Color.DARK_BLUE,
            "é",
            Bytes.parseHex("ab"),
            null,
            7,
            List.of(new EmptyLeaf(), new Leaf(258)));
    assertThat(Bytes.wrapArray(Encoding.encodeValue(Layout.class, value)))
        .hasToString(
            "01 fffffffe 00000000000000010000000000000002 01 00000002c3a9 00000001ab 00 0100000007 00000002 00 c80000000000000102"
                .replace(" ", ""));
  }

  @Test
  void refusesInvalidInputWithItsCause() {
    assertMalformed(Node.class, "09", "unknown tag=9");
    assertMalformed(Node.class, "0202", "boolean byte=2");
    assertMalformed(Node.class, "c800", "truncated");
    assertMalformed(Node.class, "0000", "trailingBytes=1");
    assertMalformed(Node.class, "c8000000000000000d", "amount=13 is reserved");
    assertMalformed(Color.class, "02", "unknown ordinal=2");
    assertMalformed(Numbers.class, "7fffffff00", "count=2147483647 exceeds");
    assertMalformed(Text.class, "ffffffff00", "count=4294967295 exceeds");
    assertMalformed(Node.class, "0201".repeat(100_000) + "00", "nesting");
  }

  @ParameterizedTest
  @ValueSource(strings = {"c080", "eda080", "f4908080", "80", "e282", "efbfbdff"})
  void refusesInvalidUtf8(String hex) {
    assertMalformed(Text.class, "%08x%s".formatted(hex.length() / 2, hex), "UTF-8");
  }

  @Test
  void encodesExactlyTheDepthsThatItDecodes() {
    Node deepest =
        Stream.<Node>iterate(new EmptyLeaf(), Branch::new)
            .skip(Encoding.MAX_DEPTH - 1)
            .findFirst()
            .orElseThrow();
    assertThatThrownBy(() -> Encoding.encodeValue(Node.class, new Branch(deepest)))
        .hasMessageContaining("nesting");
    assertThat(Encoding.decodeValue(Node.class, Encoding.encodeValue(Node.class, deepest)))
        .isEqualTo(deepest);
  }

  @Test
  void refusesValuesWithoutAnEncoding() {
    assertThatThrownBy(() -> Encoding.encodeValue(Text.class, new Text("a\ud800")))
        .hasMessageContaining("surrogate");
    assertThatThrownBy(() -> Encoding.encodeValue(Text.class, new Text(null)))
        .hasMessage("Text.value");
    assertThatThrownBy(() -> Encoding.encodeValue(Clashing.class, new First()))
        .hasMessageContaining("@Tag");
  }

  @Test
  void decodesLargeListsAsImmutable() {
    Numbers value = new Numbers(IntStream.range(0, 100_001).boxed().toList());
    Numbers decoded =
        Encoding.decodeValue(Numbers.class, Encoding.encodeValue(Numbers.class, value));
    assertThat(decoded).isEqualTo(value);
    assertThat(decoded.items()).isUnmodifiable();
  }

  @Test
  void staysWithinTheGivenRange() {
    byte[] bytes = HexFormat.of().parseHex("ff0000000161ff");
    assertThat(Encoding.decodeValue(Text.class, bytes, 1, 5)).isEqualTo(new Text("a"));
    assertThatThrownBy(() -> Encoding.decodeValue(Text.class, bytes, 1, 4))
        .isInstanceOf(MalformedException.class);
  }

  private static void assertMalformed(Class<?> type, String hex, String message) {
    assertThatThrownBy(() -> Encoding.decodeValue(type, HexFormat.of().parseHex(hex)))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining(message);
  }
}
