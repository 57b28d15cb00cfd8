package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTerms;

final class TamperingTest {
  private final TestChain chain = new TestChain();
  private final TestLedger ledger = new TestLedger(0, chain, 3, 1000, 500);
  private final TestLedger peer = new TestLedger(1, chain, 3, 1000, 500);
  private final Header head;
  private final List<Bytes> snapshot;

  /** Gives the ledger every kind of snapshot item. */
  TamperingTest() {
    chain.advanceBlocks(4);
    peer.applyEntries(peer.createTransfer(0, ledger.getAddress(0), 9));
    Action enrollment = new Action.Enroll(ledger.getAddress(7).key(), 0);
    ledger.applyEntries(
        ledger.createTransfer(0, peer.getAddress(0), 5),
        peer.createDelivery(ledger),
        ledger.createRequest(
            ledger.getAddress(0),
            new Action.Transfer(
                ledger.getAddress(0),
                1,
                TestChain.FEE,
                "",
                new RequestTerms(2000, new UUID(1, 2)))),
        ledger.createRequest(ledger.getOperatorAddress(), enrollment),
        ledger.createRequest(
            ledger.getOperatorAddress(), new Action.AddLedgerViewKey(ledger.getAddress(9).key())),
        TestLedger.wrapRequest(
            new Request(
                ledger.getAddress(8), new UUID(1L << 60 | 0x7000, 0), 9, new Action.Open())),
        ledger.createRequest(
            ledger.getAddress(1), new Action.AddViewKey(ledger.getAddress(2).key())));
    head = ledger.operator.getHead();
    snapshot = ledger.operator.createSnapshot();
  }

  private static byte[] flipBit(byte[] bytes, int index) {
    byte[] copy = bytes.clone();
    copy[index] ^= (byte) (1 << (index % 8));
    return copy;
  }

  private void assertInvalid(Header header, UpdateBody body, String expectedMessage) {
    Ledger replica = Ledger.restoreLedger(head, snapshot);
    assertThatThrownBy(
            () -> replica.executeUpdate(new Update(header, TestLedger.NO_SIGNATURE, body), chain))
        .isInstanceOf(InvalidUpdateException.class)
        .hasMessageContaining(expectedMessage);
  }

  private Header createHeader(int epoch, long chainHeight) {
    Hash zero = Hash.ZERO;
    return new Header(
        0,
        epoch,
        head.height() + 1,
        Hashing.hashRecord(head),
        chainHeight,
        zero,
        zero,
        zero,
        zero,
        head.totals(),
        0,
        head.timeMillis());
  }

  private UpdateBody createBody(Entry entry) {
    return new UpdateBody(List.of(entry), List.of(), ledger.salt, 0, chain.findBlockHash(5), null);
  }

  @Test
  void refusesABodyWithoutABlockHash() {
    assertInvalid(
        createHeader(1, 5), new UpdateBody(List.of(), List.of(), ledger.salt), "blockHash");
  }

  @Test
  void refusesADeliveryWithoutItsProofUnlessTheBodyIsPruned() {
    peer.applyEntries(peer.createTransfer(0, ledger.getAddress(0), 9));
    Entry unproven = new Entry.PrunedDelivery(peer.id, peer.createDelivery(ledger).messages());
    assertThat(EntryChecks.listChecks(unproven, chain)).isNull();
    assertInvalid(createHeader(1, 5), createBody(unproven), "INVALID");
  }

  @Test
  void bodyHashCoversEveryByteOfTheCoreAndTheEvidence() {
    UpdateBody full = ledger.updates.getLast().body();
    assertThat(full.pruneEvidence().isPruned()).isTrue();
    for (UpdateBody body : List.of(full, full.pruneEvidence())) {
      Update update = new Update(head, TestLedger.NO_SIGNATURE, body);
      assertThat(update.hasMatchingCore()).isTrue();
      assertThat(update.hasMatchingBody()).isEqualTo(!body.isPruned());
      byte[] bytes = Encoding.encodeValue(UpdateBody.class, body);
      int checkedCount = 0;
      for (int index = 0; index < bytes.length; index++) {
        UpdateBody changed;
        try {
          changed = Encoding.decodeValue(UpdateBody.class, flipBit(bytes, index));
        } catch (MalformedException _) {
          continue;
        }
        assertThat(changed.computeHash()).isNotEqualTo(head.bodyHash());
        checkedCount++;
      }
      assertThat(checkedCount).isGreaterThan(bytes.length / 2);
    }
    UpdateBody padded =
        new UpdateBody(
            full.entries(),
            full.nonces(),
            full.salt(),
            full.upgradeFormat(),
            full.blockHash(),
            full.pruneEvidence().evidenceHash());
    assertThat(padded.computeHash()).isNotEqualTo(head.bodyHash());
  }

  @Test
  void refusesARepeatedOrUnknownUpgrade() {
    for (int format : List.of(-1, 2, 3, 4, 5, 6)) {
      assertInvalid(
          createHeader(1, 5),
          new UpdateBody(List.of(), List.of(), ledger.salt, format, chain.findBlockHash(5), null),
          "upgradeFormat");
    }
  }

  @Test
  void refusesASnapshotWithAnyByteChangedOrItemMissing() {
    byte[] bytes = snapshot.getFirst().getArray();
    List<byte[]> corruptions = new ArrayList<>();
    for (int index = 0; index < bytes.length; index++) {
      corruptions.add(flipBit(bytes, index));
      corruptions.add(Arrays.copyOf(bytes, index));
    }
    List<SnapshotChunk.Item> items = Encoding.decodeValue(SnapshotChunk.class, bytes).items();
    assertThat(items.stream().map(Object::getClass).distinct()).hasSize(13);
    for (int index = 0; index < items.size(); index++) {
      List<SnapshotChunk.Item> remaining = new ArrayList<>(items);
      remaining.remove(index);
      corruptions.add(Encoding.encodeValue(SnapshotChunk.class, new SnapshotChunk(1, remaining)));
    }
    for (byte[] corruption : corruptions) {
      assertThatThrownBy(() -> Ledger.restoreLedger(head, List.of(Bytes.wrapArray(corruption))))
          .isInstanceOf(MalformedException.class);
    }
    assertThatThrownBy(() -> Ledger.restoreLedger(head, List.of()))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void replayRebuildsTheStateAndChecksTheLastRoot() {
    int firstIndex = ledger.updates.size();
    for (int sender = 0; sender < 3; sender++) {
      ledger.applyEntries(ledger.createTransfer(sender, ledger.getAddress(sender % 2), 5));
    }
    List<Update> updates = ledger.updates.subList(firstIndex, ledger.updates.size());
    Ledger replica = Ledger.restoreLedger(head, snapshot);
    List<Header> headers = new ArrayList<>();
    replica.replayUpdates(updates.iterator(), chain, execution -> headers.add(execution.header()));
    assertThat(headers).isEqualTo(updates.stream().map(Update::header).toList());
    assertThat(replica.getWalletPath(ledger.getAddress(0).key()))
        .isEqualTo(ledger.operator.getWalletPath(ledger.getAddress(0).key()));

    // No update touches this wallet, so only the state root reveals the change.
    Ledger damaged = Ledger.restoreLedger(head, snapshot);
    WalletTable wallets = damaged.getState().wallets;
    wallets.updateWallet(wallets.findIndex(ledger.getAddress(7).key()), 0, 9);
    assertThatThrownBy(() -> damaged.replayUpdates(updates.iterator(), chain, _ -> {}))
        .isInstanceOf(InvalidUpdateException.class);
  }

  @Test
  void refusesAHeaderWithAnyDerivedFieldChanged() {
    ledger.applyEntries(ledger.createTransfer(0, ledger.getAddress(1), 5));
    Update update = ledger.updates.getLast();
    byte[] bytes = Encoding.encodeValue(Header.class, update.header());
    int checkedCount = 0;
    // The first byte is the prefix of format 2.
    for (int index = 1; index < bytes.length; index++) {
      Header header = Encoding.decodeValue(Header.class, flipBit(bytes, index));
      // The caller checks the body hash, the epoch, the handover and its own chain height.
      if (header.bodyHash().equals(update.header().bodyHash())
          && header.epoch() == 1
          && header.handoverEpoch() == 0
          && header.chainHeight() <= chain.getHeight()) {
        assertInvalid(header, update.body(), "");
        checkedCount++;
      }
    }
    assertThat(checkedCount).isGreaterThan(4 * Hash.LENGTH);
  }

  @Test
  void refusesARewoundChainHeightOrEpoch() {
    UpdateBody empty = new UpdateBody(List.of(), List.of());
    assertInvalid(createHeader(1, 4), empty, "chainHeight=4 must be at least 5");
    assertInvalid(createHeader(0, 5), empty, "epoch=0 must be at least 1");
    assertInvalid(createHeader(1, 5), empty, "must be 0 exactly if the body has no salt");
  }

  @Test
  void refusesAllocationsRepeatsAndForeignRequests() {
    Entry allocation =
        new Entry.Allocation(
            List.of(new Entry.OpeningBalance(ledger.getAddress(9).key(), 1)), null);
    Entry repeated = ledger.updates.getLast().body().entries().getFirst();
    Entry foreign = peer.createTransfer(0, ledger.getAddress(0), 1);
    assertInvalid(createHeader(1, 5), createBody(allocation), "INVALID");
    assertInvalid(createHeader(1, 5), createBody(repeated), "DUPLICATE");
    assertInvalid(createHeader(1, 5), createBody(foreign), "INVALID");
  }

  @Test
  void refusesAnUpdateAfterTheHandoverOfItsEpoch() {
    ledger.beginUpdate().finishUpdate(List.of(), 2);
    assertThatThrownBy(ledger::beginUpdate).hasMessageContaining("epoch=1 must be at least 2");
  }

  @Test
  void refusesInvalidOpeningBalances() {
    Entry.OpeningBalance large =
        new Entry.OpeningBalance(ledger.getAddress(0).key(), Long.MAX_VALUE);
    PublicKey other = ledger.getAddress(1).key();
    for (Entry.OpeningBalance second :
        List.of(
            new Entry.OpeningBalance(large.key(), 0),
            new Entry.OpeningBalance(other, 1),
            new Entry.OpeningBalance(other, -1))) {
      assertThatThrownBy(() -> GenesisUpdates.createUpdates(0, List.of(large, second), null))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }
}
