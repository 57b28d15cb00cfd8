package org.tarnwell.replication.chain;

import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedExtractPage;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;

/**
 * The view of a stopped node, for a tool that executes committed updates. It stores each missing
 * extract before it reads it, so that the node can later replay those updates.
 *
 * @param source blocks until it has the page of a ledger from a height, or throws
 */
public record ExtractLoader(ChainView view, BiFunction<Integer, Long, SignedExtractPage> source)
    implements ChainReader {
  @Override
  public List<VaultEvent> listVaultEvents(int ledger, long afterHeight, long throughHeight) {
    long height;
    while ((height = view.findMissingExtract(ledger, afterHeight + 1, throughHeight))
        != SkippedBlocks.NONE) {
      view.applyExtracts(source.apply(ledger, height));
      if (view.findMissingExtract(ledger, height, height) != SkippedBlocks.NONE) {
        throw new IllegalStateException(
            "the chain sent no valid extract of ledger=%d at height=%d".formatted(ledger, height));
      }
    }
    return view.listVaultEvents(ledger, afterHeight, throughHeight);
  }

  @Override
  public @Nullable Hash findBlockHash(long height) {
    return view.findBlockHash(height);
  }

  @Override
  public long getHeight() {
    return view.getHeight();
  }

  @Override
  public @Nullable LedgerRecord findLedger(int ledger) {
    return view.findLedger(ledger);
  }

  @Override
  public @Nullable EpochRecord findEpoch(int ledger, int epoch) {
    return view.findEpoch(ledger, epoch);
  }

  @Override
  public @Nullable OperatorRecord findOperator(int operator) {
    return view.findOperator(operator);
  }
}
