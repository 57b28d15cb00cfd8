package org.tarnwell.server.storage;

import static org.tarnwell.server.storage.EntryLayout.*;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A lossless form of an update's body, which refers to its results for the keys, ids and memos that
 * they repeat (journal/store-cpu.md). Only the search for those assumes a layout of the body, so
 * another layout costs only space. An instance packs one body.
 *
 * <p>It is the number of copies, the copies, and the body's other bytes. A copy is three integers:
 * the number of other bytes before it, its length, and its offset in the results relative to the
 * previous copy's. They repeat, so the caller compresses the whole.
 */
final class PackedBody {
  private static final int COPY_FIELDS = 3;
  private static final int COPIES_PER_ENTRY = 4;

  /** From the end of a request's id: its expiry and its action's tag. */
  private static final int RECIPIENT_DISTANCE = Long.BYTES + 1;

  private static final int ADDRESS_BYTES = Integer.BYTES + KEY_BYTES;

  /** From the end of the id or the recipient: an amount, a fee and a format's prefixes at most. */
  private static final int MAX_MEMO_DISTANCE = 2 * Long.BYTES + 2;

  /** An input's id is at most this far from the previous input's copies, unless one is skipped. */
  private static final int MAX_ID_DISTANCE = 512;

  private final byte[] body;
  private final byte[] results;

  private final int[] entries;

  /**
   * A hash table by id of the indexes in entries, plus 1. It is empty until the inputs depart from
   * the order of the entries.
   */
  private int[] slots = {};

  private final int[] copies;
  private int copyFieldCount;
  private final byte[] literals;
  private int literalCount;

  /** The body is packed up to this offset. */
  private int position;

  private int lastSourceOffset;

  private PackedBody(byte[] body, byte[] results, int[] entries) {
    this.body = body;
    this.results = results;
    this.entries = entries;
    copies = new int[COPY_FIELDS * COPIES_PER_ENTRY * entries.length];
    literals = new byte[body.length];
  }

  /** entries holds the offset in results of each entry with the {@link EntryLayout}. */
  static byte[] packBody(byte[] body, byte[] results, int[] entries) {
    PackedBody packer = new PackedBody(body, results, entries);
    packer.findCopies();
    packer.addLiterals(body.length);
    int literalOffset = Integer.BYTES * (1 + packer.copyFieldCount);
    ByteBuffer packed = ByteBuffer.allocate(literalOffset + packer.literalCount);
    packed
        .asIntBuffer()
        .put(packer.copyFieldCount / COPY_FIELDS)
        .put(packer.copies, 0, packer.copyFieldCount);
    return packed.put(literalOffset, packer.literals, 0, packer.literalCount).array();
  }

  private void findCopies() {
    // The bytes between the copies of one input and the id of the next, which mostly stay equal.
    int distance = 0;
    int index = 0;
    while (copyFieldCount + COPY_FIELDS * COPIES_PER_ENTRY <= copies.length) {
      int idOffset = index < entries.length ? findNearId(entries[index], distance) : -1;
      if (idOffset < 0) {
        idOffset = findAnyId();
        if (idOffset < 0) {
          return;
        }
        index = slots[findSlot(body, idOffset)] - 1;
      }
      distance = idOffset - position;
      addEntry(idOffset, entries[index]);
      // A transfer within the ledger has two entries with one id, and its request fits the first.
      do {
        index++;
      } while (index < entries.length && hasId(entries[index], body, idOffset));
    }
  }

  /** Returns whether entry has the id at offset of bytes. */
  private boolean hasId(int entry, byte[] bytes, int offset) {
    return offset <= bytes.length - ID_BYTES
        && (long) LONG_VIEW.get(bytes, offset + Long.BYTES)
            == (long) LONG_VIEW.get(results, entry + ID + Long.BYTES)
        && (long) LONG_VIEW.get(bytes, offset) == (long) LONG_VIEW.get(results, entry + ID);
  }

  /** Returns the offset in the body of entry's id, or -1, as does the next method for any id. */
  private int findNearId(int entry, int expectedDistance) {
    if (hasId(entry, body, position + expectedDistance)) {
      return position + expectedDistance;
    }
    for (int offset = position; offset < position + MAX_ID_DISTANCE; offset++) {
      if (hasId(entry, body, offset)) {
        return offset;
      }
    }
    return -1;
  }

  private int findAnyId() {
    if (body.length - position < MAX_ID_DISTANCE) {
      return -1;
    }
    if (slots.length == 0) {
      fillSlots();
    }
    for (int offset = position; offset <= body.length - ID_BYTES; offset++) {
      int slot = findSlot(body, offset);
      if (slot >= 0 && slots[slot] > 0) {
        return offset;
      }
    }
    return -1;
  }

  private void fillSlots() {
    slots = new int[8 * Integer.highestOneBit(entries.length)];
    for (int index = 0; index < entries.length; index++) {
      int slot = findSlot(results, entries[index] + ID);
      if (slot >= 0 && slots[slot] == 0) {
        slots[slot] = index + 1;
      }
    }
  }

  /**
   * Returns the slot of the id at offset of bytes, or a free one for it, or -1. Clients choose the
   * ids, so the probes are bounded.
   */
  private int findSlot(byte[] bytes, int offset) {
    long high = (long) LONG_VIEW.get(bytes, offset);
    long low = (long) LONG_VIEW.get(bytes, offset + Long.BYTES);
    long hash = (Long.rotateLeft(high, 29) + low) * 0x9e3779b97f4a7c15L;
    int slot = (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1L));
    for (int probe = 0; probe < 4; probe++, slot = (slot + 1) & (slots.length - 1)) {
      if (slots[slot] == 0 || hasId(entries[slots[slot] - 1], bytes, offset)) {
        return slot;
      }
    }
    return -1;
  }

  private void addEntry(int idOffset, int entry) {
    // A channel message has both keys before its id. A request and a row have the recipient after.
    boolean isMessage = addCopy(idOffset - 2 * KEY_BYTES, entry + COUNTERPARTY_KEY, KEY_BYTES);
    addCopy(idOffset - KEY_BYTES, entry + WALLET, KEY_BYTES);
    addCopy(idOffset, entry + ID, ID_BYTES);
    if (!isMessage) {
      addNearCopy(RECIPIENT_DISTANCE + 1, entry + COUNTERPARTY_LEDGER, ADDRESS_BYTES);
    }
    int memoLength = (int) INT_VIEW.get(results, entry + MEMO_LENGTH);
    if (memoLength > 0) {
      addNearCopy(MAX_MEMO_DISTANCE, entry + MEMO_LENGTH, Integer.BYTES + memoLength);
    }
  }

  private void addNearCopy(int maxDistance, int sourceOffset, int length) {
    int firstWord = (int) INT_VIEW.get(results, sourceOffset);
    int maxOffset = Math.min(position + maxDistance, body.length - length);
    for (int offset = position; offset <= maxOffset; offset++) {
      if ((int) INT_VIEW.get(body, offset) == firstWord && addCopy(offset, sourceOffset, length)) {
        return;
      }
    }
  }

  /** Returns false unless the body has those bytes of the results at offset, which is unpacked. */
  private boolean addCopy(int offset, int sourceOffset, int length) {
    if (offset < position
        || !Arrays.equals(
            body, offset, offset + length, results, sourceOffset, sourceOffset + length)) {
      return false;
    }
    copies[copyFieldCount++] = offset - position;
    copies[copyFieldCount++] = length;
    copies[copyFieldCount++] = sourceOffset - lastSourceOffset;
    lastSourceOffset = sourceOffset;
    addLiterals(offset);
    position += length;
    return true;
  }

  private void addLiterals(int toOffset) {
    System.arraycopy(body, position, literals, literalCount, toOffset - position);
    literalCount += toOffset - position;
    position = toOffset;
  }

  static byte[] unpackBody(byte[] packed, byte[] results, int bodyLength) {
    byte[] body = new byte[bodyLength];
    ByteBuffer copies = ByteBuffer.wrap(packed);
    int copyCount = copies.getInt();
    int literalOffset = Integer.BYTES * (1 + COPY_FIELDS * copyCount);
    int offset = 0;
    int sourceOffset = 0;
    for (int copy = 0; copy < copyCount; copy++) {
      int literalCount = copies.getInt();
      int length = copies.getInt();
      sourceOffset += copies.getInt();
      System.arraycopy(packed, literalOffset, body, offset, literalCount);
      System.arraycopy(results, sourceOffset, body, offset + literalCount, length);
      literalOffset += literalCount;
      offset += literalCount + length;
    }
    System.arraycopy(packed, literalOffset, body, offset, bodyLength - offset);
    return body;
  }
}
