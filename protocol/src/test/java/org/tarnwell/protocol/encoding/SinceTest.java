package org.tarnwell.protocol.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Samples.Extended;
import org.tarnwell.protocol.encoding.Samples.NestedExtended;

class SinceTest {
  private static final String DEFAULTS = "00".repeat(8 + 1 + 4);
  private static final Extended PLAIN = new Extended(7, 0, null, List.of());

  record StartsWithHash(Hash hash, @Since(2) int count) {}

  record NotTrailing(int count, @Since(2) int first, int second) {}

  record NoDefault(int count, @Since(2) Hash hash) {}

  @Test
  void defaultsEncodeAsInFormatOne() {
    assertEncoding(Extended.class, PLAIN, "00000007");
    assertThat(Json.writeString(PLAIN)).isEqualTo("{\"count\":7}");
    assertThat(Json.readValue(Extended.class, Json.writeValue(PLAIN))).isEqualTo(PLAIN);
  }

  @Test
  void otherValuesHaveThePrefixAndAllFields() {
    assertEncoding(
        Extended.class,
        new Extended(7, 9, null, List.of()),
        "820000000700000000000000090000000000");
  }

  record StartsWithId(UUID id, int count, @Since(2) boolean flag) {}

  @Test
  void prefixFollowsLeadingOpaqueFields() {
    UUID id = new UUID(0x82L << 56, 0);
    String idHex = "82" + "00".repeat(15);
    assertEncoding(StartsWithId.class, new StartsWithId(id, 7, false), idHex + "00000007");
    assertEncoding(StartsWithId.class, new StartsWithId(id, 7, true), idHex + "820000000701");
  }

  record Layered(int count, @Since(2) boolean second, @Since(3) boolean third) {}

  @Test
  void eachFormatWrapsTheEncodingOfTheOneBefore() {
    assertEncoding(Layered.class, new Layered(7, false, false), "00000007");
    assertEncoding(Layered.class, new Layered(7, true, false), "820000000701");
    assertEncoding(Layered.class, new Layered(7, false, true), "830000000701");
    assertEncoding(Layered.class, new Layered(7, true, true), "8382000000070101");
    assertEncoding(Layered.class, new Layered(0x83000000, false, false), "838300000000");
    byte[] redundant = HexFormat.of().parseHex("8382000000070100");
    assertThatThrownBy(() -> Encoding.decodeValue(Layered.class, redundant))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void redundantPrefixIsRefused() {
    byte[] bytes = HexFormat.of().parseHex("8200000007" + DEFAULTS);
    assertThatThrownBy(() -> Encoding.decodeValue(Extended.class, bytes))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void firstByteThatEqualsThePrefixForcesThePrefix() {
    Extended ambiguous = new Extended(0x82000000, 0, null, List.of());
    assertEncoding(Extended.class, ambiguous, "8282000000" + DEFAULTS);
    assertEncoding(
        NestedExtended.class,
        new NestedExtended(ambiguous, false),
        "828282000000" + DEFAULTS + "00");
    assertEncoding(NestedExtended.class, new NestedExtended(PLAIN, true), "820000000701");
  }

  @Test
  void incompatibleDeclarationsAreRefused() {
    for (Class<?> type : List.of(StartsWithHash.class, NotTrailing.class, NoDefault.class)) {
      assertThatThrownBy(((Shape.RecordShape) Shape.getShape(type))::getFields)
          .isInstanceOf(IllegalStateException.class);
    }
  }

  private static <T> void assertEncoding(Class<T> type, T value, String expectedHex) {
    byte[] bytes = Encoding.encodeValue(type, value);
    assertThat(HexFormat.of().formatHex(bytes)).isEqualTo(expectedHex);
    assertThat(Encoding.decodeValue(type, bytes)).isEqualTo(value);
  }
}
