#!/usr/bin/env python3
"""Removes each signing rule in a copy of the checkout. Exits 0 only if a test fails every time."""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PACKAGE = "replication/src/main/java/org/tarnwell/replication"


@dataclass(frozen=True)
class Mutant:
    name: str
    original: str
    replacement: str
    source_file: str = "consensus/SigningRules.java"
    module: str = "replication"
    test: str = "SigningRulesTest,EchoRulesTest,LockRulesTest"


MUTANTS = (
    Mutant("attest without a seat", "else if (isMember && canAttest()", "else if (canAttest()"),
    Mutant("attest another epoch's update", "if (id != null && id.epoch() == record.epoch()) {", "if (id != null) {"),
    Mutant("attest an update twice", "attestedHeights.put(kind, update.height());", ""),
    Mutant("attest after a lost disk", "&& !state.hasLostState() && !isFrozen()", "&& !isFrozen()"),
    Mutant("attest in an epoch frozen on the chain", "|| record.state() == EpochRecord.State.FROZEN", ""),
    Mutant("attest in a closed epoch", "stage = new Stage.Closed();", ""),
    Mutant("attest before enough peers answered", ">= thresholds.voteThreshold() ||", ">= thresholds.majority() ||"),
    Mutant("forget a freeze", "state = state.withFreeze(freeze);", ""),
    Mutant("store no state", "state.equals(storedState) ? null : state,", "null,"),
    Mutant("vote with signatures unchecked", "Math.min(voteHeight, log.getCheckedHeight())", "voteHeight"),
    Mutant("co-sign on another fork's lock", "if (holdsProof && proof", "if (proof"),
    Mutant("co-sign past the lock", "cosignHeight = Math.min(getProofHeight(),", "cosignHeight = Math.min(lastHeight,"),
    Mutant("replace a proof with a lower one", "|| height > getProofHeight()", "|| true"),
    Mutant("sign too far past the proof", "proofHeight + Limits.MAX_UNCERTIFIED_UPDATES,", "proofHeight + 33,"),
    Mutant("sign too far past the certificate", "+ MAX_UPDATES_PAST_CERTIFICATE))", "+ 65))"),
    Mutant("open the window on another fork's proof", "own != null && !holdsProof ?", "false ?"),
    Mutant("abandon a fork without a covering proof", "|| getProofHeight() < conflictHeight", ""),
    Mutant("abandon a fork without recording it", "recordTruncation(); return true;", "return true;"),
    Mutant("attest at a dropped height", "Math.max(getAttestedHeight(kind), state.maxSignedHeight())", "getAttestedHeight(kind)"),
    Mutant("propose at a dropped height", "Math.max(state.maxSignedHeight(), proposalFloorHeight)", "proposalFloorHeight"),
    Mutant("propose below the floor", "proposalFloorHeight = height;", "", module="lab", test="UndetectedRollbackTest"),
    Mutant("propose without the lead", "&& getLeader() == self && canAttest()", "&& canAttest()"),
    Mutant("propose before the view starts", "return stage instanceof Stage.InView", "return true"),
    Mutant("propose twice at one height", ", getAttestedHeight(Attestation.Kind.PROPOSE))", ", 0)"),
    Mutant("enter an earlier view", "|| view.view() <= getView().view()", ""),
    Mutant("enter a view while frozen", "!(stage instanceof Stage.Open) || isFrozen() ||", ""),
    Mutant("resume a view after a restart", ": new Stage.ChangingView(null);", ": new Stage.InView(null);"),
    Mutant("append a former leader's proposal", "proposer == getLeader()", "true"),
    Mutant("append a former leader's update outside the inherited suffix", "update.hash().equals(suffix.findHash(update.height()))", "true"),
    Mutant("append during a view change", "case Stage.ChangingView _ -> isInherited(update);", "case Stage.ChangingView _ -> true;"),
    Mutant("append without a seat or the lead", "if (!isMember && getLeader() != self) {", "if (false) {"),
    Mutant("explain a signature by a fetched update", "update.height() <= explainedHeight &&", ""),
    Mutant("explain a signature on another fork", "&& (own == null || own.equals(update))", ""),
    Mutant("report with signatures unchecked", "&& !needsChecks &&", "&&"),
    Mutant("report before evidence can raise the verdict", "if (frozen.isReportDue() &&", "if ("),
    Mutant("report without a seat", "return isMember && !isReportOnChain", "return !isReportOnChain"),
    Mutant("report again what the chain holds", "&& !isReportOnChain", ""),
    Mutant("report before a majority answered", "&& handshake.answerCount() >= thresholds.majority()", ""),
    Mutant("report the log of a lost disk", "boolean isEmpty = state.hasLostState();", "boolean isEmpty = false;"),
    Mutant("report past the last prevote", "|| header.height() > getPrevotedHeight()", ""),
    Mutant("report a lost disk as intact", "state.hasLostState(), Lottery", "false, Lottery"),
    Mutant("report twice", "restoreReport(signed); return signed;", "return signed;"),
    Mutant("report again after a restart", "if (stored.report() != null) {", "if (false) {"),
    Mutant("report fewer updates than signed", "hashes.size() < Limits.MAX_UNCERTIFIED_UPDATES)", "hashes.size() < 31)"),
    Mutant("report a fork as the proof's extension", "|| (parent != null && !header.parent().equals(parent.hash()))", ""),
    Mutant("report the next epoch's updates", "|| header.epoch() != record.epoch()", ""),
    Mutant("lower a verdict", "compareTo(observed.verdict()) >= 0", "compareTo(observed.verdict()) == 0"),
    Mutant("prevote without echoes", "Math.min(prevoteHeight, echoes.computeEchoedHeight())", "prevoteHeight"),
    Mutant("prevote without its own echo", "long height = computeCoveredHeight(ownEchoes);", "long height = Long.MAX_VALUE;", "consensus/EchoTracker.java"),
    Mutant("wait for one seat fewer", "members.size() / 2)", "members.size() / 2 - 1)", "consensus/EchoTracker.java"),
    Mutant("count an echo of another fork", "if (echo.equals(log.findId(echo.height()))) {", "if (true) {", "consensus/EchoTracker.java"),
    Mutant("echo a fork of the last echo", "|| !header.parent().equals(last.hash())", "", "consensus/EchoTracker.java"),
    Mutant("echo past the limit", "|| header.height() > maxHeight", "", "consensus/EchoTracker.java"),
    Mutant("echo at once after a restart", "return proofHeight >= resumeHeight;", "return true;", "consensus/EchoTracker.java"),
    Mutant("let any proof reset the last echo", "if (proof.equals(ownEchoes.get(proof.height()))) {", "if (false) {", "consensus/EchoTracker.java"),
    Mutant("echo on an unsynced proof or limit", "echoes.echoLog();", "onSynced(state); echoes.echoLog();"),
    Mutant("echo any participant's proposal", "&& peer == getLeader() && echoes", "&& echoes"),
    Mutant("echo while stopped", "return isMember && canAttest() && peer", "return isMember && peer"),
    Mutant("keep the prevoted height after a truncation", "setPrevotedHeight(Math.min(getPrevotedHeight(), height));", ""),
    Mutant("count a vote as a prevote", "if (kind == Attestation.Kind.PREVOTE) { setPrevotedHeight(", "if (true) { setPrevotedHeight("),
    Mutant("count the whole log as prevoted after a restart", "stored.echoes() != null ? stored", "false ? stored"),
    Mutant("co-sign without acknowledgements", "acknowledgements.computeAcknowledgedHeight()", "Long.MAX_VALUE"),
    Mutant("co-sign without the witnesses", "memberHeights.values(), thresholds.memberCount()", "memberHeights.values(), thresholds.voteThreshold()", "consensus/LockAcknowledgements.java"),
    Mutant("co-sign after a majority's acknowledgements", "memberHeights.values(), thresholds.voteThreshold()", "memberHeights.values(), thresholds.majority()", "consensus/LockAcknowledgements.java"),
    Mutant("co-sign with one witness fewer", "witnessSet.writeThreshold()", "witnessSet.writeThreshold() - 1", "consensus/LockAcknowledgements.java"),
    Mutant("count any peer as a member", "memberHeights.computeIfPresent(peer, (_, previous) -> Math.max(previous, height));", "memberHeights.put(peer, height);", "consensus/LockAcknowledgements.java"),
    Mutant("count any peer as a witness", "witnessHeights.computeIfPresent(peer, (_, previous) -> Math.max(previous, height));", "witnessHeights.put(peer, height);", "consensus/LockAcknowledgements.java"),
    Mutant("acknowledge while stopped", "long lockedHeight = 0;", "long lockedHeight = canAttest() ? 0 : takeLockHeight();"),
    Mutant("acknowledge without a sync", "|| lockedHeight > 0;", ";"),
    Mutant("witness an invalid lock", "if (!lock.isValid(epoch, context.settings().verifier())) {", "if (false) {", "witness/Witness.java", "lab", "WitnessTest"),
    Mutant("replace a witnessed lock with a lower one", "|| lock.update().height() > highest.update().height()", "|| true", "witness/Witness.java", "lab", "WitnessTest"),
    Mutant("acknowledge a write before its sync", ".syncStore(", ".scheduleTask(0, ", "witness/Witness.java", "lab", "WitnessTest"),
    Mutant("acknowledge a write after a fence", "if (state.isFenced()) { sendHighestLock(peer, state); return; }", "", "witness/Witness.java", "lab", "WitnessTest"),
    Mutant("answer a read before the fence's sync", "context.sendAfterSync(", "context.sendMessage(", "witness/Witness.java", "lab", "WitnessTest"),
    Mutant("fence for a minority", "&& !hasMajority(epoch, read.reports())", "&& false", "witness/Witness.java", "lab", "WitnessTest"),
    Mutant("witness after a lost disk", "Math.max(context.lostStateHeight(), getRollbackHeight())", "getRollbackHeight()", "witness/Witness.java", "lab", "WitnessTest"),
    Mutant("witness after a detected rollback", "Math.max(context.lostStateHeight(), getRollbackHeight())", "context.lostStateHeight()", "witness/Witness.java", "lab", "WitnessTest"),
    Mutant("witness an ended epoch", "epoch == null || !isOpen(epoch) ||", "epoch == null ||", "witness/Witness.java", "lab", "WitnessTest"),
    Mutant("serve any peer as a witness", "|| !(LedgerEpochs.isParticipant(epoch, peer) || isSelectingMember(peer, epoch))", "", "witness/Witness.java", "lab", "WitnessTest"),
    Mutant("serve any rate as a witness", "requestCount <= MAX_REQUESTS_PER_SECOND", "true", "witness/Witness.java", "lab", "WitnessTest"),
    Mutant("accept a forged acknowledgement", "&& context.verifySignature(signer, acknowledgement, message.signature())", "", "replica/AcknowledgementRelay.java", "lab", "WitnessScenariosTest"),
    Mutant("write no overdue lock", "isRelaying = true;", "if (true) { return; }", "replica/WitnessPolicy.java", "lab", "WitnessScenariosTest"),
    Mutant("select on a majority without the witnesses", "hasReadQuorum ?", "true ?", "takeover/BaseSelector.java", test="BaseSelectorTest"),
    Mutant("exclude a candidate that a minority omits", "child).size() < thresholds.majority()", "child).size() < thresholds.majority() - 1", "takeover/BaseSelector.java", test="BaseSelectorTest"),
    Mutant("follow one of two candidates", "candidates.size() != 1", "candidates.isEmpty()", "takeover/BaseSelector.java", test="BaseSelectorTest"),
    Mutant("trust an update that a minority reports", "supporters.size() >= thresholds.majority()", "supporters.size() >= thresholds.majority() - 1", "takeover/BaseSelector.java", test="BaseSelectorTest"),
    Mutant("trust the locks of an earlier format", "witnessesAssignedAt > Math.max(registeredAt, proofChainHeight)", "false", "takeover/BaseSelector.java", test="BaseSelectorTest"),
    Mutant("count a recovered report as intact", "held != null && !held.report().recovered();", "held != null;", "takeover/ReportPool.java", test="ReportPoolTest"),
    Mutant("relay no second report", "reports.listAllReports()", "reports.listReports()", "takeover/TakeoverCoordinator.java", "lab", "SelectionFetchTest"),
    Mutant("ignore the witnesses' lock", "proof = witnessedLock.update();", "", "takeover/BaseEndorser.java", "lab", "SilentMinorityTest"),
    Mutant("endorse an unchecked selection", "!selected.hashes().isEmpty() && !hasCheckedChain(selected)", "false", "takeover/BaseEndorser.java", "lab", "SelectionFetchTest"),
    Mutant("endorse a fork after a proof", "return log.containsUpdate(selected.proven()) &&", "return", "takeover/BaseEndorser.java", "lab", "SelectionFetchTest"),
    Mutant("name members beside writable witnesses", "&& lacksAnswers()", "", "witness/WitnessWriter.java", "lab", "UnwitnessedEpochTest"),
    Mutant("name members beside fenced witnesses", "reader.listAwaitedWitnesses()", "set.witnesses()", "witness/WitnessWriter.java", "lab", "UnwitnessedEpochTest"),
    Mutant("prevote an id that a member cannot check", "member.lockUncheckableUpdates();", "", "replica/EpochSession.java", "lab", "BackfillingMembersTest"),
    Mutant("endorse only once", "if (base.equals(ownBase) ||", "if (ownBase != null ||", "takeover/BaseEndorser.java", "lab", "SelectionFetchTest"),
    Mutant("keep no dropped update", "droppedUpdates.addUpdate(log.getUpdate(dropped));", "", "log/LedgerHead.java", "lab", "SelectionFetchTest"),
    Mutant("ban a selected update's proposer", "validator.isSelected(candidate.getId()) ?", "false ?", "sync/UpdateIngest.java", "lab", "SelectionFetchTest"),
    Mutant("execute an invalid selection again", "return rejection != null && !rejection.isExcusable();", "return false;", "sync/UpdateIngest.java", "lab", "SelectionFetchTest"),
    Mutant("accept a delivery without its source's proof", "return unprovenHeaders.isEmpty();", "return true;", "sync/DeliveryProofs.java", "lab", "DeliveryTagScenariosTest"),
    Mutant("await a majority after a declaration", "? record.members().size()", "? peers.countAnswers()", "replica/Heartbeats.java", "lab", "SilentMinorityTest"),
    Mutant("sign a debit on a diverged channel", "&& !divergedChannels.isRefused(update)", "", "replica/AppendPolicy.java", "lab", "DivergedChannelTest"),
    Mutant("send signatures before their sync", "member.sendEcho(ready.echo());", "member.sendEcho(ready.echo()); sendSignatures(ready);", "replica/EpochSession.java", "lab", "SyncBeforeSendTest"),
    Mutant("send a report before its sync", "if (ready.needsSync()) {", "if (ready.report() != null) { sendSignatures(ready); } else if (ready.needsSync()) {", "replica/EpochSession.java", "lab", "SyncBeforeSendTest"),
)


def run_test(checkout: Path, mutant: Mutant) -> bool:
    """Returns whether the mutant's test passes. Exits if it does not run."""
    command = ["bin/mvn", "-B", "test", "-pl", mutant.module, "-am", f"-Dtest={mutant.test}"]
    command.append("-Dsurefire.failIfNoSpecifiedTests=false")
    result = subprocess.run(command, cwd=checkout, capture_output=True, text=True, check=False)
    if "Tests run:" not in result.stdout:
        sys.exit(f"{mutant.test} did not run for mutant {mutant.name!r}:\n{result.stdout[-2000:]}")
    return result.returncode == 0


def mutate_source(mutant: Mutant) -> str:
    """Returns the mutated text of the mutant's file. Exits unless its pattern matches once."""
    source = (ROOT / PACKAGE / mutant.source_file).read_text()
    pattern = r"\s+".join(map(re.escape, mutant.original.split()))
    mutated, match_count = re.subn(pattern, mutant.replacement, source)
    if match_count != 1:
        sys.exit(f"{mutant.source_file} has {match_count} matches of {mutant.original!r}; expected 1")
    return mutated


def is_caught(checkout: Path, mutant: Mutant) -> bool:
    source_file = checkout / PACKAGE / mutant.source_file
    source = source_file.read_text()
    source_file.write_text(mutate_source(mutant))
    has_passed = run_test(checkout, mutant)
    source_file.write_text(source)
    return not has_passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--patterns-only", action="store_true", help="only check that each pattern matches once")
    arguments = parser.parse_args()
    for mutant in MUTANTS:
        mutate_source(mutant)
    if arguments.patterns_only:
        return 0
    missed_count = 0
    with tempfile.TemporaryDirectory() as directory:
        checkout = Path(directory) / "checkout"
        shutil.copytree(ROOT, checkout, ignore=shutil.ignore_patterns(".git", "build", "node_modules", "target"))
        for mutant in {mutant.test: mutant for mutant in MUTANTS}.values():
            if not run_test(checkout, mutant):
                sys.exit(f"{mutant.test} fails without a mutant")
        for mutant in MUTANTS:
            caught = is_caught(checkout, mutant)
            missed_count += not caught
            print(f"{mutant.name}: {'caught' if caught else 'NOT DETECTED'}", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
