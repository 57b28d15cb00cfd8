package org.tarnwell.replication.sync;

import java.security.MessageDigest;
import java.util.concurrent.atomic.AtomicInteger;
import org.tarnwell.protocol.crypto.MacKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Signed;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.TagSession;
import org.tarnwell.replication.context.ClientSessions;

/**
 * A request with this member's tag, which stands for the signature once the binding is known.
 *
 * @param remainingAgreements shared by the requests of one update
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record TaggedRequest(
    SignedRequest request,
    TagSession session,
    byte[] tag,
    ClientSessions sessions,
    AtomicInteger remainingAgreements)
    implements Signed {

  @Override
  public Signature signature() {
    return request.signature();
  }

  @Override
  public SignatureCheck createCheck() {
    return request.createCheck();
  }

  @Override
  public Validity verifyCheck(Verifier verifier, SignatureCheck check) {
    MacKey key =
        sessions.hasBinding(request, session)
            ? sessions.findMacKey(session, remainingAgreements)
            : null;
    if (key != null
        && MessageDigest.isEqual(tag, key.computeTag(check.digest(), check.signature()))) {
      return Validity.VALID_TAG;
    }
    if (!verifier.verifySignature(check)) {
      return Validity.INVALID;
    }
    sessions.addBinding(request, session);
    return Validity.VALID_SIGNATURE;
  }
}
