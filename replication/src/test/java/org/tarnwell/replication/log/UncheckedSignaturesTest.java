package org.tarnwell.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

class UncheckedSignaturesTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void exactlyAMajorityChecksEachRequestAndEachSignature(int memberCount) {
    Random random = new Random(memberCount);
    Thresholds thresholds = Thresholds.forMemberCount(memberCount);
    List<SignedRequest> requests = createBatches(random);
    long height = random.nextLong(1, 1L << 40);
    Map<SignedRequest, Set<Integer>> seatsByRequest = new HashMap<>();
    Map<Signature, Set<Integer>> seatsBySignature = new HashMap<>();
    for (int seatIndex = 0; seatIndex < memberCount; seatIndex++) {
      List<SignedRequest> share = new ArrayList<>(requests);
      List<SignedRequest> deferred =
          UncheckedSignatures.takeDeferrable(share, height, seatIndex, thresholds);
      for (SignedRequest request : share) {
        seatsByRequest.computeIfAbsent(request, _ -> new HashSet<>()).add(seatIndex);
        seatsBySignature.computeIfAbsent(request.signature(), _ -> new HashSet<>()).add(seatIndex);
      }
      assertThat(deferred).isNotEmpty().doesNotContainAnyElementsOf(share);
      assertThat(deferred.size() + share.size()).isEqualTo(requests.size());
    }
    assertThat(seatsByRequest).hasSameSizeAs(requests);
    assertThat(seatsByRequest.values()).allMatch(seats -> seats.size() == memberCount / 2 + 1);
    assertThat(seatsBySignature.values()).allMatch(seats -> seats.size() == memberCount / 2 + 1);
  }

  /** Returns a batch of requests for each value of a signature's first byte. */
  private static List<SignedRequest> createBatches(Random random) {
    Address wallet = new Address(0, PublicKey.wrapArray(new byte[PublicKey.LENGTH]));
    List<SignedRequest> requests = new ArrayList<>();
    for (int firstByte = 0; firstByte < 256; firstByte++) {
      byte[] signature = new byte[Signature.LENGTH];
      random.nextBytes(signature);
      signature[0] = (byte) firstByte;
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        Request request = new Request(wallet, new UUID(0, requests.size()), 1, new Action.Cancel());
        requests.add(new SignedRequest(request, Signature.wrapArray(signature)));
      }
    }
    return requests;
  }
}
