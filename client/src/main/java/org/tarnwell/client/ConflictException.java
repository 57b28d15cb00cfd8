package org.tarnwell.client;

import java.util.UUID;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.ResultProof;

/** The request's id has a saved outcome with different content. */
public final class ConflictException extends ClientException {
  private final transient ResultProof proof;

  ConflictException(UUID id, ResultProof proof) {
    this(
        "id=%s was already used for different content, and may have paid; get its status before you pay under another id"
            .formatted(id),
        proof);
  }

  ConflictException(String message, ResultProof proof) {
    super(ProblemCode.CONFLICT, message);
    this.proof = proof;
  }

  /** Returns the verified first outcome of the id. */
  public ResultProof getProof() {
    return proof;
  }
}
