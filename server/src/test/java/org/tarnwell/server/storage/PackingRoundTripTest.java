package org.tarnwell.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.replication.storage.ResultStore.Block;

/** The packed forms are lossless for every record that a body or a result block can hold. */
class PackingRoundTripTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void everyRecordAndFieldReadsBack() throws ReflectiveOperationException {
    Set<String> uncoveredInBlocks = ExtremeValues.listParts(Block.class);
    Set<String> uncoveredInBodies = ExtremeValues.listParts(UpdateBody.class);
    for (int round = 0; round < 600; round++) {
      ExtremeValues values = new ExtremeValues(random, 1 << random.nextInt(8));
      ByteArrayOutputStream results = new ByteArrayOutputStream();
      IntStream.Builder entryOffsets = IntStream.builder();
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        Block block = createBlock(values);
        byte[] bytes = Encoding.encodeValue(Block.class, block);
        byte[] packed =
            PackedResults.packBlock(bytes, offset -> entryOffsets.add(results.size() + offset));
        if (packed != null) {
          assertThat(PackedResults.unpackBlock(packed, 0, bytes.length)).isEqualTo(bytes);
          ExtremeValues.removeParts(block, uncoveredInBlocks);
        }
        results.writeBytes(bytes);
      }
      UpdateBody body = createBody(values);
      byte[] bytes = Encoding.encodeValue(UpdateBody.class, body);
      byte[] dictionary = results.toByteArray();
      byte[] packed = PackedBody.packBody(bytes, dictionary, entryOffsets.build().toArray());
      assertThat(PackedBody.unpackBody(packed, dictionary, bytes.length)).isEqualTo(bytes);
      if (packed.length < bytes.length) {
        ExtremeValues.removeParts(body, uncoveredInBodies);
      }
    }
    assertThat(uncoveredInBlocks).as("parts of no packed block").isEmpty();
    assertThat(uncoveredInBodies).as("parts of no body that the packing shortened").isEmpty();
  }

  private Block createBlock(ExtremeValues values) {
    int otherCount = random.nextInt(6);
    List<Result> results = new ArrayList<>(values.createValues(Result.class, otherCount));
    results.addAll(values.createValues(Result.WalletEntry.class, 32 - otherCount));
    Collections.shuffle(results, random);
    return new Block(values.createValues(Hash.class, random.nextInt(9)), results);
  }

  private UpdateBody createBody(ExtremeValues values) {
    UpdateBody body = values.createValues(UpdateBody.class, 1).getFirst();
    return new UpdateBody(
        values.createValues(Entry.class, random.nextInt(40)),
        body.nonces(),
        body.salt(),
        body.upgradeFormat(),
        body.blockHash(),
        body.evidenceHash());
  }

  /** No execution yields such numbers, but a backfill stores what a quorum has certified. */
  @Test
  void entriesThatShareNothingReadBack() {
    ExtremeValues values = new ExtremeValues(random, Integer.MAX_VALUE);
    List<Result> results = new ArrayList<>();
    for (int index = 0; index < 16; index++) {
      long number = index % 2 == 0 ? Long.MAX_VALUE : 0;
      List<PublicKey> keys = values.createValues(PublicKey.class, 2);
      UUID id = new UUID(number, number);
      results.add(
          new Result.WalletEntry(
              keys.getFirst(),
              number,
              Hash.ZERO,
              number,
              EntryType.CREDIT,
              number,
              number,
              number,
              id,
              new Address((int) number >>> 1, keys.getLast()),
              number,
              "",
              number,
              id));
      results.add(new Result.ChannelHead(1, index, Hash.ZERO));
    }
    byte[] block = Encoding.encodeValue(Block.class, new Block(List.of(), results));

    byte[] packed = Objects.requireNonNull(PackedResults.packBlock(block, _ -> {}));

    assertThat(PackedResults.unpackBlock(packed, 0, block.length)).isEqualTo(block);
  }
}
