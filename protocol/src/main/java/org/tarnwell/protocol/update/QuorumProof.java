package org.tarnwell.protocol.update;

import java.util.List;
import org.tarnwell.protocol.encoding.Tag;

/** A header with enough members' signatures, in ascending order of signer, to exclude any fork. */
public sealed interface QuorumProof {
  Header header();

  List<NodeSignature> signatures();

  /** {@code vote_threshold} VOTE attestations. */
  @Tag(1)
  record Lock(Header header, List<NodeSignature> signatures) implements QuorumProof {}

  /**
   * COSIGN attestations of a majority, or PREVOTE attestations of all members: the update and its
   * ancestors are saved.
   */
  @Tag(2)
  record Certificate(Header header, List<NodeSignature> signatures) implements QuorumProof {}
}
