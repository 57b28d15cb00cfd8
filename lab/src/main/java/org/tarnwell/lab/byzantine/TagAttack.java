package org.tarnwell.lab.byzantine;

import static org.tarnwell.protocol.crypto.MacKey.TAG_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.EntryChecks;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.crypto.MacKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Signed;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Abuses the tags that stand in for the signature checks of deliveries, and accepts any request.
 */
final class TagAttack implements Attack {
  /** An invalid signature that the node's own checks accept, so that it proposes the delivery. */
  private static final Signature FORGED_SIGNATURE = Signature.wrapArray(new byte[Signature.LENGTH]);

  private final AttackContext context;
  private final Map<Integer, MacKey> keysByVerifier = new HashMap<>();

  TagAttack(AttackContext context) {
    this.context = context;
  }

  @Override
  public void advanceAttack() {
    if (context.isEnabled(Behavior.FORGE_TAGS)) {
      for (EpochRecord epoch : context.listHostedEpochs()) {
        context.sendToMembers(epoch, new PeerMessage.FetchKey(-1));
      }
    }
  }

  @Override
  public void overrideChecks(List<? extends Signed> checks, BitSet passed) {
    for (int index = 0; index < checks.size(); index++) {
      if ((context.isEnabled(Behavior.FORGE_TAGS) || context.isEnabled(Behavior.FORGE_CERTIFICATE))
          && (checks.get(index) instanceof SignedRequest
              || checks.get(index).signature().equals(FORGED_SIGNATURE))) {
        passed.set(index);
      }
    }
  }

  @Override
  public @Nullable PeerMessage filterInbound(int peer, PeerMessage message) {
    if (message instanceof PeerMessage.KeyGrant grant) {
      keysByVerifier.put(peer, new MacKey(grant.key()));
    }
    if (!(message instanceof PeerMessage.Deliver || message instanceof PeerMessage.DirectPrevote)
        || (!context.appliesAsOperator(Behavior.FORGE_TAGS, message.ledger())
            && !context.appliesAsOperator(Behavior.FORGE_CERTIFICATE, message.ledger()))) {
      return message;
    }
    if (message instanceof PeerMessage.DirectPrevote) {
      return null;
    }
    return message instanceof PeerMessage.Deliver deliver && !deliver.tags().isEmpty()
        ? forgeSignature(deliver)
        : message;
  }

  /** Replaces its own signature and tags that, or another signer's under the old tags. */
  private PeerMessage forgeSignature(PeerMessage.Deliver deliver) {
    ResultProof proof = deliver.delivery().proof();
    QuorumProof.Certificate certificate = proof.header().certificate();
    List<NodeSignature> signatures = new ArrayList<>(certificate.signatures());
    List<Bytes> rows = new ArrayList<>(deliver.tags());
    List<SignatureCheck> checks = EntryChecks.listChecks(deliver.delivery(), context.getChain());
    EpochRecord epoch = context.findCurrentEpoch(deliver.ledger());
    if (checks == null || epoch == null || rows.size() != signatures.size()) {
      return deliver;
    }
    int index =
        signatures.stream().map(NodeSignature::signer).toList().indexOf(context.getOperatorId());
    if (context.isEnabled(Behavior.FORGE_CERTIFICATE)) {
      index = (index + 1) % signatures.size();
    } else if (index >= 0) {
      ByteBuffer tags = ByteBuffer.allocate(epoch.members().size() * TAG_BYTES);
      for (Seat seat : epoch.members()) {
        MacKey key = keysByVerifier.get(seat.operator());
        tags.put(
            key == null
                ? new byte[TAG_BYTES]
                : key.computeTag(checks.get(index).digest(), FORGED_SIGNATURE));
      }
      rows.set(index, Bytes.wrapArray(tags.array()));

    } else {
      return deliver;
    }
    signatures.set(index, new NodeSignature(signatures.get(index).signer(), FORGED_SIGNATURE));
    HeaderProof header =
        new HeaderProof(
            proof.header().ancestors(),
            new QuorumProof.Certificate(certificate.header(), signatures));
    ResultProof forged = new ResultProof(proof.result(), proof.path(), header);
    return new PeerMessage.Deliver(
        deliver.ledger(), new Entry.Delivery(deliver.delivery().messages(), forged), rows);
  }

  @Override
  public @Nullable PeerMessage filterOutbound(int peer, PeerMessage message) {
    if (message instanceof PeerMessage.ProposalTags
        && context.appliesAsOperator(Behavior.WITHHOLD_TAGS, message.ledger())
        && isFirstHonestMember(message.ledger(), peer)) {
      return null;
    }
    return message;
  }

  private boolean isFirstHonestMember(int ledger, int peer) {
    EpochRecord epoch = Objects.requireNonNull(context.findCurrentEpoch(ledger));
    return epoch.members().stream()
        .filter(seat -> !context.collusion.isAccomplice(epoch, seat.operator()))
        .limit(1)
        .anyMatch(seat -> seat.operator() == peer);
  }
}
