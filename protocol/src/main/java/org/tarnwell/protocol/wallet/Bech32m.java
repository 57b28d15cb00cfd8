package org.tarnwell.protocol.wallet;

import java.util.Arrays;
import java.util.Locale;
import org.tarnwell.protocol.encoding.Bytes;

/** The checksummed text format of BIP-350. */
final class Bech32m {
  private static final String ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
  private static final int[] GENERATOR = {
    0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3
  };
  private static final int CHECKSUM_CONSTANT = 0x2bc830a3;
  private static final int CHECKSUM_LENGTH = 6;
  private static final int MAX_LENGTH = 90;

  /** The human-readable prefix, and the data as one 5-bit value per byte. */
  record Decoded(String prefix, Bytes groups) {}

  private Bech32m() {}

  static String encodeText(String prefix, byte[] groups) {
    byte[] values = Arrays.copyOf(groups, groups.length + CHECKSUM_LENGTH);
    int checksum = computeChecksum(prefix, values) ^ CHECKSUM_CONSTANT;
    for (int index = 0; index < CHECKSUM_LENGTH; index++) {
      values[values.length - 1 - index] = (byte) ((checksum >>> (5 * index)) & 31);
    }
    StringBuilder text = new StringBuilder(MAX_LENGTH).append(prefix).append('1');
    for (byte value : values) {
      text.append(ALPHABET.charAt(value));
    }
    return text.toString();
  }

  static Decoded decodeText(String text) {
    if (text.length() > MAX_LENGTH) {
      throw new IllegalArgumentException(
          "address length=" + text.length() + " exceeds " + MAX_LENGTH);
    }
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) < '!' || text.charAt(index) > '~') {
        throw createCharacterError(index);
      }
    }
    String lowercase = text.toLowerCase(Locale.ROOT);
    if (!text.equals(lowercase) && !text.equals(text.toUpperCase(Locale.ROOT))) {
      throw new IllegalArgumentException("address mixes upper and lower case");
    }
    int separator = lowercase.lastIndexOf('1');
    if (separator < 1 || text.length() - separator - 1 < CHECKSUM_LENGTH) {
      throw new IllegalArgumentException("address lacks its prefix or checksum");
    }
    byte[] values = new byte[text.length() - separator - 1];
    for (int index = 0; index < values.length; index++) {
      values[index] = (byte) ALPHABET.indexOf(lowercase.charAt(separator + 1 + index));
      if (values[index] < 0) {
        throw createCharacterError(separator + 1 + index);
      }
    }
    String prefix = lowercase.substring(0, separator);
    if (computeChecksum(prefix, values) != CHECKSUM_CONSTANT) {
      throw new IllegalArgumentException(
          "address checksum does not match; check for a typing error");
    }
    return new Decoded(
        prefix, Bytes.wrapArray(Arrays.copyOf(values, values.length - CHECKSUM_LENGTH)));
  }

  /**
   * Regroups a big-endian bit string into {@code outputLength} values, padding with zeros or
   * dropping excess bits.
   */
  static byte[] regroupBits(byte[] input, int inputBits, int outputBits, int outputLength) {
    byte[] output = new byte[outputLength];
    int accumulator = 0;
    int bitCount = 0;
    int inputIndex = 0;
    for (int index = 0; index < outputLength; index++) {
      for (; bitCount < outputBits; bitCount += inputBits) {
        accumulator =
            (accumulator << inputBits)
                | (inputIndex < input.length ? input[inputIndex++] & 0xff : 0);
      }
      bitCount -= outputBits;
      output[index] = (byte) ((accumulator >>> bitCount) & ((1 << outputBits) - 1));
    }
    return output;
  }

  private static IllegalArgumentException createCharacterError(int index) {
    return new IllegalArgumentException("address has an invalid character at index=" + index);
  }

  private static int computeChecksum(String prefix, byte[] values) {
    int checksum = 1;
    for (int index = 0; index < prefix.length(); index++) {
      checksum = updateChecksum(checksum, prefix.charAt(index) >>> 5);
    }
    checksum = updateChecksum(checksum, 0);
    for (int index = 0; index < prefix.length(); index++) {
      checksum = updateChecksum(checksum, prefix.charAt(index) & 31);
    }
    for (byte value : values) {
      checksum = updateChecksum(checksum, value);
    }
    return checksum;
  }

  private static int updateChecksum(int checksum, int value) {
    int result = ((checksum & 0x1ffffff) << 5) ^ value;
    for (int bit = 0; bit < GENERATOR.length; bit++) {
      result ^= -((checksum >>> (25 + bit)) & 1) & GENERATOR[bit];
    }
    return result;
  }
}
