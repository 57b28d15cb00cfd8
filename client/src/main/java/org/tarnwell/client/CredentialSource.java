package org.tarnwell.client;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Credential;

/** Authorizes the attempts of one call. */
@FunctionalInterface
interface CredentialSource {
  CredentialSource NONE = (_, _) -> null;

  /** Returns the credential for the node with registry id node, given a recent chainHeight. */
  @Nullable Credential findCredential(int node, long chainHeight);
}
