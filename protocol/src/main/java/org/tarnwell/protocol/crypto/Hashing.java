package org.tarnwell.protocol.crypto;

import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Objects;
import java.util.UUID;
import org.tarnwell.protocol.encoding.BinaryWriter;
import org.tarnwell.protocol.encoding.Codec;
import org.tarnwell.protocol.encoding.Encoding;

/** Domain-separated SHA-256. Thread-safe. */
public final class Hashing {
  private static final int INNER_NODE_DOMAIN = 0;

  /**
   * The JDK's SHA-256 saves a native call, but uses the processor's SHA instructions only under the
   * C2 compiler, and is five times slower than the provider without it (journal/transfer-cpu.md).
   */
  static final boolean IS_C1_ONLY =
      System.getProperty("java.vm.info", "").contains("emulated-client");

  private static final ThreadLocal<Hashing> INSTANCE = ThreadLocal.withInitial(Hashing::new);

  private record RecordType(byte domain, Codec codec) {}

  private static final ClassValue<RecordType> TYPES =
      new ClassValue<>() {
        @Override
        protected RecordType computeValue(Class<?> type) {
          Domain domain = type.getAnnotation(Domain.class);
          if (domain == null || domain.value() < 1 || domain.value() > 255) {
            throw new IllegalStateException(
                "type=" + type.getName() + " needs a @Domain from 1 to 255");
          }
          return new RecordType((byte) domain.value(), Encoding.getCodec(type));
        }
      };

  private final MessageDigest digest;
  private final BinaryWriter writer = new BinaryWriter();
  private final byte[] innerNode = new byte[1 + 2 * Hash.LENGTH];
  private final byte[] output = new byte[Hash.LENGTH];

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
    return Hash.copyRange(INSTANCE.get().digestRecord(value), 0);
  }

  /** Returns the first 128 bits of {@link #hashRecord}. */
  public static UUID computeFingerprint(Record value) {
    Hash hash = Hash.copyRange(INSTANCE.get().digestRecord(value), 0);
    return new UUID(hash.getWord(0), hash.getWord(1));
  }

  /** Returns {@link #hashRecord} of the record that has this type and encoding. */
  public static Hash hashEncoding(Class<? extends Record> type, byte[] encoding) {
    Hashing state = INSTANCE.get();
    state.digest.update(TYPES.get(type).domain);
    return Hash.copyRange(state.digestBytes(encoding, encoding.length), 0);
  }

  /** Returns plain SHA-256, without a domain. Never sign it or use it as a Merkle leaf. */
  public static Hash hashBytes(byte[] bytes) {
    return Hash.copyRange(INSTANCE.get().digestBytes(bytes, bytes.length), 0);
  }

  /** Returns SHA-256(0 || left || right). */
  public static Hash combineHashes(Hash left, Hash right) {
    Hashing state = INSTANCE.get();
    left.copyBytes(state.innerNode, 1);
    right.copyBytes(state.innerNode, 1 + Hash.LENGTH);
    return Hash.copyRange(state.digestBytes(state.innerNode, state.innerNode.length), 0);
  }

  /**
   * Combines the two hashes at childOffset into the 32 bytes at parentOffset. For trees stored in
   * flat arrays.
   */
  public static void combineHashes(
      byte[] children, int childOffset, byte[] parents, int parentOffset) {
    Hashing state = INSTANCE.get();
    System.arraycopy(children, childOffset, state.innerNode, 1, 2 * Hash.LENGTH);
    state.digestBytes(state.innerNode, state.innerNode.length, parents, parentOffset);
  }

  private byte[] digestRecord(Record value) {
    RecordType type = TYPES.get(value.getClass());
    try {
      writer.writeByte(type.domain);
      type.codec.writeValue(writer, value);
      return digestBytes(writer.getArray(), writer.getLength());
    } finally {
      writer.resetBuffer();
    }
  }

  /** Returns an array that is valid until this thread's next hash. */
  private byte[] digestBytes(byte[] input, int length) {
    digestBytes(input, length, output, 0);
    return output;
  }

  private void digestBytes(byte[] input, int length, byte[] target, int targetOffset) {
    Objects.checkFromIndexSize(targetOffset, Hash.LENGTH, target.length);
    digest.update(input, 0, length);
    try {
      digest.digest(target, targetOffset, Hash.LENGTH);
    } catch (DigestException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
