package org.tarnwell.protocol.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Locale;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;

class AddressTest {
  private static final String TEXT =
      new Address(3, PublicKey.wrapArray(Hashing.hashBytes(new byte[0]).getArray())).toString();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "A1LQFN3A",
        "a1lqfn3a",
        "an83characterlonghumanreadablepartthatcontainsthetheexcludedcharactersbioandnumber11sg7hg6",
        "abcdef1l7aum6echk45nj3s0wdvt2fg8x9yrzpqzd3ryx",
        "split1checkupstagehandshakeupstreamerranterredcaperredlc445v",
        "?1v759aa"
      })
  void acceptsBip350Vectors(String text) {
    Bech32m.Decoded decoded = Bech32m.decodeText(text);
    assertThat(Bech32m.encodeText(decoded.prefix(), decoded.groups().getArray()))
        .isEqualTo(text.toLowerCase(Locale.ROOT));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        " 1xj0phk",
        "\u007f1g6xzxy",
        "\u00801vctc34",
        "an84characterslonghumanreadablepartthatcontainsthetheexcludedcharactersbioandnumber11d6pts4",
        "qyrz8wqd2c9m",
        "1qyrz8wqd2c9m",
        "y1b0jsk6g",
        "lt1igcx5c0",
        "in1muywd",
        "mm1crxm3i",
        "au1s5cgom",
        "M1VUXWEZ",
        "16plkw9",
        "1p2gdwpf"
      })
  void refusesBip350Vectors(String text) {
    assertThatThrownBy(() -> Bech32m.decodeText(text)).isInstanceOf(IllegalArgumentException.class);
  }

  @Property(seed = "1")
  void parsesItsOwnText(@ForAll @IntRange(min = 0) int ledger, @ForAll @Size(32) byte[] key) {
    Address address = new Address(ledger, PublicKey.wrapArray(key));
    assertThat(Address.parseAddress(address.toString())).isEqualTo(address);
    assertThat(Address.parseAddress(address.toString().toUpperCase(Locale.ROOT)))
        .isEqualTo(address);
  }

  @Test
  void refusesEverySingleCharacterError() {
    for (int index = 0; index < TEXT.length(); index++) {
      String before = TEXT.substring(0, index);
      String after = TEXT.substring(index + 1);
      assertInvalid(before + after, "address");
      for (char character = 0; character < 128; character++) {
        assertInvalid(before + character + TEXT.charAt(index) + after, "address");
        if (character != TEXT.charAt(index)) {
          assertInvalid(before + character + after, "address");
        }
      }
    }
  }

  @Test
  void refusesOtherPayloadsWithValidChecksums() {
    byte[] groups = Bech32m.decodeText(TEXT).groups().getArray();
    assertInvalid(Bech32m.encodeText("bc", groups), "prefix=bc");
    assertInvalid(Bech32m.encodeText("tw", Arrays.copyOf(groups, groups.length + 1)), "length");
    assertInvalid(Bech32m.encodeText("tw", new byte[0]), "length");
    assertInvalid(flipBits(groups, 0, 1), "version=8");
    assertInvalid(flipBits(groups, 1, 2), "negative");
    assertInvalid(flipBits(groups, groups.length - 1, 1), "padding");
  }

  private static String flipBits(byte[] groups, int index, int mask) {
    byte[] changed = groups.clone();
    changed[index] ^= (byte) mask;
    return Bech32m.encodeText("tw", changed);
  }

  private static void assertInvalid(String text, String message) {
    assertThatThrownBy(() -> Address.parseAddress(text))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message);
  }
}
