package org.tarnwell.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.update.UpdateId;

/**
 * An executed update, with the trees that prove its results and reads.
 *
 * @param redactedResults the {@link Result#redact} of each result
 * @param encodedBody the encoding of the pruned body, if there is one for the log to store
 */
public record Execution(
    Header header,
    UpdateId id,
    UpdateBody body,
    List<Result> results,
    List<Result> redactedResults,
    MerkleTree resultsTree,
    MerkleTree readsTree,
    @Nullable Bytes encodedBody) {

  public Execution withEncodedBody(Bytes encoding) {
    return new Execution(
        header, id, body, results, redactedResults, resultsTree, readsTree, encoding);
  }
}
