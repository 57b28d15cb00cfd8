package org.tarnwell.cli.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.audit.AuditReport.Check;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.UpdateId;

/** The verified blocks' records. Other threads may read it while no block is being added. */
final class ChainHistory implements ChainReader {
  private record EpochKey(int ledger, int epoch) {}

  private final AuditSource source;
  private final Verifier verifier;
  private final PublicKey chainKey;
  private final Map<Integer, LedgerRecord> ledgers = new TreeMap<>();
  private final Map<Integer, OperatorRecord> operators = new HashMap<>();
  private final Map<EpochKey, EpochRecord> epochs = new HashMap<>();
  private final Map<Integer, NavigableMap<Long, List<VaultEvent>>> events = new HashMap<>();
  private final Map<Integer, Set<UpdateId>> checkpoints = new HashMap<>();
  private final Set<UpdateId> settledUpdates = new HashSet<>();
  private final Set<Integer> declaredLedgers = new HashSet<>();
  private final List<Hash> blockHashes = new ArrayList<>();
  private long height;
  private long poolBalance;
  private Hash tipHash = Hash.ZERO;

  ChainHistory(AuditSource source, Verifier verifier, PublicKey chainKey) {
    this.source = source;
    this.verifier = verifier;
    this.chainKey = chainKey;
  }

  /** Downloads and verifies the blocks up to targetHeight, and none beyond. */
  void advanceTo(long targetHeight) throws IOException {
    while (height < targetHeight) {
      List<SignedBlock> blocks = source.fetchBlocks(height + 1);
      if (blocks.isEmpty()) {
        throw new FindingException(
            Check.UNAVAILABLE, null, height + 1, "the chain does not serve this block");
      }
      blocks.stream().limit(targetHeight - height).forEachOrdered(this::addBlock);
    }
  }

  List<LedgerRecord> listLedgers() {
    return List.copyOf(ledgers.values());
  }

  long getPoolBalance() {
    return poolBalance;
  }

  EpochRecord getCurrentEpoch(int ledger) {
    int epoch = Objects.requireNonNull(findLedger(ledger)).currentEpoch();
    return Objects.requireNonNull(findEpoch(ledger, epoch));
  }

  /** Returns the operator and the members of the current and the pending epoch. */
  List<OperatorRecord> listNodes(int ledger) {
    int pendingEpoch = Objects.requireNonNull(findLedger(ledger)).pendingEpoch();
    return Stream.of(getCurrentEpoch(ledger), findEpoch(ledger, pendingEpoch))
        .filter(Objects::nonNull)
        .flatMap(epoch -> epoch.listParticipants().stream())
        .distinct()
        .map(id -> Objects.requireNonNull(operators.get(id)))
        .toList();
  }

  /** Returns the updates that the chain relied on: epoch starts, anchors and withdrawals. */
  Set<UpdateId> getCheckpoints(int ledger) {
    return checkpoints.getOrDefault(ledger, Set.of());
  }

  /** Returns the height of the ledger's highest checkpoint for which the vault has moved money. */
  long getSettledHeight(int ledger) {
    return getCheckpoints(ledger).stream()
        .filter(settledUpdates::contains)
        .mapToLong(UpdateId::height)
        .max()
        .orElse(0);
  }

  long getCheckpointHeight(int ledger) {
    return getCheckpoints(ledger).stream().mapToLong(UpdateId::height).max().orElse(0);
  }

  /** Returns whether update is past the end of its epoch, in a ledger whose base was declared. */
  boolean isVoidedByDeclaration(UpdateId update) {
    EpochRecord epoch = findEpoch(update.ledger(), update.epoch());
    return declaredLedgers.contains(update.ledger())
        && epoch != null
        && (epoch.state() == EpochRecord.State.CANCELLED
            || (epoch.end() != null && update.height() > epoch.end().height()));
  }

  /** Returns the sum of the inflows of the ledger's vault in the blocks up to throughHeight. */
  long sumInflows(int ledger, long throughHeight) {
    return listVaultEvents(ledger, 0, throughHeight).stream()
        .filter(event -> event.kind() != VaultEvent.Kind.VOID_WITHDRAWAL)
        .mapToLong(VaultEvent::amount)
        .sum();
  }

  @Override
  public long getHeight() {
    return height;
  }

  @Override
  public @Nullable LedgerRecord findLedger(int ledger) {
    return ledgers.get(ledger);
  }

  @Override
  public @Nullable EpochRecord findEpoch(int ledger, int epoch) {
    return epochs.get(new EpochKey(ledger, epoch));
  }

  @Override
  public @Nullable OperatorRecord findOperator(int operator) {
    return operators.get(operator);
  }

  @Override
  public List<VaultEvent> listVaultEvents(int ledger, long afterHeight, long throughHeight) {
    return events
        .getOrDefault(ledger, Collections.emptyNavigableMap())
        .subMap(afterHeight, false, throughHeight, true)
        .values()
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public @Nullable Hash findBlockHash(long blockHeight) {
    return blockHeight < 1 || blockHeight > height ? null : blockHashes.get((int) blockHeight - 1);
  }

  private void addBlock(SignedBlock signed) {
    Block block = signed.block();
    Hash hash = Hashing.hashRecord(block);
    if (block.height() != height + 1
        || !block.parent().equals(tipHash)
        || !verifier.verifySignature(new SignatureCheck(chainKey, hash, signed.signature()))) {
      throw new FindingException(
          Check.CHAIN,
          null,
          height + 1,
          "expected a block with parent=" + tipHash + " signed by chainKey=" + chainKey);
    }
    height++;
    tipHash = hash;
    blockHashes.add(hash);
    poolBalance = block.poolBalance();
    block.operators().forEach(operator -> operators.put(operator.id(), operator));
    block.ledgers().forEach(ledger -> ledgers.put(ledger.id(), ledger));
    for (EpochRecord epoch : block.epochs()) {
      epochs.put(new EpochKey(epoch.ledger(), epoch.epoch()), epoch);
      if (epoch.start() != null) {
        addCheckpoint(epoch.start());
      }
    }
    for (VaultEvent event : block.vaultEvents()) {
      if (event.kind() == VaultEvent.Kind.BASE_DECLARED) {
        declaredLedgers.add(event.ledger());
      }
      events
          .computeIfAbsent(event.ledger(), _ -> new TreeMap<>())
          .computeIfAbsent(height, _ -> new ArrayList<>())
          .add(event);
    }
    for (Transaction transaction : block.transactions()) {
      if (transaction instanceof Transaction.Anchor anchor) {
        addSettledUpdate(anchor.certificate().header().computeId());
      } else if (transaction instanceof Transaction.Withdrawal withdrawal) {
        addSettledUpdate(withdrawal.proof().header().certificate().header().computeId());
      } else if (transaction instanceof Transaction.DeclareBase declared) {
        UpdateId base = declared.declaration().base();
        addCheckpoint(base);
        getCheckpoints(base.ledger()).removeIf(checkpoint -> checkpoint.height() > base.height());
      }
    }
  }

  private void addSettledUpdate(UpdateId id) {
    addCheckpoint(id);
    settledUpdates.add(id);
  }

  private void addCheckpoint(UpdateId id) {
    checkpoints.computeIfAbsent(id.ledger(), _ -> new HashSet<>()).add(id);
  }
}
