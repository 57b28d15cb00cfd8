package org.tarnwell.server.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.storage.ResultStore;

/** Creates the archived rows of updates of ledger 0 with credits and debits, without execution. */
record PaymentUpdates(SplittableRandom random, int walletCount, String memo) {
  record Rows(Bytes body, List<Bytes> blocks) {}

  Rows createUpdate(int entryCount) {
    List<ChannelMessage> messages = new ArrayList<>();
    List<Entry> entries = new ArrayList<>(List.of(new Entry.PrunedDelivery(1, messages)));
    List<Result> results = new ArrayList<>();
    for (int index = 0; index < entryCount; index++) {
      Address wallet = createAddress(0);
      Address other = createAddress(1);
      UUID id = new UUID(index, random.nextLong());
      long amount = random.nextInt(1, 100);
      boolean isCredit = index < entryCount / 2;
      if (isCredit) {
        messages.add(
            new ChannelMessage(
                index,
                0,
                new ChannelMessage.Credit(other.key(), wallet.key(), id, amount, memo, 5)));
      } else {
        Request request = new Request(wallet, id, 60, new Action.Transfer(other, amount, 0, memo));
        entries.add(
            new Entry.Submission(
                new SignedRequest(request, Signature.wrapArray(createBytes(random, 64)))));
      }
      results.add(
          new Result.WalletEntry(
              wallet.key(),
              random.nextInt(100),
              Hash.wrapArray(createBytes(random, Hash.LENGTH)),
              5,
              isCredit ? EntryType.CREDIT : EntryType.DEBIT,
              amount,
              0,
              random.nextInt(10_000),
              id,
              other,
              index,
              memo,
              1_000_000,
              new UUID(random.nextLong() >>> Integer.SIZE, random.nextLong())));
      if (random.nextInt(50) == 0) {
        results.add(new Result.ChannelHead(1, index, Hash.ZERO));
      }
    }
    List<Bytes> blocks = new ArrayList<>();
    for (int start = 0; start < results.size(); start += 32) {
      List<Result> range = results.subList(start, Math.min(results.size(), start + 32));
      blocks.add(
          encodeRow(ResultStore.Block.class, new ResultStore.Block(List.of(Hash.ZERO), range)));
    }
    return new Rows(
        encodeRow(
            UpdateBody.class, new UpdateBody(entries, List.of(), Hash.ZERO, 0, Hash.ZERO, null)),
        blocks);
  }

  private Address createAddress(int ledger) {
    SplittableRandom keySource = new SplittableRandom(2L * random.nextInt(walletCount) + ledger);
    return new Address(ledger, PublicKey.wrapArray(createBytes(keySource, PublicKey.LENGTH)));
  }

  private static byte[] createBytes(SplittableRandom source, int length) {
    byte[] bytes = new byte[length];
    source.nextBytes(bytes);
    return bytes;
  }

  private static <T> Bytes encodeRow(Class<T> type, T value) {
    return Bytes.wrapArray(Encoding.encodeValue(type, value));
  }
}
