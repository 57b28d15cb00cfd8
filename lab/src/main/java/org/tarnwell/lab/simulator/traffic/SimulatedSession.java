package org.tarnwell.lab.simulator.traffic;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.AgreementKey;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MacKey;
import org.tarnwell.protocol.wallet.RequestTags;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.TagSession;
import org.tarnwell.replication.context.MacKeys;

/** A client's session for request tags, which knows every node's public key. */
public final class SimulatedSession {
  private static final MacKey WRONG_KEY = new MacKey(Hash.ZERO);

  private final World world;
  private final AgreementKey key;
  private final TagSession id;
  private final Map<Integer, MacKey> keysByNode = new HashMap<>();

  public SimulatedSession(World world, int seed, long expiry) {
    this.world = world;
    key = new AgreementKey(Hashing.hashBytes(new byte[] {(byte) seed}));
    id = new TagSession(key.getPublicKey(), expiry);
  }

  public TagSession getId() {
    return id;
  }

  /** Returns tags that are valid for those of the current members that isTagged accepts. */
  public RequestTags createTags(SignedRequest request, IntPredicate isTagged) {
    EpochRecord epoch = world.getChain().getCurrentEpoch(request.request().wallet().ledger());
    List<MacKey> keys =
        epoch.listMembers().stream()
            .map(
                member ->
                    isTagged.test(member)
                        ? keysByNode.computeIfAbsent(member, this::deriveKey)
                        : WRONG_KEY)
            .toList();
    return RequestTags.createTags(id, epoch.epoch(), keys, request.createCheck());
  }

  private MacKey deriveKey(int node) {
    MacKeys nodeKeys = new MacKeys(world.getNode(node).getSigner());
    return Objects.requireNonNull(key.deriveMacKey(nodeKeys.getClientSessions().getPublicKey()));
  }
}
