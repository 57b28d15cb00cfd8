#!/usr/bin/env python3
"""Plants known defects in the Java code, one at a time, and runs random seeds on each.

Each mutant is compiled into a temporary directory that precedes the real classes on the class path,
so the checkout does not change. A seed catches a mutant if it fails there and passes on the real
code. If none does, the mutant's test class must fail in a copy of the checkout. Exits 0 only if
every selected mutant is caught.
"""
import argparse
import json
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Optional

ROOT = Path(__file__).resolve().parent.parent
CLASS_PATH = f"{ROOT}/build/lab/*:{ROOT}/build/lib/*"


@dataclass(frozen=True)
class Edit:
    """Replaces the one occurrence of original, in which any run of whitespace matches any other."""

    class_name: str
    original: str
    replacement: str


MUTANTS = {
    # The weakened rules of the models.
    "co-sign after a bare majority of votes": [
        Edit("Thresholds", "maxFaulty + 1, voteThreshold,", "maxFaulty + 1, maxFaulty + 1,"),
    ],
    "report without the lock": [
        Edit(
            "SigningRules",
            "private SignedReport signReport(EpochState.Freeze freeze) {",
            """private SignedReport signReport(EpochState.Freeze freeze) {
            if (state.proof() instanceof QuorumProof.Lock) {
              Certificate held = log.findCertificate();
              state = state.withProof(held != null && held.header().epoch() == record.epoch() ? held : null);
            }""",
        ),
    ],
    "the selection omits prevoted updates": [
        Edit("BaseSelector", "List<ReportedChain> supporters = listSupporters(reports, proof);", "List<ReportedChain> supporters = List.of();"),
    ],
    "select on a majority without the witnesses": [
        Edit("BaseSelector", "hasReadQuorum ?", "true ?"),
    ],
    "sign again at a dropped height": [
        Edit("SigningRules", "Math.max(state.maxSignedHeight(), explainedHeight))", "0)"),
    ],
    "prevote without echoes": [Edit("SigningRules", "Math.min(prevoteHeight, echoes.computeEchoedHeight())", "prevoteHeight")],
    "wait for one echo fewer": [Edit("EchoTracker", "members.size() / 2)", "members.size() / 2 - 1)")],
    "co-sign without the witnesses": [
        Edit("LockAcknowledgements", "values(), thresholds.memberCount()", "values(), thresholds.voteThreshold()"),
    ],
    "co-sign with one witness fewer": [
        Edit("LockAcknowledgements", "witnessSet.writeThreshold()", "Math.max(1, witnessSet.writeThreshold() - 1)"),
    ],
    "a frozen member acknowledges a lock": [
        Edit("SigningRules", "long lockedHeight = 0;", "long lockedHeight = isMember && isFrozen() ? takeLockHeight() : 0;"),
        Edit("SigningRules", "boolean needsSync = false;", "boolean needsSync = lockedHeight > 0;"),
    ],
    "a witness forgets its lock": [
        Edit("Witness", "new State(epoch.ledger(), epoch.epoch(), lock, false)", "state"),
    ],
    # Grants and holds.
    "grant: the limit applies per payment": [
        Edit("GrantRules", "transfer.amount() <= grant.getRemainingAmount()", "transfer.amount() <= terms.limit()"),
    ],
    "grant: a final capture keeps the hold": [Edit("RequestExecutor", "if (grant.isFinal()) {", "if (false) {")],
    "grant: a withdrawal spends held money": [
        Edit("RequestRules", "checkWithdrawal(state.getAvailableAmount(index),", "checkWithdrawal(wallets.getBalance(index),"),
    ],
    "grant: rows spend held money": [
        Edit("RequestRules", "checkMultiTransfer(state.getAvailableAmount(index),", "checkMultiTransfer(wallets.getBalance(index),"),
    ],
    "grant: a late refund raises the next period": [Edit("GrantRow", "if (firstDebits.stream()", "if (false && firstDebits.stream()")],
    "grant: a refund does not return": [Edit("GrantRow", "if (firstDebits.stream()", "if (true || firstDebits.stream()")],
    "grant: the payer ends a hold": [Edit("GrantRules", "grant.terms().isHold() ? Reason.NOT_PERMITTED : null", "null")],
    "grant: a new signing key ends holds": [Edit("GrantExecutor", "if (!row.grant().terms().isHold()) {", "if (true) {")],
    "grant: a new signing key keeps grants": [Edit("GrantExecutor", "if (!row.grant().terms().isHold()) {", "if (false) {")],
    "grant: the payer signs a hold's ids": [Edit("GrantRules", "return use != null && use.grantId()", "return use == null || use.grantId()")],
    "grant: a snapshot omits grants": [Edit("SnapshotWriter", "state.grants.streamAllRows()", "state.grants.streamAllRows().skip(1)")],
    "fee: a refund returns the current fee": [
        Edit("DeliveryExecutor", "context.fees.getFeeAt(credit.chainHeight()); state.accounting.bookRefund(", "context.getFee(); state.accounting.bookRefund("),
    ],
    "fee: an acknowledgement earns the current fee": [
        Edit("DeliveryExecutor", "context.fees.getFeeAt(credit.chainHeight()); state.accounting.bookAck", "context.getFee(); state.accounting.bookAck"),
    ],
    # Signing rules that no test once covered.
    "vote with signatures unchecked": [
        Edit("SigningRules", "Math.min(voteHeight, log.getCheckedHeight())", "voteHeight"),
    ],
    "report with signatures unchecked": [
        Edit("SigningRules", "needsChecks = log.getCheckedHeight() < log.getId().height();", ""),
    ],
    "send signatures before their sync": [
        Edit("EpochSession", "member.sendEcho(ready.echo());", "member.sendEcho(ready.echo()); context.host().scheduleTask(0, () -> sendSignatures(ready));"),
    ],
    # Session keys.
    "sessions: any delegation is valid": [Edit("SignedRequest", "&& (delegation == null ||", "&& (true ||")],
    "sessions: a delegation replaces the session's signature": [
        Edit("SignedRequest", "return verifier.verifySignature(createCheck())", "return (delegation != null || verifier.verifySignature(createCheck()))"),
    ],
    "sessions: an invalid delegation is cached": [
        Edit("Verifier", "if (isValid) { longLivedChecks", "if (true) { longLivedChecks"),
    ],
    "sessions: the upgrade checks a confirmed update again": [Edit("ConfirmedUpdates", "return updates.contains(update);", "return false;")],
    # A node that starts from checkpoints. It answers "none" for the blocks that it has skipped.
    "checkpoint: a member executes without the extracts": [
        Edit("UpdateIngest", "!log.requestExtracts(header.chainHeight()) || !log.requestExtracts(epoch.registeredAt())", "false"),
        Edit("ChainView", "private void requireExtracts(int ledger, long fromHeight, long throughHeight) {", "private void requireExtracts(int ledger, long fromHeight, long throughHeight) { if (true) { return; }"),
    ],
    "checkpoint: a leader proposes without the extracts": [
        Edit("LeaderSession", "&& requestExtracts();", ";"),
        Edit("ChainView", "private void requireExtracts(int ledger, long fromHeight, long throughHeight) {", "private void requireExtracts(int ledger, long fromHeight, long throughHeight) { if (true) { return; }"),
    ],
    "checkpoint: extracts omit the vault events": [
        Edit("CheckpointIndex", "found.vaultEvents()", "List.of()"),
    ],
    "checkpoint: ended epochs are omitted": [
        Edit("CheckpointBuilder", "List.copyOf(epochs.values())", "epochs.values().stream().filter(epoch -> epoch.end() == null).toList()"),
    ],
    # Defects that reviews found in the first release.
    "a majority removes a member that is present": [
        Edit("Removals", "ledgers.forEach(id -> state.ledgers.get(id).removals.remove(operator.id()));", ""),
    ],
    "invalid updates restart the signature checks": [
        Edit("UpdateIngest", "invalidProposers.add(new Proposer(header.epoch(), proposal.signer()));", ""),
        Edit("LogUpdater", "public void undoUpdates() {", "public void undoUpdates() { log.resetChecks();"),
    ],
    "members keep no certificate of an executed delivery": [
        Edit("InboundChannels", "{ sourceCertificates.addCertificate(delivery); } } }", "{} } }"),
    ],
    "each commit resets the stall timer": [
        Edit("ProgressTimer", "if (!uncommitted.isEmpty()) {", "if (false) {"),
    ],
    "each anchor resets the members' timer": [
        Edit("CertificateSubmitter", "private int dueBlockCount;", "private int dueBlockCount; private long lastHeight;"),
        Edit(
            "CertificateSubmitter",
            "dueHeight <= vault.anchoredHeight()) {",
            "lastHeight != (lastHeight = vault.anchoredHeight())) {",
        ),
    ],
    "members sign without limit past a certificate": [
        Edit("SigningRules", "CERTIFICATE = 2 * Limits.MAX_UNCERTIFIED_UPDATES;", "CERTIFICATE = 1 << 30;"),
    ],
    "escalations are timed only while the operator is heard": [
        Edit("ReplicaTimers", "isConnected && live.hasBegun()", "isConnected && live.peers.findRecentStatus(operator) != null && live.hasBegun()"),
    ],
    "a history page does not count results": [
        Edit("HistoryPages", "byteCount += block.length;", ""),
        Edit("HistoryPages", "update.countBytes()", "update.header().getLength() + update.body().getLength()"),
    ],
    "an update of a later epoch blocks a conflicting one": [
        Edit("UpdateIngest", "&& !log.getEpochs().isVoid(held.getId())", ""),
        Edit("UpdateIngest", "(log.isNextIn(getEpoch(held)) && !log.isNextIn(getEpoch(offered)))", "held.getId().epoch() > offered.getId().epoch()"),
        Edit("UpdateIngest", "if (log.getEpochs().isVoid(candidate.getId())) {", "if (false) {"),
    ],
    "the handshake omits a proposal after a handover": [
        Edit(
            "Heartbeats",
            "isParticipant ? peers.findNewestSignature(",
            """isParticipant && (recipient != rules.getRecord().operator() || log.getId().epoch() == session.epoch)
            ? peers.findNewestSignature(""",
        ),
    ],
    "a syncing member denies a wallet": [Edit("QueryHandler", "!leadership.isReady() ? CallGate", "false ? CallGate")],
    "refunds count towards a channel's backlog": [
        Edit("RequestRules", ".getCreditCount() + 1", ".getBacklog() + 1"),
        Edit("RequestRules", ".getCreditCount() + addedCount", ".getBacklog() + addedCount"),
    ],
    "draws ignore the capacity classes": [Edit("SeatPools", "if (requiredClass == 0) {", "if (true) {")],
    "an outgrown quorum keeps its members": [Edit("Relocations", "if (undersized.isEmpty()) {", "if (true) {")],
    "each undersized member redraws the whole quorum": [Edit("Relocations", "if (availableClass > record.seatClass()) {", "if (true) {")],
    "a relocation vacates a member that fits": [Edit("Relocations", "undersized.getFirst()", "ledger.seats.getFirst()")],
    "a delivery may fill an update": [
        Edit("EntryChecks", "static boolean isBounded(Entry.Delivery delivery, boolean countsRows) {", "static boolean isBounded(Entry.Delivery delivery, boolean countsRows) { if (true) { return true; }"),
    ],
}

# The test class that fails for a mutant, by the first regular expression that matches its name.
TEST_CLASSES = {
    "^grant:": "GrantTest",
    "^fee:": "FeeChangeTest",
    "^sessions:": "SessionScenariosTest",
    "^checkpoint:": "CheckpointTest",
    "^co-sign after|^report with|^sign again|^vote with|^members sign without": "SigningRulesTest",
    "^the selection|^select on": "BaseSelectorTest",
    "echo": "EchoRulesTest",
    "^co-sign with|^a frozen member": "LockRulesTest",
    "^a witness": "WitnessTest",
    "^send signatures": "SyncBeforeSendTest",
    "^a majority removes": "SeatTest",
    "^invalid updates|^members keep no": "ReportSuppressionTest",
    "^each commit|^each anchor": "LivenessScenariosTest",
    "^escalations": "CensorshipScenariosTest",
    "^a history page": "ArchiveTest",
    "^an update of a later epoch": "CancelledHandoverTest",
    "^the handshake|^a syncing member": "RestoreScenariosTest",
    "^refunds count|^a delivery": "HostileSourceTest",
    "^draws|^an outgrown|^each undersized|^a relocation": "CapacityTest",
}


def find_test_file(name: str) -> Path:
    """Returns the source of the test class of the mutant name. Exits unless there is exactly one."""
    test_class = next((test for pattern, test in TEST_CLASSES.items() if re.search(pattern, name)), None)
    paths = list(ROOT.glob(f"*/src/test/**/{test_class}.java"))
    if len(paths) != 1:
        sys.exit(f"{len(paths)} files hold test class {test_class} of mutant {name!r}; expected 1")
    return paths[0].relative_to(ROOT)


def run_test(checkout: Path, test_file: Path) -> bool:
    """Returns whether the test class passes. Exits if it does not run."""
    command = ["bin/mvn", "-B", "test", "-pl", test_file.parts[0], "-am", f"-Dtest={test_file.stem}"]
    result = subprocess.run(command, cwd=checkout, capture_output=True, text=True, check=False)
    if "Tests run:" not in result.stdout:
        sys.exit(f"{test_file.stem} did not run:\n{result.stdout[-2000:]}")
    return result.returncode == 0


def is_caught_by_test(edits: list[Edit], test_file: Path) -> bool:
    with tempfile.TemporaryDirectory() as directory:
        checkout = Path(directory) / "checkout"
        shutil.copytree(ROOT, checkout, ignore=shutil.ignore_patterns(".git", "build", "node_modules", "target"))
        if not run_test(checkout, test_file):
            sys.exit(f"{test_file.stem} fails without a mutant")
        for path, source in mutate_sources(edits).items():
            (checkout / path).write_text(source)
        return not run_test(checkout, test_file)


def find_jdk() -> Path:
    script = 'source "$0"/bin/lib/jdk.sh && find_jdk javac && echo "$JAVA_HOME"'
    return Path(subprocess.check_output(["bash", "-c", script, ROOT], text=True).strip())


def mutate_sources(edits: list[Edit]) -> dict[Path, str]:
    """Returns the mutated texts by their paths in the checkout. Exits unless each pattern matches once."""
    sources = {}
    for edit in edits:
        file_name = f"{edit.class_name}.java"
        modules = ("protocol", "ledger", "settlement", "replication")
        paths = [path for module in modules for path in (ROOT / module / "src/main").rglob(file_name)]
        if len(paths) != 1:
            sys.exit(f"{len(paths)} files are named {file_name}; expected 1")
        path = paths[0].relative_to(ROOT)
        sources.setdefault(path, paths[0].read_text())
        pattern = r"\s+".join(map(re.escape, edit.original.split()))
        sources[path], match_count = re.subn(pattern, edit.replacement, sources[path])
        if match_count != 1:
            sys.exit(f"{file_name} has {match_count} matches of {edit.original!r}; expected 1")
    return sources


def compile_mutant(jdk: Path, edits: list[Edit], output_directory: Path) -> None:
    for path, source in mutate_sources(edits).items():
        (output_directory / path.name).write_text(source)
    command = [jdk / "bin/javac", "-parameters", "-cp", CLASS_PATH, "-d", output_directory]
    subprocess.run([*command, *output_directory.glob("*.java")], check=True)


def run_seeds(jdk: Path, class_path: str, options: list[str]) -> dict:
    command = [jdk / "bin/java", "--enable-native-access=ALL-UNNAMED", "-XX:+UseParallelGC"]
    command += ["-cp", class_path, "org.tarnwell.lab.Main", "simulate", "--json", *options]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if not result.stdout:
        sys.exit(f"the simulator exited with status {result.returncode}: {result.stderr}")
    return json.loads(result.stdout)


def find_catching_seed(jdk: Path, class_path: str, seed_count: int, thread_options: list[str]) -> Optional[dict]:
    """Returns the first failure whose seed passes on the real code."""
    first_seed = 1
    while first_seed <= seed_count:
        options = ["--seed", str(first_seed), "--count", str(seed_count - first_seed + 1), "--max-failures", "1"]
        summary = run_seeds(jdk, class_path, options + thread_options)
        for failure in sorted(summary["failures"], key=lambda failure: int(failure["seed"])):
            if not run_seeds(jdk, CLASS_PATH, ["--seed", str(failure["seed"])])["failures"]:
                return failure
        first_seed += int(summary["seed_count"])
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=300, help="the most seeds per mutant; 0 runs only the tests")
    parser.add_argument("--threads", help="default: one per core")
    parser.add_argument("--only", default="", help="a regular expression that selects mutants by name")
    parser.add_argument("--patterns-only", action="store_true", help="only check the patterns and the names of the tests")
    arguments = parser.parse_args()
    for name, edits in MUTANTS.items():
        mutate_sources(edits)
        find_test_file(name)
    if arguments.patterns_only:
        return 0
    thread_options = ["--threads", arguments.threads] if arguments.threads else []
    subprocess.run([ROOT / "bin/build"], check=True, stdout=subprocess.DEVNULL)
    jdk = find_jdk()
    missed_count = 0
    for name, edits in MUTANTS.items():
        if not re.search(arguments.only, name):
            continue
        with tempfile.TemporaryDirectory() as output_directory:
            compile_mutant(jdk, edits, Path(output_directory))
            failure = find_catching_seed(jdk, f"{output_directory}:{CLASS_PATH}", arguments.count, thread_options)
        test_file = find_test_file(name)
        if failure:
            verdict = f"caught by {failure['invariant']} at seed {failure['seed']}"
        elif is_caught_by_test(edits, test_file):
            verdict = f"caught by {test_file.stem}"
        else:
            verdict = "NOT DETECTED"
            missed_count += 1
        print(f"{name}: {verdict}", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
