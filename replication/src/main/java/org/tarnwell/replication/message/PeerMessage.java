package org.tarnwell.replication.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.protocol.chain.Endorsement;
import org.tarnwell.protocol.chain.FraudVerdict;
import org.tarnwell.protocol.chain.SignedAccusation;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Tag;
import org.tarnwell.protocol.update.ChannelCursor;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.SignedRequest;

/** A message between two nodes. The transport authenticates the sender and nothing else. */
public sealed interface PeerMessage {
  /** Returns the ledger that the message concerns. */
  int ledger();

  /**
   * The periodic heartbeat between the participants of an epoch. It also drives repair, and is the
   * start-up handshake that detects a rolled-back disk.
   *
   * @param echo the newest incarnation that the sender has heard from the recipient
   * @param ready whether the sender is able to propose or vote
   * @param hasHistory whether the sender holds every update since the genesis
   * @param yourAttestation the recipient's newest signature of this epoch that the sender holds
   * @param yourReport the recipient's report of this epoch, if the sender holds it
   */
  @Tag(1)
  record Status(
      int ledger,
      int epoch,
      long incarnation,
      long echo,
      long chainHeight,
      UpdateId head,
      long certifiedHeight,
      boolean ready,
      boolean hasLostState,
      boolean canLead,
      boolean hasHistory,
      Capacity capacity,
      int view,
      HeartbeatTiming timing,
      @Nullable SignedAttestation yourAttestation,
      @Nullable SignedReport yourReport)
      implements PeerMessage {}

  /** A new update, with the sender's newest certificate if it has not yet passed that on. */
  @Tag(2)
  record Propose(int ledger, Update update, QuorumProof.@Nullable Certificate certificate)
      implements PeerMessage {}

  /**
   * The recipient's tag for each signature of the deliveries in the sender's next {@link Propose},
   * concatenated. It is a message of its own so that the update is encoded once for all members.
   */
  @Tag(53)
  record ProposalTags(int ledger, Bytes tags) implements PeerMessage {}

  /**
   * Tells the preceding seats that the sender, a member, has received update. Its later echoes
   * descend from it, unless a proof rules it out.
   */
  @Tag(80)
  record Echo(int ledger, UpdateId update) implements PeerMessage {}

  /** Asks the members to take the locked path for the updates up to throughHeight. */
  @Tag(40)
  record RequestLock(int ledger, int epoch, long throughHeight) implements PeerMessage {}

  /** The sender, a member, has synced a lock at height, and will report one at least as high. */
  @Tag(81)
  record Locked(int ledger, int epoch, long height) implements PeerMessage {}

  /**
   * Asks a member to acknowledge lock, and to sign its acknowledgements until that is committed.
   */
  @Tag(86)
  record RequestLocked(int ledger, QuorumProof.Lock lock) implements PeerMessage {}

  /** A member's {@link Locked} for the leader, which relays it to the other members. */
  @Tag(87)
  record SignedLocked(
      int ledger, int signer, LockAcknowledgement acknowledgement, Signature signature)
      implements PeerMessage {}

  /** Asks a witness of the lock's epoch to store it. */
  @Tag(82)
  record WriteLock(int ledger, LockId lock) implements PeerMessage {}

  /** The sender, a witness, has synced a lock at height, and has answered no read. */
  @Tag(83)
  record LockWritten(int ledger, int epoch, long height) implements PeerMessage {}

  /**
   * Asks a witness to acknowledge no more locks of epoch, and for its highest.
   *
   * @param reports a majority's, unless the chain shows the epoch frozen
   */
  @Tag(84)
  record ReadLock(int ledger, int epoch, List<SignedReport> reports) implements PeerMessage {}

  /** The sender, a witness of epoch, has lost its state and will answer no request about it. */
  @Tag(88)
  record WitnessLost(int ledger, int epoch) implements PeerMessage {}

  /** Answers {@link ReadLock}. */
  @Tag(85)
  record LockRead(int ledger, int epoch, @Nullable LockId lock) implements PeerMessage {}

  /** The sender's own prevote, vote or co-signature; or a proposal, to expose a fork. */
  @Tag(3)
  record Attest(int ledger, SignedAttestation attestation, List<ChannelTags> tags)
      implements PeerMessage {
    public Attest(int ledger, SignedAttestation attestation) {
      this(ledger, attestation, List.of());
    }
  }

  @Tag(4)
  record Certified(int ledger, QuorumProof proof) implements PeerMessage {}

  @Tag(5)
  record FetchUpdates(int ledger, long fromHeight) implements PeerMessage {}

  /**
   * Consecutive updates, committed or not.
   *
   * @param laterHeaders the headers that link updates to a later certificate or to the sender's
   *     head, if none of them is certified
   * @param certificate the last one among updates, or else the next one, or else the sender's
   *     newest
   */
  @Tag(6)
  record Updates(
      int ledger,
      List<Update> updates,
      List<Header> laterHeaders,
      QuorumProof.@Nullable Certificate certificate)
      implements PeerMessage {
    public Updates(
        int ledger, List<Update> updates, QuorumProof.@Nullable Certificate certificate) {
      this(ledger, updates, List.of(), certificate);
    }
  }

  /** Asks for a chunk of the snapshot at height; height 0 means the newest snapshot. */
  @Tag(7)
  record FetchSnapshot(int ledger, long height, int chunkIndex) implements PeerMessage {}

  @Tag(8)
  record SnapshotChunk(int ledger, SnapshotManifest manifest, int chunkIndex, Bytes data)
      implements PeerMessage {}

  /** A former participant's or a waiting member's request for the recipient's {@link Status}. */
  @Tag(99)
  record FetchStatus(int ledger) implements PeerMessage {}

  /** Asks for {@link History}. */
  @Tag(9)
  record FetchHistory(int ledger, long throughHeight, int firstBlock, int maxUpdates)
      implements PeerMessage {
    public FetchHistory(int ledger, long throughHeight) {
      this(ledger, throughHeight, 0, 64);
    }
  }

  /**
   * Saved updates in descending order of height, and the stored certificates among them. The first
   * starts at the result block firstBlock, and the last may lack its last blocks. Without updates,
   * the sender lacks that row.
   */
  @Tag(10)
  record History(
      int ledger,
      long throughHeight,
      int firstBlock,
      List<StoredUpdate> updates,
      List<QuorumProof.Certificate> certificates)
      implements PeerMessage {}

  /**
   * A former participant asks a member for {@link HistoryHeld}.
   *
   * @param update the one that the statement must name
   * @param minHeight the least verified height that the sender accepts
   */
  @Tag(110)
  record ConfirmHistory(int ledger, long nonce, UpdateId update, long minHeight)
      implements PeerMessage {}

  @Tag(111)
  record HistoryHeld(int ledger, HistoryStatement statement, Signature signature)
      implements PeerMessage {}

  /**
   * Channel messages for ledger, the destination.
   *
   * @param tags the {@link ChannelTags#tags} of each signature of the certificate, or none
   */
  @Tag(11)
  record Deliver(int ledger, Entry.Delivery delivery, List<Bytes> tags) implements PeerMessage {
    public Deliver(int ledger, Entry.Delivery delivery) {
      this(ledger, delivery, List.of());
    }
  }

  /**
   * The prevote of the sender, a member of a source, for the leader of ledger, a destination.
   *
   * @param tags as in {@link ChannelTags}
   * @param run the update's messages for ledger, from one of the members
   */
  @Tag(140)
  record DirectPrevote(
      int ledger, UpdateId update, Signature signature, Bytes tags, @Nullable ChannelRun run)
      implements PeerMessage {}

  /** The sender, which leads ledger, is too busy for a {@link DirectPrevote}. */
  @Tag(141)
  record DeclinePrevotes(int ledger) implements PeerMessage {}

  /** Asks for the MAC key of the sender's tags for the recipient. */
  @Tag(50)
  record FetchKey(int ledger) implements PeerMessage {}

  @Tag(51)
  record KeyGrant(int ledger, Hash key) implements PeerMessage {}

  /** An unverified hint that source has committed messages up to sequence for ledger. */
  @Tag(12)
  record ChannelNotice(int ledger, int source, long sequence) implements PeerMessage {}

  /**
   * Asks a member of ledger whether the inbound head of peerLedger is in its outbound hash chain.
   *
   * @param resumedAt the chain height at which the newest freeze of either ledger ended
   */
  @Tag(73)
  record CompareChannel(
      int ledger, int peerLedger, long resumedAt, long inboundSequence, Hash inboundHead)
      implements PeerMessage {}

  /**
   * Answers {@link CompareChannel} by isMatch, and gives the inbound head of peerLedger.
   *
   * @param requestedSequence the inboundSequence of the request
   */
  @Tag(74)
  record ChannelComparison(
      int ledger,
      int peerLedger,
      long resumedAt,
      long requestedSequence,
      long inboundSequence,
      Hash inboundHead,
      boolean isMatch)
      implements PeerMessage {}

  /** Asks a member of ledger for its cursor of the channel that peerLedger holds since heldAt. */
  @Tag(120)
  record FetchCursor(int ledger, int peerLedger, long heldAt) implements PeerMessage {}

  /** Answers {@link FetchCursor}. */
  @Tag(121)
  record SignedCursor(int ledger, ChannelCursor cursor, Signature signature)
      implements PeerMessage {}

  /** Asks a present or former replica of ledger for the proof of peerLedger's last delivery. */
  @Tag(124)
  record FetchVoidHead(int ledger, int peerLedger, long inboundSequence) implements PeerMessage {}

  /** Answers {@link FetchVoidHead}. laterMessages lead from the inbound head to the proven one. */
  @Tag(125)
  record VoidHeadProof(int ledger, int peerLedger, ResultProof proof, List<Hash> laterMessages)
      implements PeerMessage {}

  /** Asks a replica of ledger for a page of its past messages from and to peerLedger. */
  @Tag(122)
  record FetchMessages(int ledger, int peerLedger, ChannelScan scan) implements PeerMessage {}

  /**
   * Answers {@link FetchMessages}. The lists ascend, and their directions are those of peerLedger.
   * A message of a later page replaces one with the same sequence number.
   */
  @Tag(123)
  record MessagePage(
      int ledger,
      int peerLedger,
      ChannelScan scan,
      ChannelScan nextScan,
      List<ChannelMessage> inbound,
      List<ChannelMessage> outbound)
      implements PeerMessage {}

  /** Asks a replica of ledger, the source, for its messages to destination past afterSequence. */
  @Tag(13)
  record ChannelPull(int ledger, int destination, long afterSequence) implements PeerMessage {}

  /** Limits the debits of ledger, a source, to destination, which the sender leads. */
  @Tag(70)
  record ChannelRate(int ledger, int destination, int debitsPerSecond) implements PeerMessage {
    /** Ends the limit. */
    public static final int UNLIMITED = Integer.MAX_VALUE;

    /** A limit needs no proof, so a lower one counts as this. */
    public static final int MIN_DEBITS_PER_SECOND = 1;

    /** A limit ends after this time unless it is repeated. */
    public static final long LIFETIME_MICROS = 5_000_000;
  }

  /** An escalated request or read nonce, from a member to the leader. */
  @Tag(14)
  record Forward(int ledger, List<SignedRequest> requests, List<ReadNonce> nonces)
      implements PeerMessage {}

  @Tag(15)
  record Accuse(int ledger, List<SignedAccusation> accusations) implements PeerMessage {}

  /** Two conflicting attestations of one signer. */
  @Tag(16)
  record Conflict(int ledger, Transaction.Equivocation evidence) implements PeerMessage {}

  /** An update that the sender found invalid, with its signature on the {@link FraudVerdict}. */
  @Tag(17)
  record Invalid(int ledger, Update update, boolean isProposerOnly, Signature verdictSignature)
      implements PeerMessage {}

  @Tag(18)
  record Reports(int ledger, List<SignedReport> reports) implements PeerMessage {}

  /** The sender's signature on the base that it has selected and checked in a freeze. */
  @Tag(90)
  record Endorse(int ledger, Endorsement endorsement, Signature signature) implements PeerMessage {}

  /** The highest lock that a frozen member has from a witness. */
  @Tag(91)
  record RelayLock(int ledger, LockId lock) implements PeerMessage {}

  /** Asks for head and its ancestors from fromHeight, also if the recipient has dropped them. */
  @Tag(92)
  record FetchBranch(int ledger, UpdateId head, long fromHeight) implements PeerMessage {}

  /**
   * The requested headers above the sender's highest missing one, in ascending order; and the first
   * updates, if no header is missing.
   */
  @Tag(93)
  record Branch(int ledger, List<Header> headers, List<Update> updates) implements PeerMessage {}

  /** Asks a possible holder for {@link Offered}, once it has read the block at chainHeight. */
  @Tag(160)
  record FetchOffer(int ledger, long chainHeight) implements PeerMessage {}

  /**
   * What the sender holds at chainHeight.
   *
   * @param lock the highest one that it has from a witness
   */
  @Tag(161)
  record Offered(int ledger, long chainHeight, HeldUpdate held, @Nullable LockId lock)
      implements PeerMessage {}

  /** Asks a replica of ledger how far it has processed the messages of peerLedger. */
  @Tag(162)
  record FetchInboundHead(int ledger, int peerLedger) implements PeerMessage {}

  /**
   * Answers {@link FetchInboundHead}. ledger is the source of the messages.
   *
   * @param isProvisional whether the sender is still selecting the base of peerLedger
   */
  @Tag(163)
  record InboundHead(int ledger, int peerLedger, long sequence, Hash head, boolean isProvisional)
      implements PeerMessage {}

  /** Asks a replica of ledger to prove the header at height, which a delivery relies on. */
  @Tag(94)
  record FetchHeaderProof(int ledger, int destination, long height) implements PeerMessage {}

  /** Answers {@link FetchHeaderProof}. ledger is the destination. */
  @Tag(95)
  record SourceProof(int ledger, HeaderProof proof) implements PeerMessage {}

  /** Shows that the sender leads view, while it has nothing to propose. Members send it back. */
  @Tag(60)
  record Beacon(int ledger, int epoch, int view) implements PeerMessage {}

  @Tag(61)
  record Suspect(int ledger, int epoch, Suspicion.Signed suspicion) implements PeerMessage {}

  /** Asks the members for view: the leader names its successor, or the operator itself. */
  @Tag(62)
  record RequestView(int ledger, int epoch, int view) implements PeerMessage {}

  /**
   * Moves the recipient to a view. suffix is the sender's, for the leader, once it is able to vote.
   */
  @Tag(63)
  record ViewChange(int ledger, ViewCertificate justification, @Nullable LogSuffix suffix)
      implements PeerMessage {}

  /** Starts a view from its leader's log. */
  @Tag(64)
  record NewView(int ledger, ViewCertificate justification, LogSuffix suffix)
      implements PeerMessage {}

  /** Names a ledger's leader to all operators. certificate shows that a pending epoch has begun. */
  @Tag(65)
  record Announce(
      int ledger, ViewCertificate justification, QuorumProof.@Nullable Certificate certificate)
      implements PeerMessage {}

  /** A participant's unverified hint that its ledger commits no updates after certificate. */
  @Tag(66)
  record StallNotice(int ledger, QuorumProof.@Nullable Certificate certificate)
      implements PeerMessage {}

  /** Asks for the recipient's newest certificate, as {@link Certified}. */
  @Tag(67)
  record FetchCertificate(int ledger) implements PeerMessage {}

  /** Asks a member of ledger to submit the sender's redemption, which has not reached the chain. */
  @Tag(71)
  record RelayRedemption(int ledger, Transaction.Redeem redemption) implements PeerMessage {}

  /** Tells a newcomer for how long the sender had not heard the operator when epoch ended. */
  @Tag(72)
  record SilenceCount(int ledger, int epoch, long unheardBlocks) implements PeerMessage {}

  @Tag(23)
  record FetchBlocks(int ledger, long fromHeight) implements PeerMessage {}

  @Tag(24)
  record Blocks(int ledger, List<SignedBlock> blocks) implements PeerMessage {}
}
