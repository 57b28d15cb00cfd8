package org.tarnwell.replication;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.replication.chain.BlockConflicts;
import org.tarnwell.replication.chain.ChainView;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.NodeQueries;
import org.tarnwell.replication.host.NodeQueries.ReadAccess;
import org.tarnwell.replication.log.HeldUpdates;
import org.tarnwell.replication.log.ReplacedBlocks;
import org.tarnwell.replication.replica.Replica;

/** Answers a host's queries from a node's chain view and the heads of its ledgers. */
record NodeInspector(
    ChainView chain,
    ReplacedBlocks replacedBlocks,
    BlockConflicts conflicts,
    IntFunction<@Nullable Replica> replicas,
    Supplier<@Nullable NodeContext> context)
    implements NodeQueries {
  @Override
  public ReadAccess getReadAccess(int ledger, PublicKey wallet, PublicKey key) {
    Replica replica = replicas.apply(ledger);
    Ledger state = replica == null ? null : replica.findReadableLedger();
    if (state == null) {
      return ReadAccess.UNKNOWN;
    }
    return state.canRead(wallet, key) ? ReadAccess.GRANTED : ReadAccess.DENIED;
  }

  @Override
  public boolean isGrantKeyRefused(int ledger, PublicKey wallet, long scope, PublicKey key) {
    Replica replica = replicas.apply(ledger);
    Ledger state = replica == null ? null : replica.findReadableLedger();
    return state != null && state.isGrantKeyRefused(wallet, scope, key);
  }

  @Override
  public boolean hasIdentity(Hash networkId, PublicKey nodeKey) {
    return chain.hasIdentity(networkId, nodeKey);
  }

  @Override
  public boolean isAuditor(PublicKey key) {
    return chain.getParameters().auditors().contains(key);
  }

  @Override
  public long getHeldHeight() {
    return Math.max(chain.getHeight(), replacedBlocks.getHeight());
  }

  @Override
  public List<SignedBlock> listBlocks(long fromHeight) {
    List<SignedBlock> blocks = chain.listBlocks(fromHeight);
    return blocks.isEmpty() ? replacedBlocks.listBlocks(fromHeight) : blocks;
  }

  @Override
  public @Nullable HeldUpdate findHeldUpdate(int ledger) {
    Replica replica = replicas.apply(ledger);
    NodeContext current = context.get();
    return current == null || chain.findLedger(ledger) == null
        ? null
        : HeldUpdates.readHeldUpdate(
            current, ledger, replica == null ? null : replica.findSelectionStatus());
  }

  @Override
  public long getPeerForkHeight() {
    return conflicts.getRelayedHeight();
  }

  @Override
  public long getForkHeight() {
    return conflicts.getChainHeight();
  }

  @Override
  public Credential.@Nullable Payment findRefusedPayment(Header header, Result.Refusal refusal) {
    Replica replica = replicas.apply(header.ledger());
    return replica == null ? null : replica.findRefusedPayment(header, refusal);
  }
}
