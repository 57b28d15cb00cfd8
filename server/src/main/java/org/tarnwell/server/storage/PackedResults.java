package org.tarnwell.server.storage;

import static org.tarnwell.server.storage.EntryLayout.*;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.BinaryReader;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Result;

/**
 * A lossless form of a result block, which omits what its wallet entries share. It is as small as
 * that of Zstandard, and needs no search (journal/store-cpu.md). An instance packs or unpacks one
 * block.
 *
 * <p>It is a sequence of items, each starting with a byte of flags. Without ENTRY, a length and
 * that many bytes of the block follow. With it, these follow: the type; twelve numbers, each XORed
 * with that of the previous entry and without its high zero bytes, in pairs after a byte with both
 * lengths; the link hash; both keys; and the memo. A repeated key is the last one with the same
 * first byte, and only that byte is stored.
 */
final class PackedResults {
  private static final int ENTRY = 1;
  private static final int REPEATED_WALLET = 2;
  private static final int REPEATED_COUNTERPARTY = 4;

  private static final int[] OFFSETS_BEFORE_MEMO = {
    SEQUENCE, CHAIN_HEIGHT, AMOUNT, FEE, BALANCE, ID, ID + Long.BYTES, CHANNEL_SEQUENCE
  };
  private static final int[] OFFSETS_AFTER_MEMO = {TIME, SALT, SALT + Long.BYTES};

  /** The last number is the counterparty's ledger, followed by a byte with the memo's length. */
  private static final int NUMBER_COUNT = 12;

  /** A number is written and read as a whole word, which may extend past the last item. */
  private static final int PADDING_BYTES = Long.BYTES;

  /** An entry grows by 3 bytes at most, and the item before it by its flags and its length. */
  private static final int MAX_GROWTH_PER_ENTRY = 3 + 1 + Integer.BYTES;

  private static final VarHandle NUMBER_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] block;
  private final byte[] packed;
  private final long[] numbers = new long[NUMBER_COUNT];

  /** By first byte, the offset in block of the last key; 0 if there is none. */
  private final int[] keyOffsets = new int[256];

  private int position;

  private PackedResults(byte[] block, byte[] packed) {
    this.block = block;
    this.packed = packed;
  }

  /**
   * Passes the offset of each entry to entrySink. Returns null if over a third of block is memos
   * and other results, which would stay uncompressed.
   */
  static byte @Nullable [] packBlock(byte[] block, IntConsumer entrySink) {
    int maxGrowth = (block.length / LENGTH + 1) * MAX_GROWTH_PER_ENTRY;
    PackedResults packer =
        new PackedResults(block, new byte[block.length + maxGrowth + PADDING_BYTES]);
    int entryCount = 0;
    int copiedOffset = 0;
    for (int offset = findFirstResult(block); offset < block.length; ) {
      int memoLength = findMemoLength(block, offset);
      if (memoLength < 0) {
        offset = skipResult(block, offset);
        continue;
      }
      packer.packBytes(copiedOffset, offset);
      packer.packEntry(offset, memoLength);
      entrySink.accept(offset);
      entryCount++;
      offset += LENGTH + memoLength;
      copiedOffset = offset;
    }
    packer.packBytes(copiedOffset, block.length);
    return 3L * entryCount * LENGTH < 2L * block.length
        ? null
        : Arrays.copyOf(packer.packed, packer.position + PADDING_BYTES);
  }

  /** A list of hashes and the number of results come first. */
  private static int findFirstResult(byte[] block) {
    if (block.length < Integer.BYTES) {
      return block.length;
    }
    long hashCount = Integer.toUnsignedLong((int) INT_VIEW.get(block, 0));
    return (int) Math.min(block.length, 2 * Integer.BYTES + hashCount * KEY_BYTES);
  }

  private static int skipResult(byte[] block, int offset) {
    BinaryReader reader = new BinaryReader(block, offset, block.length - offset);
    try {
      var _ = Encoding.decodeNext(Result.class, reader);
      return reader.getPosition();
    } catch (MalformedException _) {
      return block.length;
    }
  }

  private void packBytes(int fromOffset, int toOffset) {
    if (fromOffset < toOffset) {
      packed[position++] = 0;
      INT_VIEW.set(packed, position, toOffset - fromOffset);
      position += Integer.BYTES;
      copyToPacked(fromOffset, toOffset - fromOffset);
    }
  }

  private void packEntry(int offset, int memoLength) {
    int flagsPosition = position++;
    packed[position++] = block[offset + TYPE];
    int lengthsPosition = 0;
    for (int index = 0; index < NUMBER_COUNT; index++) {
      long number =
          index < NUMBER_COUNT - 1
              ? (long) LONG_VIEW.get(block, offset + getNumberOffset(index, memoLength))
              : (long) (int) INT_VIEW.get(block, offset + COUNTERPARTY_LEDGER) << Byte.SIZE
                  | memoLength;
      long change = number ^ numbers[index];
      numbers[index] = number;
      int length = (Long.SIZE + 7 - Long.numberOfLeadingZeros(change)) >>> 3;
      if (index % 2 == 0) {
        lengthsPosition = position++;
        packed[lengthsPosition] = (byte) length;
      } else {
        packed[lengthsPosition] = (byte) (packed[lengthsPosition] | length << 4);
      }
      NUMBER_VIEW.set(packed, position, change);
      position += length;
    }
    copyToPacked(offset + PREVIOUS, KEY_BYTES);
    int flags = ENTRY;
    flags |= packKey(offset + WALLET) ? REPEATED_WALLET : 0;
    flags |= packKey(offset + COUNTERPARTY_KEY) ? REPEATED_COUNTERPARTY : 0;
    packed[flagsPosition] = (byte) flags;
    copyToPacked(offset + MEMO, memoLength);
  }

  private static int getNumberOffset(int index, int memoLength) {
    return index < OFFSETS_BEFORE_MEMO.length
        ? OFFSETS_BEFORE_MEMO[index]
        : OFFSETS_AFTER_MEMO[index - OFFSETS_BEFORE_MEMO.length] + memoLength;
  }

  /** Returns whether the key is repeated. */
  private boolean packKey(int offset) {
    int slot = Byte.toUnsignedInt(block[offset]);
    int last = keyOffsets[slot];
    keyOffsets[slot] = offset;
    boolean isRepeated =
        last > 0 && Arrays.equals(block, last, last + KEY_BYTES, block, offset, offset + KEY_BYTES);
    copyToPacked(offset, isRepeated ? 1 : KEY_BYTES);
    return isRepeated;
  }

  private void copyToPacked(int offset, int length) {
    System.arraycopy(block, offset, packed, position, length);
    position += length;
  }

  /** The packed form starts at packedOffset. */
  static byte[] unpackBlock(byte[] packed, int packedOffset, int blockLength) {
    PackedResults unpacker = new PackedResults(new byte[blockLength], packed);
    unpacker.position = packedOffset;
    for (int offset = 0; offset < blockLength; ) {
      int flags = packed[unpacker.position++];
      offset += flags == 0 ? unpacker.unpackBytes(offset) : unpacker.unpackEntry(offset, flags);
    }
    return unpacker.block;
  }

  /** Returns the number of restored bytes, as does the next method. */
  private int unpackBytes(int offset) {
    int length = (int) INT_VIEW.get(packed, position);
    position += Integer.BYTES;
    copyToBlock(offset, length);
    return length;
  }

  private int unpackEntry(int offset, int flags) {
    block[offset + TYPE] = packed[position++];
    for (int index = 0; index < NUMBER_COUNT; index += 2) {
      int lengths = Byte.toUnsignedInt(packed[position++]);
      numbers[index] ^= readNumber(lengths & 15);
      numbers[index + 1] ^= readNumber(lengths >>> 4);
    }
    long last = numbers[NUMBER_COUNT - 1];
    int memoLength = (int) last & MAX_MEMO_BYTES;
    writeStructure(block, offset, memoLength);
    INT_VIEW.set(block, offset + COUNTERPARTY_LEDGER, (int) (last >> Byte.SIZE));
    for (int index = 0; index < NUMBER_COUNT - 1; index++) {
      LONG_VIEW.set(block, offset + getNumberOffset(index, memoLength), numbers[index]);
    }
    copyToBlock(offset + PREVIOUS, KEY_BYTES);
    unpackKey(offset + WALLET, (flags & REPEATED_WALLET) != 0);
    unpackKey(offset + COUNTERPARTY_KEY, (flags & REPEATED_COUNTERPARTY) != 0);
    copyToBlock(offset + MEMO, memoLength);
    return LENGTH + memoLength;
  }

  private long readNumber(int length) {
    long word = (long) NUMBER_VIEW.get(packed, position);
    position += length;
    // A single shift by 64 would be one by 0.
    return word & ~(-1L << (4 * length) << (4 * length));
  }

  private void unpackKey(int offset, boolean isRepeated) {
    int slot = Byte.toUnsignedInt(packed[position]);
    if (isRepeated) {
      System.arraycopy(block, keyOffsets[slot], block, offset, KEY_BYTES);
      position++;
    } else {
      copyToBlock(offset, KEY_BYTES);
    }
    keyOffsets[slot] = offset;
  }

  private void copyToBlock(int offset, int length) {
    System.arraycopy(packed, position, block, offset, length);
    position += length;
  }
}
