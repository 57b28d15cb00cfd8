package org.tarnwell.server.journal;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.server.config.EtcdConfig;

/**
 * A journal in etcd, under the prefix {@code /tarnwell/NETWORK_ID/}. One transaction compares and
 * replaces {@code tip}, and writes {@code blocks/HEIGHT}. The rest of a record that exceeds one
 * request is written before, under {@code parts/HEIGHT/HASH/INDEX}, where competing blocks do not
 * collide.
 */
public final class EtcdJournal implements BlockJournal {
  /** etcd refuses a request above 1.5 MiB by default. */
  static final int PART_BYTES = 1 << 20;

  private static final int MAX_PAGE_BLOCKS = 32;

  /** The value of {@code tip}. */
  public record StoredTip(long height, Hash hash) {}

  /** The value of {@code blocks/HEIGHT}. */
  public record StoredBlock(Hash hash, int partCount, Bytes firstPart) {}

  private final EtcdGateway gateway;
  private final RecordCodec codec;
  private final String prefix;

  /** Adapts to the size of the blocks, so that a page crosses a slow link within one timeout. */
  private int pageBlockCount = 1;

  public EtcdJournal(Path configFile, EtcdConfig config, Hash networkId, RecordCodec codec)
      throws IOException {
    this.gateway = new EtcdGateway(configFile, config);
    this.codec = codec;
    this.prefix = "/tarnwell/" + networkId + "/";
  }

  @Override
  public boolean isOnChainHost() {
    return false;
  }

  @Override
  public Tip readTip() {
    try {
      byte[] value = gateway.findValue(prefix + "tip");
      if (value == null) {
        return Tip.ABSENT;
      }
      StoredTip tip = Encoding.decodeValue(StoredTip.class, value);
      return new Tip(tip.height(), tip.hash(), true);
    } catch (IOException | MalformedException exception) {
      throw wrapFailure("read the tip of", exception);
    }
  }

  @Override
  public void appendBlock(Hash parentHash, Block block) {
    long height = block.height();
    Hash hash = Hashing.hashRecord(block);
    byte[] record = codec.encodeRecord(block);
    int partCount = Math.ceilDiv(record.length, PART_BYTES);
    byte[] expectedTip = parentHash.equals(Hash.ZERO) ? null : encodeTip(height - 1, parentHash);
    try {
      boolean isAccepted = true;
      for (int index = 1; index < partCount && isAccepted; index++) {
        isAccepted =
            gateway.putIfEqual(
                prefix + "tip",
                expectedTip,
                Map.of(createPartKey(height, hash, index), copyPart(record, index)));
      }
      StoredBlock stored = new StoredBlock(hash, partCount, Bytes.wrapArray(copyPart(record, 0)));
      if (isAccepted
          && gateway.putIfEqual(
              prefix + "tip",
              expectedTip,
              Map.of(
                  prefix + "tip",
                  encodeTip(height, hash),
                  createKey("blocks", height),
                  Encoding.encodeValue(StoredBlock.class, stored)))) {
        return;
      }
      // An attempt whose response was lost may have succeeded.
      Tip tip = readTip();
      if (!tip.hash().equals(hash)) {
        throw new IOException(
            "the tip is another block, of height=%d; a second chain process may be running"
                .formatted(tip.height()));
      }
    } catch (IOException exception) {
      throw wrapFailure("append height=" + height + " to", exception);
    }
  }

  private static byte[] copyPart(byte[] record, int index) {
    return Arrays.copyOfRange(
        record, index * PART_BYTES, Math.min(record.length, (index + 1) * PART_BYTES));
  }

  private static byte[] encodeTip(long height, Hash hash) {
    return Encoding.encodeValue(StoredTip.class, new StoredTip(height, hash));
  }

  @Override
  public List<Block> readBlocks(long fromHeight) {
    List<Block> blocks = new ArrayList<>();
    try {
      Map<String, byte[]> values = readPage(fromHeight);
      boolean isSmall =
          values.values().stream().mapToInt(value -> value.length).sum() < PART_BYTES / 2;
      pageBlockCount =
          Math.clamp(isSmall ? 2L * pageBlockCount : pageBlockCount / 2, 1, MAX_PAGE_BLOCKS);
      for (long height = fromHeight; ; height++) {
        byte[] value = values.get(createKey("blocks", height));
        if (value == null) {
          return blocks;
        }
        StoredBlock stored = Encoding.decodeValue(StoredBlock.class, value);
        ByteArrayOutputStream record = new ByteArrayOutputStream();
        record.writeBytes(stored.firstPart().getArray());
        for (int index = 1; index < stored.partCount(); index++) {
          byte[] part = gateway.findValue(createPartKey(height, stored.hash(), index));
          if (part == null) {
            return blocks;
          }
          record.writeBytes(part);
        }
        blocks.add(codec.decodeRecord(record.toByteArray(), height));
      }
    } catch (IOException | MalformedException exception) {
      throw wrapFailure("read", exception);
    }
  }

  /** Large blocks can follow small ones, so a page that fails is read again as a single block. */
  private Map<String, byte[]> readPage(long fromHeight) throws IOException {
    try {
      return gateway.readRange(
          createKey("blocks", fromHeight),
          createKey("blocks", fromHeight + pageBlockCount),
          pageBlockCount);
    } catch (IOException failure) {
      if (pageBlockCount == 1) {
        throw failure;
      }
      pageBlockCount = 1;
      return readPage(fromHeight);
    }
  }

  /** Deletes the blocks below height. The tip stays, so no trimmed height can be appended again. */
  void trimBlocks(long height) throws IOException {
    for (String table : List.of("blocks", "parts")) {
      gateway.deleteRange(createKey(table, 0), createKey(table, height));
    }
  }

  private String createKey(String table, long height) {
    return "%s%s/%018d".formatted(prefix, table, height);
  }

  private String createPartKey(long height, Hash hash, int index) {
    return createKey("parts", height) + "/" + hash + "/" + index;
  }

  private static UncheckedIOException wrapFailure(String operation, Exception cause) {
    return new UncheckedIOException(
        "cannot %s journal_etcd: %s".formatted(operation, cause.getMessage()),
        new IOException(cause));
  }

  @Override
  public void close() {
    gateway.close();
  }
}
