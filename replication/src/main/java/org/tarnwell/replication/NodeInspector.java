package org.tarnwell.replication;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.replication.chain.ChainView;
import org.tarnwell.replication.host.NodeQueries;
import org.tarnwell.replication.host.NodeQueries.ReadAccess;

/** Answers a host's queries from a node's chain view and the heads of its ledgers. */
record NodeInspector(ChainView chain, IntFunction<@Nullable Ledger> ledgers)
    implements NodeQueries {
  @Override
  public ReadAccess getReadAccess(int ledger, PublicKey wallet, PublicKey key) {
    Ledger state = ledgers.apply(ledger);
    if (state == null) {
      return ReadAccess.UNKNOWN;
    }
    return state.canRead(wallet, key) ? ReadAccess.GRANTED : ReadAccess.DENIED;
  }

  @Override
  public boolean isAuditor(PublicKey key) {
    return chain.getParameters().auditors().contains(key);
  }

  @Override
  public List<SignedBlock> listBlocks(long fromHeight) {
    return chain.listBlocks(fromHeight);
  }

  @Override
  public long getForkHeight() {
    return chain.getForkHeight();
  }
}
