package org.tarnwell.lab.simulator.traffic;

import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** A wallet's request, and what the wallet has verified about it. */
public final class SimulatedRequest {
  /** Every state but PENDING is final. */
  public enum State {
    PENDING,
    COMPLETED,
    REJECTED,
    REFUNDED,
    EXPIRED
  }

  private final SignedRequest signedRequest;
  private final EventLoop loop;
  private final long submittedAtMicros;
  private long finalAtMicros;
  private State state = State.PENDING;

  SimulatedRequest(SignedRequest signedRequest, EventLoop loop) {
    this.signedRequest = signedRequest;
    this.loop = loop;
    submittedAtMicros = loop.getTimeMicros();
  }

  /** Returns the time from the submission to the final state, or to now while there is none. */
  public long getWaitMicros() {
    return (isFinal() ? finalAtMicros : loop.getTimeMicros()) - submittedAtMicros;
  }

  public SignedRequest getSignedRequest() {
    return signedRequest;
  }

  public Request getRequest() {
    return signedRequest.request();
  }

  public State getState() {
    return state;
  }

  public boolean isFinal() {
    return state != State.PENDING;
  }

  void setState(State newState) {
    state = newState;
    finalAtMicros = loop.getTimeMicros();
  }
}
