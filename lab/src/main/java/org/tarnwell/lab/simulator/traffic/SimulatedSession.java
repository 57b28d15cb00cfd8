package org.tarnwell.lab.simulator.traffic;

import java.util.List;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Delegation;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** A client's session key, which signs transfers whose expiry is at most its own. */
record SimulatedSession(Signer key, long expiry) {
  Delegation signDelegation(Signer signer, Address wallet) {
    return Delegation.signDelegation(signer, wallet, key.getPublicKey(), expiry);
  }

  /** Signs with the session's key if a delegation can cover requests, and otherwise with signer. */
  List<SignedRequest> signRequests(Signer signer, List<Request> requests) {
    List<SignedRequest> signed = SignedRequest.signRequests(signer, requests);
    return requests.isEmpty()
            || requests.size() > SignedRequest.MAX_SESSION_BATCH
            || requests.stream()
                .anyMatch(
                    request ->
                        !(request.action() instanceof Action.Transfer) || request.expiry() > expiry)
        ? signed
        : SignedRequest.signWithSession(
            key,
            signed,
            requests.stream().map(request -> signDelegation(signer, request.wallet())).toList());
  }
}
