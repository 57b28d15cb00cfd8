package org.tarnwell.server.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.replication.storage.LedgerLog.SignedHeader;
import org.tarnwell.replication.storage.ResultStore;
import org.tarnwell.replication.storage.Table;

/**
 * Makes the hashes of a header compressible that follow from the other rows of its group: those of
 * its parent, its body and its results. Each is XORed with its derived value, so a wrong derivation
 * costs only space. The derivation is part of the stored format.
 *
 * <p>In a group's content, each row is its table's ordinal, its length and its value. The rows of
 * an update follow its header.
 */
final class DerivedHashes {
  static final int ROW_PREFIX_BYTES = 1 + Integer.BYTES;

  /** A larger row would make a read of its header slow, and the hash is little beside it. */
  private static final int MAX_HASHED_ROW_BYTES = 2048;

  private record Row(byte table, int offset, int length) {}

  private DerivedHashes() {}

  static void removeHashes(byte[] content) {
    toggleHashes(content, false);
  }

  static void restoreHashes(byte[] content) {
    toggleHashes(content, true);
  }

  /** Restores the hashes of content, and returns its headers. */
  static List<Header> listHeaders(byte[] content) {
    restoreHashes(content);
    return listRows(content).stream()
        .filter(row -> row.table() == Table.HEADER.ordinal())
        .map(row -> decodeRow(SignedHeader.class, content, row))
        .filter(Objects::nonNull)
        .map(SignedHeader::header)
        .toList();
  }

  private static void toggleHashes(byte[] content, boolean isRestoring) {
    List<Row> rows = listRows(content);
    Hash parent = Hash.ZERO;
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      SignedHeader signed =
          row.table() == Table.HEADER.ordinal()
              ? decodeRow(SignedHeader.class, content, row)
              : null;
      if (signed == null) {
        continue;
      }
      UpdateBody body = decodeRow(UpdateBody.class, content, findRow(rows, index, Table.BODY));
      ResultStore.Block block =
          decodeRow(ResultStore.Block.class, content, findRow(rows, index, Table.RESULT_BLOCK));
      Header toggled =
          toggleFields(
              signed.header(),
              parent,
              body == null ? Hash.ZERO : body.computeHash(),
              block == null ? Hash.ZERO : ResultStore.createTree(block.results()).getRoot());
      byte[] encoded =
          Encoding.encodeValue(SignedHeader.class, new SignedHeader(toggled, signed.signature()));
      System.arraycopy(encoded, 0, content, row.offset(), row.length());
      parent = Hashing.hashRecord(isRestoring ? toggled : signed.header());
    }
  }

  private static List<Row> listRows(byte[] content) {
    List<Row> rows = new ArrayList<>();
    for (ByteBuffer fields = ByteBuffer.wrap(content); fields.hasRemaining(); ) {
      byte table = fields.get();
      int length = fields.getInt();
      rows.add(new Row(table, fields.position(), length));
      fields.position(fields.position() + length);
    }
    return rows;
  }

  /** Returns the first row of table between the header at headerIndex and the next header. */
  private static @Nullable Row findRow(List<Row> rows, int headerIndex, Table table) {
    for (Row row : rows.subList(headerIndex + 1, rows.size())) {
      if (row.table() == table.ordinal()) {
        return row;
      } else if (row.table() == Table.HEADER.ordinal()) {
        break;
      }
    }
    return null;
  }

  private static <T> @Nullable T decodeRow(Class<T> type, byte[] content, @Nullable Row row) {
    try {
      return row == null || row.length() > MAX_HASHED_ROW_BYTES
          ? null
          : Encoding.decodeValue(type, content, row.offset(), row.length());
    } catch (MalformedException _) {
      return null;
    }
  }

  private static Header toggleFields(Header header, Hash parent, Hash bodyHash, Hash resultsRoot) {
    return new Header(
        header.ledger(),
        header.epoch(),
        header.height(),
        xorHashes(header.parent(), parent),
        header.chainHeight(),
        xorHashes(header.bodyHash(), bodyHash),
        xorHashes(header.resultsRoot(), resultsRoot),
        header.stateRoot(),
        header.readsRoot(),
        header.totals(),
        header.handoverEpoch(),
        header.timeMillis());
  }

  private static Hash xorHashes(Hash left, Hash right) {
    byte[] bytes = left.getArray();
    byte[] mask = right.getArray();
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] ^= mask[index];
    }
    return Hash.wrapArray(bytes);
  }
}
