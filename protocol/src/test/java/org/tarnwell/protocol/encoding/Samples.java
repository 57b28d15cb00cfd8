package org.tarnwell.protocol.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.wallet.Address;

/**
 * Records that use every feature of the encodings, and the properties that all input must satisfy.
 */
final class Samples {
  enum Color {
    RED,
    DARK_BLUE
  }

  sealed interface Node {}

  sealed interface Terminal extends Node {}

  @Tag(0)
  record EmptyLeaf() implements Terminal {}

  @Tag(200)
  record Leaf(long amount) implements Terminal {
    Leaf {
      if (amount == 13) {
        throw new IllegalArgumentException("amount=13 is reserved");
      }
    }
  }

  @Tag(2)
  record Branch(@Nullable Node next) implements Node {}

  record Text(String value) {}

  record Extended(
      int count,
      @Since(2) long amount,
      @Since(2) @Nullable Hash hash,
      @Since(2) List<String> names) {}

  record NestedExtended(Extended inner, @Since(2) boolean flag) {}

  record Everything(
      boolean flag,
      int count,
      long totalAmount,
      UUID id,
      Color color,
      String memo,
      Bytes data,
      Hash hash,
      PublicKey key,
      Signature signature,
      Address address,
      @Nullable Long limit,
      List<List<Integer>> rows,
      List<Node> nodes) {}

  private Samples() {}

  /**
   * Asserts that the bytes are refused or are the only encoding of their value; returns whether
   * accepted.
   */
  static <T> boolean checkBinaryInput(Class<T> type, byte[] bytes) {
    T value;
    try {
      value = Encoding.decodeValue(type, bytes);
    } catch (MalformedException _) {
      return false;
    }
    assertThat(Encoding.encodeValue(type, value)).isEqualTo(bytes);
    return true;
  }

  /** Asserts that the bytes are refused or yield a value that survives a JSON round trip. */
  static <T> void checkJsonInput(Class<T> type, byte[] bytes) {
    T value;
    try {
      value = Json.readValue(type, bytes);
    } catch (MalformedException _) {
      return;
    }
    assertThat(Json.readValue(type, Json.writeValue(value))).isEqualTo(value);
  }
}
