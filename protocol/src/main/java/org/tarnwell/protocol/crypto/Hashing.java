package org.tarnwell.protocol.crypto;

import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Objects;
import java.util.UUID;
import org.tarnwell.protocol.encoding.BinaryWriter;
import org.tarnwell.protocol.encoding.Encoding;

/** Domain-separated SHA-256. Thread-safe. */
public final class Hashing {
  private static final int INNER_NODE_DOMAIN = 0;

  /**
   * The JDK's SHA-256 saves a native call, but uses the processor's SHA instructions only under the
   * C2 compiler, and is five times slower than the provider without it (journal/transfer-cpu.md).
   */
  private static final boolean IS_C1_ONLY =
      System.getProperty("java.vm.info", "").contains("emulated-client");

  private static final ThreadLocal<Hashing> INSTANCE = ThreadLocal.withInitial(Hashing::new);

  private static final ClassValue<Integer> DOMAINS =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
          Domain domain = type.getAnnotation(Domain.class);
          if (domain == null || domain.value() < 1 || domain.value() > 255) {
            throw new IllegalStateException(
                "type=" + type.getName() + " needs a @Domain from 1 to 255");
          }
          return domain.value();
        }
      };

  private final MessageDigest digest;
  private final BinaryWriter writer = new BinaryWriter();
  private final byte[] innerNode = new byte[1 + 2 * Hash.LENGTH];

  private Hashing() {
    innerNode[0] = INNER_NODE_DOMAIN;
    try {
      digest =
          IS_C1_ONLY
              ? MessageDigest.getInstance("SHA-256", Corretto.PROVIDER)
              : MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** Returns SHA-256(domain || encoding). The encoding has no leading tag. */
  public static Hash hashRecord(Record value) {
    Hashing state = INSTANCE.get();
    BinaryWriter writer = state.writer;
    try {
      writer.writeByte(DOMAINS.get(value.getClass()));
      Encoding.encodeValue(value.getClass(), value, writer);
      state.digest.update(writer.getArray(), 0, writer.getLength());
      return Hash.wrapArray(state.digest.digest());
    } finally {
      writer.resetBuffer();
    }
  }

  /** Returns {@link #hashRecord} of the record that has this type and encoding. */
  public static Hash hashEncoding(Class<? extends Record> type, byte[] encoding) {
    MessageDigest digest = INSTANCE.get().digest;
    digest.update(DOMAINS.get(type).byteValue());
    return Hash.wrapArray(digest.digest(encoding));
  }

  /** Returns the first 128 bits of {@link #hashRecord}. */
  public static UUID computeFingerprint(Record value) {
    ByteBuffer words = ByteBuffer.wrap(hashRecord(value).getArray());
    return new UUID(words.getLong(), words.getLong());
  }

  /** Returns plain SHA-256, without a domain. Never sign it or use it as a Merkle leaf. */
  public static Hash hashBytes(byte[] bytes) {
    return Hash.wrapArray(INSTANCE.get().digest.digest(bytes));
  }

  /** Returns SHA-256(0 || left || right). */
  public static Hash combineHashes(Hash left, Hash right) {
    byte[] output = new byte[Hash.LENGTH];
    combineHashes(left.getArray(), 0, right.getArray(), 0, output, 0);
    return Hash.wrapArray(output);
  }

  /**
   * Combines two 32-byte ranges into a third, which may overlap them. For trees stored in flat
   * arrays.
   */
  public static void combineHashes(
      byte[] left, int leftOffset, byte[] right, int rightOffset, byte[] output, int outputOffset) {
    Objects.checkFromIndexSize(outputOffset, Hash.LENGTH, output.length);
    Hashing state = INSTANCE.get();
    System.arraycopy(left, leftOffset, state.innerNode, 1, Hash.LENGTH);
    System.arraycopy(right, rightOffset, state.innerNode, 1 + Hash.LENGTH, Hash.LENGTH);
    state.digest.update(state.innerNode);
    try {
      state.digest.digest(output, outputOffset, Hash.LENGTH);
    } catch (DigestException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
