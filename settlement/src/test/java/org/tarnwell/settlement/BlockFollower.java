package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;

/** A chain view built only from blocks, as a node builds it. */
final class BlockFollower implements ChainReader {
  final List<Block> blocks = new ArrayList<>();
  private final Map<Integer, LedgerRecord> ledgers = new HashMap<>();
  private final Map<List<Integer>, EpochRecord> epochs = new HashMap<>();
  private final Map<Integer, OperatorRecord> operators = new HashMap<>();

  void applyBlock(Block block) {
    blocks.add(block);
    block.ledgers().forEach(ledger -> ledgers.put(ledger.id(), ledger));
    block.epochs().forEach(epoch -> epochs.put(List.of(epoch.ledger(), epoch.epoch()), epoch));
    block.operators().forEach(operator -> operators.put(operator.id(), operator));
  }

  @Override
  public long getHeight() {
    return blocks.size();
  }

  @Override
  public @Nullable LedgerRecord findLedger(int ledger) {
    return ledgers.get(ledger);
  }

  @Override
  public @Nullable EpochRecord findEpoch(int ledger, int epoch) {
    return epochs.get(List.of(ledger, epoch));
  }

  @Override
  public @Nullable OperatorRecord findOperator(int operator) {
    return operators.get(operator);
  }

  @Override
  public @Nullable Hash findBlockHash(long height) {
    return height < 1 || height > blocks.size()
        ? null
        : Hashing.hashRecord(blocks.get((int) height - 1));
  }

  @Override
  public List<VaultEvent> listVaultEvents(int ledger, long afterHeight, long throughHeight) {
    return blocks.stream()
        .filter(block -> block.height() > afterHeight && block.height() <= throughHeight)
        .flatMap(block -> block.vaultEvents().stream())
        .filter(event -> event.ledger() == ledger)
        .toList();
  }
}
