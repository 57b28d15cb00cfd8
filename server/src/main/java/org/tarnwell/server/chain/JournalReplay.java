package org.tarnwell.server.chain;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.server.journal.BlockJournal;

/** Brings the store and the journal to one tip before the chain signs a new block. */
final class JournalReplay {
  /** How the store relates to the journal. */
  enum Position {
    /** The store has just received blocks, and more may follow. */
    REPLAYING,
    /** The journal has later blocks, but not the next one. */
    BELOW_GAP,
    AT_TIP,
    /** The journal is absent, damaged or older than the store, so a signed block may be missing. */
    UNCONFIRMED
  }

  private final BlockLog log;
  private final BlockJournal journal;
  private final Signer signer;
  private BlockJournal.Tip tip = BlockJournal.Tip.ABSENT;

  JournalReplay(BlockLog log, BlockJournal journal, Signer signer) {
    this.log = log;
    this.journal = journal;
    this.signer = signer;
  }

  /** Throws if the store and the journal hold different blocks at one height. */
  Position replayPage() {
    tip = journal.readTip();
    long height = log.getHeight();
    if (height >= tip.height()) {
      if (!log.getBlockHash(tip.height()).equals(tip.hash())) {
        throw createConflictException(tip.height());
      }
      return height == tip.height() && tip.isIntact() ? Position.AT_TIP : Position.UNCONFIRMED;
    }
    List<Block> blocks = journal.readBlocks(height + 1);
    for (Block block : blocks) {
      if (!log.recoverBlock(new SignedBlock(block, signer.signRecord(block)))) {
        throw createConflictException(log.getHeight());
      }
    }
    return blocks.isEmpty() ? Position.BELOW_GAP : Position.REPLAYING;
  }

  /** Returns whether the journal may be an older copy, which only the nodes can show. */
  boolean mayBeRolledBack() {
    return journal.isOnChainHost() && !log.hasPublishedSinceBoot();
  }

  /** Returns the height of the journal's tip as of the last {@link #replayPage}. */
  long getJournalHeight() {
    return tip.height();
  }

  /** Appends the store's blocks above the journal's tip; to an absent journal only the newest. */
  void seedJournal() {
    long fromHeight = tip.height() == 0 ? Math.max(1, log.getHeight()) : tip.height() + 1;
    for (long height = fromHeight; height <= log.getHeight(); height++) {
      journal.appendBlock(
          log.getBlockHash(height == fromHeight ? tip.height() : height - 1),
          log.readBlock(height));
    }
  }

  private static UncheckedIOException createConflictException(long height) {
    String reason =
        ("the data directory and the journal hold different blocks at height=%d; restore a backup"
                + " of this chain with `tarnwell chain restore`, or configure its journal")
            .formatted(height);
    return new UncheckedIOException(reason, new IOException(reason));
  }
}
