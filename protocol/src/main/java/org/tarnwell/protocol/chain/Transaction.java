package org.tarnwell.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.encoding.Tag;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.SignedAttestation;

/** A chain transaction. Each authenticates itself, so anyone may submit it. */
public sealed interface Transaction {
  /** Occurs only in blocks of format 1. */
  @Tag(1)
  record Order(AccountOrder order, Signature signature) implements Transaction {}

  /** Settles a ledger with the clearing pool. */
  @Tag(2)
  record Anchor(QuorumProof.Certificate certificate) implements Transaction {}

  /** Pays out a saved WITHDRAWAL entry, once. */
  @Tag(3)
  record Withdrawal(ResultProof proof) implements Transaction {}

  /** Convicts the signer of two conflicting attestations. */
  @Tag(4)
  record Equivocation(SignedAttestation first, SignedAttestation second) implements Transaction {}

  /**
   * Convicts the signers of attestations on an update that a majority found invalid.
   *
   * @param verdicts the signatures of a majority of members
   * @param attestations must include the update's proposal
   */
  @Tag(5)
  record InvalidUpdate(
      FraudVerdict verdict, List<NodeSignature> verdicts, List<SignedAttestation> attestations)
      implements Transaction {}

  /**
   * Freezes an epoch with a majority of reports, or adds reports to an open window.
   *
   * @param reports may be empty if the epoch is frozen and endorsedBase is not null
   * @param endorsedBase the base at which the window may close
   */
  @Tag(6)
  record Freeze(List<SignedReport> reports, @Since(4) @Nullable EndorsedBase endorsedBase)
      implements Transaction {
    public Freeze(List<SignedReport> reports) {
      this(reports, null);
    }

    /** Throws NoSuchElementException if the transaction is empty, and so invalid. */
    public int getLedger() {
      return endorsedBase == null
          ? reports.getFirst().report().ledger()
          : endorsedBase.endorsement().ledger();
    }

    /** Throws NoSuchElementException if the transaction is empty, and so invalid. */
    public int getEpoch() {
      return endorsedBase == null
          ? reports.getFirst().report().epoch()
          : endorsedBase.endorsement().epoch();
    }

    public boolean isEmpty() {
      return reports.isEmpty() && endorsedBase == null;
    }
  }

  /** Adds a certificate to an open report window, or ends an epoch at its handover. */
  @Tag(7)
  record AddCertificate(QuorumProof.Certificate certificate) implements Transaction {}

  /** Occurs only in blocks of format 1. */
  @Tag(8)
  record Claim(List<SignedReport> reports, EndorsedConfiguration configuration)
      implements Transaction {}

  /** Occurs only in blocks of format 1. */
  @Tag(9)
  record Rotation(EndorsedConfiguration configuration) implements Transaction {}

  /** Occurs only in blocks of format 1. */
  @Tag(10)
  record AcceptSeat(SignedAcceptance acceptance) implements Transaction {}

  @Tag(11)
  record Redeem(Presence presence, Signature signature) implements Transaction {}

  /** Vacates a ledger or starts a removal, on a majority's accusations against one participant. */
  @Tag(12)
  record Accuse(List<SignedAccusation> accusations) implements Transaction {}

  @Tag(13)
  record RequestEpoch(EpochRequest request, Signature signature) implements Transaction {}

  /** Takes a vacated ledger, or passes. */
  @Tag(14)
  record Succeed(Succession succession, Signature signature) implements Transaction {}

  /** Records the lottery commitments of members of one epoch. */
  @Tag(15)
  record AcceptSeats(List<SignedAcceptance> acceptances) implements Transaction {}

  /** Reveals secrets for the lottery of a vacancy. */
  @Tag(16)
  record Reveal(int ledger, int epoch, List<RevealedSecret> secrets) implements Transaction {}

  /** Cancels every pending removal of one operator. */
  @Tag(17)
  record ProvePresence(MemberPresence presence, Signature signature) implements Transaction {}

  /**
   * Pays out a WITHDRAWAL entry of any age, once, on a majority of the current epoch's members.
   * Each submits its own signature on {@link PayoutApproval}, and the mempool merges them.
   */
  @Tag(18)
  record ApprovePayout(int ledger, int epoch, Result entry, List<NodeSignature> approvals)
      implements Transaction {}

  @Tag(19)
  record TopUp(LiquidityTopUp topUp, Signature signature) implements Transaction {}

  @Tag(20)
  record SubmitOrder(OrderRequest order, Signature signature) implements Transaction {}

  /** Declares operators lost. The signature is of the chain's key. */
  @Tag(21)
  record DeclareLost(LossDeclaration declaration, Signature signature) implements Transaction {}

  /**
   * Resumes a ledger below its lost base. The signature is of the chain's key.
   *
   * @param proof null if selections name the new base, or the chain records it as the start or end
   *     of an epoch
   * @param selections those of a majority of the current members, in ascending order of member
   */
  @Tag(22)
  record DeclareBase(
      BaseDeclaration declaration,
      @Nullable HeaderProof proof,
      Signature signature,
      @Since(5) List<SignedSelection> selections)
      implements Transaction {
    public DeclareBase(
        BaseDeclaration declaration, @Nullable HeaderProof proof, Signature signature) {
      this(declaration, proof, signature, List.of());
    }
  }

  /**
   * Lets a ledger repeat void messages without their proof. The signature is of the chain's key.
   */
  @Tag(23)
  record ApproveRepair(RepairApproval approval, Signature signature) implements Transaction {}

  /** Changes capacity classes or loads. The signature is of the chain's key. */
  @Tag(24)
  record SetCapacity(CapacityChange change, Signature signature) implements Transaction {}

  /**
   * Raises a ledger's recorded load to what a majority of the current epoch's members reports. Each
   * submits its own report, and the mempool merges them.
   */
  @Tag(25)
  record ReportLoad(List<SignedLoadReport> reports) implements Transaction {}

  /** Fixes the base of a {@link Recovery}, on the selections of a majority of the next quorum. */
  @Tag(30)
  record SelectBase(List<SignedSelection> selections) implements Transaction {}
}
