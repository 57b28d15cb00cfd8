package org.tarnwell.cli.audit;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedBlock;

/** The data of a network. Implementations are thread-safe. */
public interface AuditSource {
  /** Returns the chain's summary, with its signature verified. */
  ChainFact.Summary fetchSummary() throws IOException;

  /** Returns blocks from fromHeight on; the auditor verifies them. */
  List<SignedBlock> fetchBlocks(long fromHeight) throws IOException;

  /** Returns one node's unverified answer. */
  Answer callNode(OperatorRecord node, int ledger, Call call) throws IOException;

  /**
   * Waits before a stale head is read again. Returns false, at once, if every serving ledger would
   * have committed within elapsed.
   */
  boolean waitForNewerHeads(Duration elapsed) throws IOException;
}
