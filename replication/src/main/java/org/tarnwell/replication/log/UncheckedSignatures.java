package org.tarnwell.replication.log;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.host.NodeHost;

/**
 * The checks of requests' signatures that a member left to the others. On the unanimous path every
 * member prevotes, so it suffices that each signature is checked by some majority, which has an
 * honest member. A vote or a report vouches for an update alone, and needs all of its checks first.
 */
public final class UncheckedSignatures {
  /** Receives the result of an update's remaining checks. */
  @FunctionalInterface
  public interface Listener {
    void onChecked(Update update, boolean isValid);
  }

  private static final class Deferred {
    final Update update;
    final List<SignedRequest> requests;
    boolean isStarted;

    Deferred(Update update, List<SignedRequest> requests) {
      this.update = update;
      this.requests = requests;
    }
  }

  private final NodeHost host;
  private final NavigableMap<Long, Deferred> byHeight = new TreeMap<>();

  UncheckedSignatures(NodeHost host) {
    this.host = host;
  }

  public static List<SignedRequest> listRequests(Update update) {
    List<SignedRequest> requests = new ArrayList<>();
    for (Entry entry : update.body().entries()) {
      if (entry instanceof Entry.Submission submission) {
        requests.add(submission.request());
      }
    }
    return requests;
  }

  /**
   * Removes from requests, and returns, those outside the share of the member at seatIndex. The
   * signature selects the majority, so that no other member checks a signed batch.
   */
  public static List<SignedRequest> takeDeferrable(
      List<SignedRequest> requests, long height, int seatIndex, Thresholds thresholds) {
    List<SignedRequest> all = List.copyOf(requests);
    List<SignedRequest> deferred = new ArrayList<>();
    requests.clear();
    for (SignedRequest request : all) {
      int offset = Byte.toUnsignedInt(request.signature().getArray()[0]);
      boolean isOwn =
          (height + seatIndex + offset) % thresholds.memberCount() < thresholds.majority();
      (isOwn ? requests : deferred).add(request);
    }
    return deferred;
  }

  public void addChecks(Update update, List<SignedRequest> requests) {
    if (!requests.isEmpty()) {
      byHeight.put(update.header().height(), new Deferred(update, requests));
    }
  }

  /**
   * Forgets the checks of updates that are committed, or that the chain has made part of a base.
   */
  public void discardThrough(long height) {
    byHeight.headMap(height, true).clear();
  }

  void discardAbove(long height) {
    byHeight.tailMap(height, false).clear();
  }

  long getCheckedHeight(long headHeight) {
    return byHeight.isEmpty() ? headHeight : byHeight.firstKey() - 1;
  }

  /** Starts all outstanding checks. An update that fails stays unchecked until it is removed. */
  public void startChecks(Listener listener) {
    for (Deferred deferred : byHeight.values()) {
      if (!deferred.isStarted) {
        deferred.isStarted = true;
        host.verifySignatures(
            deferred.requests,
            passed ->
                onChecked(deferred, passed.cardinality() == deferred.requests.size(), listener));
      }
    }
  }

  private void onChecked(Deferred deferred, boolean isValid, Listener listener) {
    long height = deferred.update.header().height();
    if (byHeight.get(height) == deferred) {
      if (isValid) {
        byHeight.remove(height);
      }
      listener.onChecked(deferred.update, isValid);
    }
  }
}
