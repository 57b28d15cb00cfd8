package org.tarnwell.server.journal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.crypto.Hash;

/**
 * The final blocks. The chain releases a block's signature only after the journal has accepted the
 * block, so processes that share a journal cannot fork. Every method blocks, and throws {@link
 * UncheckedIOException} on a failure, after which the process must exit.
 */
public interface BlockJournal extends AutoCloseable {
  /**
   * The newest readable block.
   *
   * @param isIntact false if damage may hide a later block
   */
  record Tip(long height, Hash hash, boolean isIntact) {
    /** The tip of a journal without blocks. */
    public static final Tip ABSENT = new Tip(0, Hash.ZERO, false);
  }

  Tip readTip();

  /** Returns whether a rollback of the chain's host can remove blocks without a trace. */
  boolean isOnChainHost();

  /**
   * Makes block the tip, durably and atomically, if the tip's hash is parentHash, and otherwise
   * throws. After a failure the block may or may not be in the journal.
   *
   * @param parentHash {@link Hash#ZERO} for the first block of a journal, which may have any height
   */
  void appendBlock(Hash parentHash, Block block);

  /**
   * Returns a page of consecutive blocks that starts at fromHeight. It is empty if that block is
   * above the tip, trimmed or damaged.
   */
  List<Block> readBlocks(long fromHeight);

  @Override
  void close() throws IOException;
}
