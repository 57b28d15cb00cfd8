package org.tarnwell.replication.host;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.SignedCheckpoint;
import org.tarnwell.protocol.chain.SignedExtractPage;

/**
 * The chain's checkpoints and extracts, as a node reaches them. Each callback runs exactly once, as
 * a later event, with an unverified answer, or with null if the chain has none or is unreachable.
 */
public interface CheckpointSource {
  void fetchCheckpoint(long fromHeight, Consumer<@Nullable SignedCheckpoint> callback);

  void fetchExtracts(int ledger, long fromHeight, Consumer<@Nullable SignedExtractPage> callback);
}
