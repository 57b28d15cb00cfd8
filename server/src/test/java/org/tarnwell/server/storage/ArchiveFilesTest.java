package org.tarnwell.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.replication.storage.LedgerLog.SignedHeader;
import org.tarnwell.replication.storage.ResultStore;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.storage.AppendOnlyFiles.FileRow;

/** Every value reads back, and what follows from other rows takes no space. */
class ArchiveFilesTest {
  @TempDir Path directory;
  private final SplittableRandom random = new SplittableRandom(1);
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final NavigableMap<byte[], byte[]> pointers = new TreeMap<>(Arrays::compareUnsigned);
  private Map<Integer, FileRow> fileRows = Map.of();

  private byte[] createValue(int length) {
    byte[] value = new byte[length];
    random.nextBytes(value);
    return value;
  }

  private Hash createHash() {
    return Hash.wrapArray(createValue(Hash.LENGTH));
  }

  /** Returns the size of the files, after reading every row back. */
  private long writeRows() throws IOException {
    try (ArchiveFiles archive = new ArchiveFiles(directory, Map.of())) {
      for (byte[] key : rows.keySet().stream().sorted(ArchiveFiles.ROW_ORDER).toList()) {
        archive.addValue(key, rows.get(key), pointers::put);
      }
      fileRows = archive.syncValues(pointers::put);
    }
    try (ArchiveFiles archive = new ArchiveFiles(directory, fileRows)) {
      for (Map.Entry<byte[], byte[]> row : rows.entrySet()) {
        assertThat(archive.readValue(row.getKey(), pointers.get(row.getKey()), new GroupCache()))
            .isEqualTo(row.getValue());
      }
    }
    return fileRows.values().stream().mapToLong(FileRow::size).sum();
  }

  private static byte[] createResultKey(int ledger, long height, int block) {
    return Table.RESULT_BLOCK.beginKey(ledger, 12).putLong(height).putInt(block).array();
  }

  /** Each update has three random hashes, and three that follow from them. Some do not match. */
  @Test
  void derivedHashesTakeNoSpace() throws IOException {
    Hash parent = Hash.ZERO;
    for (int height = 1; height <= 1000; height++) {
      UpdateBody body = new UpdateBody(List.of(), List.of(), createHash(), 0, Hash.ZERO, null);
      List<Result> results = List.of(new Result.ChannelHead(1, height, createHash()));
      Header header =
          new Header(
              0,
              1,
              height,
              height % 97 == 0 ? createHash() : parent,
              1,
              height % 89 == 0 ? createHash() : body.computeHash(),
              ResultStore.createTree(results).getRoot(),
              createHash(),
              Hash.ZERO,
              new Totals(0, 0, 0, 0, 0, 0, 0),
              0,
              1);
      parent = Hashing.hashRecord(header);
      rows.put(
          Table.HEADER.createKey(0, height),
          Encoding.encodeValue(SignedHeader.class, new SignedHeader(header, Update.NO_SIGNATURE)));
      rows.put(Table.BODY.createKey(0, height), Encoding.encodeValue(UpdateBody.class, body));
      rows.put(
          createResultKey(0, height, 0),
          Encoding.encodeValue(ResultStore.Block.class, new ResultStore.Block(List.of(), results)));
    }

    assertThat(writeRows()).isLessThan(1000 * 4 * Hash.LENGTH);
  }

  @Test
  void largeBodyOmitsWhatItsResultsHoldAndSharesTheirDamage() throws IOException {
    PaymentUpdates updates = new PaymentUpdates(random, 1_000_000, "");
    putUpdate(1, updates.createUpdate(1000));
    // An entry has 116 random bytes, and every second one a request with a signature of 64.
    assertThat(writeRows()).isLessThan(1000 * (116 + 32 + 35));

    Path file = directory.resolve("000001.archive");
    byte[] intact = Files.readAllBytes(file);
    byte[] key = Table.BODY.createKey(0, 1);
    for (int offset : List.of(0, 4, 8, 9, 10, 11, 12, 16, 20, 21, 100_000)) {
      byte[] damaged = intact.clone();
      damaged[offset] ^= (byte) 0x80;
      Files.write(file, damaged);
      try (ArchiveFiles archive = new ArchiveFiles(directory, fileRows)) {
        assertThatThrownBy(() -> archive.readValue(key, pointers.get(key), new GroupCache()))
            .isInstanceOf(CorruptStoreException.class);
      }
    }
  }

  private void putUpdate(long height, PaymentUpdates.Rows update) {
    rows.put(Table.BODY.createKey(0, height), update.body().getArray());
    for (int block = 0; block < update.blocks().size(); block++) {
      rows.put(createResultKey(0, height, block), update.blocks().get(block).getArray());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 128})
  void memoIsStoredOnce(int memoLength) throws IOException {
    putUpdate(1, new PaymentUpdates(random, 1_000_000, "m".repeat(memoLength)).createUpdate(1000));

    assertThat(writeRows()).isLessThan(1000 * (116 + 32 + 35 + memoLength));
  }

  /** Changed and truncated rows stand for the layouts that the packing does not expect. */
  @ParameterizedTest
  @ValueSource(ints = {1, 30, 1_000_000})
  void paymentsWithAnyChangeReadBack(int walletCount) throws IOException {
    for (int height = 1; height <= 300; height++) {
      PaymentUpdates updates =
          new PaymentUpdates(
              random, walletCount, "m".repeat(random.nextInt(3) * random.nextInt(64)));
      putUpdate(height, updates.createUpdate(random.nextInt(100)));
    }
    rows.replaceAll(
        (_, value) -> {
          for (int count = random.nextInt(3) * random.nextInt(40); count > 0; count--) {
            value[random.nextInt(value.length)] = (byte) (random.nextInt(2) * random.nextInt());
          }
          return random.nextInt(4) == 0
              ? Arrays.copyOf(value, random.nextInt(value.length))
              : value;
        });

    assertThat(writeRows()).isPositive();
  }

  @Test
  void rowsOfAnySizeAndContentReadBack() throws IOException {
    for (int count = 0; count < 1500; count++) {
      int ledger = random.nextInt(3);
      long height = random.nextInt(150);
      Table table = List.of(Table.HEADER, Table.BODY, Table.CERTIFICATE).get(random.nextInt(3));
      rows.put(
          random.nextBoolean()
              ? table.createKey(ledger, height)
              : createResultKey(ledger, height, random.nextInt(4)),
          createValue(random.nextInt(1 << random.nextInt(17))));
    }
    assertThat(writeRows()).isPositive();
    assertThat(fileRows.values()).map(FileRow::ledger).containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void readsAGroupOfFormatThree() throws IOException {
    byte[] content = createValue(300);
    byte[] block = LZ4Factory.nativeInstance().fastCompressor().compress(content);
    ByteBuffer stored = ByteBuffer.allocate(8 + block.length).putInt(0).putInt(300).put(block);
    CRC32C checksum = new CRC32C();
    checksum.update(stored.array(), 4, stored.capacity() - 4);
    Files.write(
        directory.resolve("000001.archive"), stored.putInt(0, (int) checksum.getValue()).array());
    FileRow row = FileRow.decodeRow(ByteBuffer.allocate(4).putInt(stored.capacity()).array());
    byte[] pointer =
        ByteBuffer.allocate(20)
            .putInt(1)
            .putInt(0)
            .putInt(stored.capacity())
            .putInt(100)
            .putInt(200)
            .array();

    try (ArchiveFiles archive = new ArchiveFiles(directory, Map.of(1, row))) {
      assertThat(archive.readValue(Table.HEADER.createKey(0, 1), pointer, new GroupCache()))
          .isEqualTo(Arrays.copyOfRange(content, 100, 300));
      archive.getFiles().releaseLedger(0);
      assertThat(archive.syncValues(pointers::put)).as("all ledgers share the file").isEmpty();
    }
  }
}
