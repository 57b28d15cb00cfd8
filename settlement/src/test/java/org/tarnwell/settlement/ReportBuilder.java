package org.tarnwell.settlement;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;

/** Builds a report; by default it is blameless, intact, revealed and at the epoch's start. */
final class ReportBuilder {
  private final EpochRecord epoch;
  private final int member;
  private final Signer signer;
  private @Nullable QuorumProof proof;
  private List<Hash> hashes = List.of();
  private @Nullable Header handover;
  private Verdict verdict = Verdict.BLAMELESS;
  private List<Integer> notVoting = List.of();
  private boolean recovered;
  private @Nullable Hash secret;

  ReportBuilder(EpochRecord epoch, int member, Signer signer) {
    this.epoch = epoch;
    this.member = member;
    this.signer = signer;
    this.secret = Lottery.deriveSecret(signer, epoch.ledger(), epoch.epoch());
  }

  int getMember() {
    return member;
  }

  ReportBuilder withProof(@Nullable QuorumProof value) {
    proof = value;
    return this;
  }

  ReportBuilder withVotes(List<Header> headers) {
    hashes = headers.stream().map(Hashing::hashRecord).toList();
    handover =
        headers.isEmpty() || headers.getLast().handoverEpoch() == 0 ? null : headers.getLast();
    return this;
  }

  ReportBuilder withVerdict(Verdict value) {
    verdict = value;
    return this;
  }

  ReportBuilder withNotVoting(List<Integer> members) {
    notVoting = members;
    return this;
  }

  ReportBuilder withRecovered(boolean value) {
    recovered = value;
    return this;
  }

  ReportBuilder withSecret(@Nullable Hash value) {
    secret = value;
    return this;
  }

  SignedReport signReport() {
    Report report =
        new Report(
            epoch.ledger(),
            epoch.epoch(),
            member,
            proof,
            hashes,
            handover,
            verdict,
            null,
            notVoting,
            recovered,
            secret);
    return new SignedReport(report, signer.signRecord(report));
  }
}
