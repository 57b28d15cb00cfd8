package org.tarnwell.server.chain;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.server.storage.RocksStore;
import org.tarnwell.settlement.Chain;
import org.tarnwell.settlement.Genesis;

/** The chain's state machine and its storage: every block, and a periodic snapshot. */
public final class BlockLog {
  private static final int SNAPSHOT_INTERVAL_BLOCKS = 100;
  private static final int MAX_PAGE_BLOCKS = 256;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final byte[] GENESIS_KEY = {'g'};
  private static final byte[] SNAPSHOT_KEY = {'s'};

  private final RocksStore store;
  private final Chain chain;

  /** Restores the chain from store, or creates it with block 1. */
  public BlockLog(RocksStore store, Genesis genesis, Signer signer) throws IOException {
    this.store = store;
    Verifier verifier = new Verifier(Ed25519.SCHEME, genesis.networkId());
    byte[] identity =
        Hashing.combine(genesis.networkId(), Hashing.hashBytes(signer.getPublicKey().getArray()))
            .getArray();
    byte[] snapshot = store.get(SNAPSHOT_KEY);
    if (snapshot == null) {
      chain = Chain.create(genesis, signer, verifier);
      store.put(GENESIS_KEY, identity);
      appendBlock();
      return;
    }
    if (!Arrays.equals(identity, store.get(GENESIS_KEY))) {
      throw new IOException(
          "the data directory belongs to another network or chain key than network_id="
              + genesis.networkId()
              + " key="
              + signer.getPublicKey());
    }
    chain = Chain.restore(snapshot, signer, verifier);
    byte[] block;
    while ((block = store.get(createBlockKey(getHeight() + 1))) != null) {
      chain.replayBlock(Encoding.decode(SignedBlock.class, block));
    }
    // A crash can leave a block that is readable but not durable.
    store.syncBlocking();
  }

  Chain getChain() {
    return chain;
  }

  public long getHeight() {
    return chain.getReader().getHeight();
  }

  /**
   * Blocks until the block is durable, so that no response can reveal state that a crash would
   * undo.
   */
  SignedBlock appendBlock() {
    SignedBlock signed = chain.createBlock(System.currentTimeMillis());
    long height = signed.block().height();
    store.put(createBlockKey(height), Encoding.encode(SignedBlock.class, signed));
    if (height % SNAPSHOT_INTERVAL_BLOCKS == 1) {
      store.put(SNAPSHOT_KEY, chain.createSnapshot());
    }
    store.syncBlocking();
    return signed;
  }

  BlockPage readPage(long fromHeight) {
    List<SignedBlock> blocks = new ArrayList<>();
    long bytes = 0;
    for (long height = fromHeight;
        height <= getHeight() && blocks.size() < MAX_PAGE_BLOCKS && bytes < MAX_PAGE_BYTES;
        height++) {
      byte[] block = store.get(createBlockKey(height));
      if (block == null) {
        throw new IllegalStateException(
            "block height=" + height + " is missing below tip=" + getHeight());
      }
      bytes += block.length;
      blocks.add(Encoding.decode(SignedBlock.class, block));
    }
    return new BlockPage(getHeight(), blocks);
  }

  private static byte[] createBlockKey(long height) {
    return ByteBuffer.allocate(1 + Long.BYTES).put((byte) 'b').putLong(height).array();
  }
}
