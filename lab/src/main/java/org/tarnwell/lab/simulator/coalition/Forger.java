package org.tarnwell.lab.simulator.coalition;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.tarnwell.lab.byzantine.Records;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.FraudVerdict;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Shape;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.Suspicion;

/**
 * Signs any record with the coalition's keys. A statement is a record that holds a signature next
 * to the record that it signs, such as a signed report.
 */
public final class Forger {
  /** The components that name a statement's signer, in order of precedence. */
  private static final List<String> SIGNER_FIELDS =
      List.of("signer", "member", "accuser", "operator");

  private final World world;
  private final Set<Integer> nodes;

  public Forger(World world, Set<Integer> nodes) {
    this.world = world;
    this.nodes = nodes;
  }

  static boolean isStatement(Object record) {
    return record instanceof PeerMessage.Suspect
        || record instanceof PeerMessage.DirectPrevote
        || (findContentIndex(record) >= 0 && findSignatureIndex(record) >= 0);
  }

  public Signature signRecord(int node, Record content) {
    if (!nodes.contains(node)) {
      throw new IllegalArgumentException("node=" + node + " is not in coalition=" + nodes);
    }
    return world.getNode(node).getSigner().signRecord(content);
  }

  public SignedAttestation signAttestation(int node, Attestation.Kind kind, UpdateId update) {
    Attestation attestation = new Attestation(kind, update);
    return new SignedAttestation(attestation, node, signRecord(node, attestation));
  }

  public Update signUpdate(int node, Header header, UpdateBody body) {
    return new Update(
        header,
        signAttestation(node, Attestation.Kind.PROPOSE, header.computeId()).signature(),
        body);
  }

  public Suspicion.Signed signSuspicion(int node, int ledger, int epoch, int targetView) {
    return new Suspicion.Signed(
        node, targetView, signRecord(node, new Suspicion(ledger, epoch, targetView)));
  }

  /** Signs a request of the wallet that has the key of node on ledger. */
  public SignedRequest signRequest(int node, int ledger, Action action) {
    Request request =
        new Request(
            getWallet(node, ledger),
            new UUID(world.getRandom().nextLong(), world.getRandom().nextLong()),
            world.getChain().getHeight() + Limits.MAX_EXPIRY_BLOCKS / 2,
            action);
    return new SignedRequest(request, signRecord(node, request));
  }

  public Address getWallet(int node, int ledger) {
    return new Address(ledger, world.getNode(node).getSigner().getPublicKey());
  }

  /** Makes record the statement of node, so that it passes the signature check. */
  public Object renewSignature(int node, Object record) {
    return switch (record) {
      case Update update ->
          signUpdate(
              node,
              Records.withField(update.header(), "bodyHash", update.body().computeHash()),
              update.body());
      case SignedRequest signed ->
          signRequest(node, signed.request().wallet().ledger(), signed.request().action());
      case QuorumProof proof -> renewSignatures(proof);
      case PeerMessage.DirectPrevote prevote ->
          Records.withField(
              prevote,
              "signature",
              signAttestation(node, Attestation.Kind.PREVOTE, prevote.update()).signature());
      case PeerMessage.Suspect suspect ->
          new PeerMessage.Suspect(
              suspect.ledger(),
              suspect.epoch(),
              signSuspicion(
                  node, suspect.ledger(), suspect.epoch(), suspect.suspicion().targetView()));
      case PeerMessage.Invalid invalid ->
          Records.withField(
              invalid,
              "verdictSignature",
              signRecord(
                  node,
                  new FraudVerdict(
                      invalid.update().header().computeId(), invalid.isProposerOnly())));
      default -> isStatement(record) ? signStatement(node, record) : record;
    };
  }

  /** As {@link #renewSignature}, but signs no update, so that no conviction follows. */
  public Object renewWithoutEvidence(int node, Object record) {
    return record instanceof Update
            || record instanceof SignedAttestation
            || record instanceof PeerMessage.DirectPrevote
            || record instanceof QuorumProof
        ? record
        : renewSignature(node, record);
  }

  private Object signStatement(int node, Object statement) {
    int contentIndex = findContentIndex(statement);
    Record content =
        (Record)
            withSigner(Objects.requireNonNull(Records.readFields(statement)[contentIndex]), node);
    Object unsigned = Records.withField(withSigner(statement, node), contentIndex, content);
    return Records.withField(unsigned, findSignatureIndex(statement), signRecord(node, content));
  }

  private QuorumProof renewSignatures(QuorumProof proof) {
    Attestation.Kind kind =
        proof instanceof QuorumProof.Lock ? Attestation.Kind.VOTE : Attestation.Kind.COSIGN;
    UpdateId id = proof.header().computeId();
    return Records.withField(
        proof,
        "signatures",
        proof.signatures().stream()
            .map(
                signed ->
                    nodes.contains(signed.signer())
                        ? new NodeSignature(
                            signed.signer(), signAttestation(signed.signer(), kind, id).signature())
                        : signed)
            .toList());
  }

  private static Object withSigner(Object record, int node) {
    for (String name : SIGNER_FIELDS) {
      int index = Records.findIndex(record, name);
      if (index >= 0 && Records.readFields(record)[index] instanceof Integer) {
        return Records.withField(record, index, node);
      }
    }
    return record;
  }

  private static int findContentIndex(Object record) {
    return findIndex(record, type -> type.isAnnotationPresent(Domain.class));
  }

  private static int findSignatureIndex(Object record) {
    return findIndex(record, Signature.class::equals);
  }

  private static int findIndex(Object record, Predicate<Class<?>> matchesType) {
    List<Shape.Field> fields = Records.getShape(record).getFields();
    for (int index = 0; index < fields.size(); index++) {
      if (!fields.get(index).nullable()
          && matchesType.test(fields.get(index).accessor().getReturnType())) {
        return index;
      }
    }
    return -1;
  }
}
