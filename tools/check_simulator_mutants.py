#!/usr/bin/env python3
"""Plants each weakened rule of check_commit_rule.py in the Java code and runs the simulator on it.

Each mutant is compiled into a temporary directory that precedes the real classes on the class path,
so the checkout does not change. Exits 0 only if random seeds catch every mutant with a safety
invariant, and the same seed passes on the real code.
"""
import argparse
import json
import re
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Optional

ROOT = Path(__file__).resolve().parent.parent
CLASS_PATH = f"{ROOT}/build/lab/*:{ROOT}/build/lib/*"
SAFETY_INVARIANTS = {"Durability", "NoConflictingCertificates"}
THRESHOLDS = "protocol/src/main/java/org/tarnwell/protocol/update/Thresholds.java"
BASE_SELECTION = "settlement/src/main/java/org/tarnwell/settlement/BaseSelection.java"
FREEZER = "replication/src/main/java/org/tarnwell/replication/replica/Freezer.java"


@dataclass(frozen=True)
class Mutant:
    name: str
    source_file: str
    original: str
    replacement: str


MUTANTS = (
    Mutant(
        "co-sign after a bare majority of votes",
        THRESHOLDS,
        "maxFaulty + 1, voteThreshold,",
        "maxFaulty + 1, maxFaulty + 1,",
    ),
    Mutant(
        "co-sign without a durable lock",
        FREEZER,
        "List<Hash> hashes = new ArrayList<>();",
        """if (state.proof() instanceof QuorumProof.Lock) {
          QuorumProof saved = replica.head.findCertificate();
          state = state.withProof(saved == null || saved.header().epoch() != session.epoch ? null : saved);
          session.setState(state);
        }
        List<Hash> hashes = new ArrayList<>();""",
    ),
    Mutant(
        "base ignores voted heads",
        BASE_SELECTION,
        "return extendByMajority(epoch, highestProof, chains);",
        "return highestProof;",
    ),
    Mutant(
        "close on any majority of reports",
        BASE_SELECTION,
        "return agreeing.size() == reports.size() ? UNANIMOUS_WINDOW_BLOCKS : DISAGREEMENT_WINDOW_BLOCKS;",
        "return 0;",
    ),
    Mutant(
        "close on a bare majority of agreeing reports",
        THRESHOLDS,
        "memberCount + maxFaulty + 1 - voteThreshold",
        "maxFaulty + 1",
    ),
)


def find_jdk() -> Path:
    script = 'source "$0"/bin/lib/jdk.sh && find_jdk javac && echo "$JAVA_HOME"'
    return Path(subprocess.check_output(["bash", "-c", script, ROOT], text=True).strip())


def compile_mutant(jdk: Path, mutant: Mutant, output_directory: Path) -> None:
    pattern = r"\s+".join(map(re.escape, mutant.original.split()))
    source, match_count = re.subn(pattern, mutant.replacement, (ROOT / mutant.source_file).read_text())
    if match_count != 1:
        sys.exit(f"{mutant.source_file} has {match_count} matches of {mutant.original!r}; expected 1")
    source_file = output_directory / Path(mutant.source_file).name
    source_file.write_text(source)
    command = [jdk / "bin/javac", "-parameters", "-cp", CLASS_PATH, "-d", output_directory, source_file]
    subprocess.run(command, check=True)


def run_seeds(jdk: Path, class_path: str, options: list[str]) -> list[dict]:
    """Returns the failures."""
    command = [jdk / "bin/java", "--enable-native-access=ALL-UNNAMED", "-XX:+UseParallelGC"]
    command += ["-cp", class_path, "org.tarnwell.lab.Main", "simulate", "--json", *options]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if not result.stdout:
        sys.exit(f"the simulator exited with status {result.returncode}: {result.stderr}")
    return json.loads(result.stdout)["failures"]


def find_catching_seed(jdk: Path, mutant: Mutant, options: list[str]) -> Optional[dict]:
    with tempfile.TemporaryDirectory() as output_directory:
        compile_mutant(jdk, mutant, Path(output_directory))
        failures = run_seeds(jdk, f"{output_directory}:{CLASS_PATH}", [*options, "--max-failures", "3"])
    for failure in sorted(failures, key=lambda failure: int(failure["seed"])):
        if failure["invariant"] in SAFETY_INVARIANTS:
            if not run_seeds(jdk, CLASS_PATH, ["--seed", str(failure["seed"])]):
                return failure
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", default="3000", help="the most seeds to run per mutant")
    parser.add_argument("--threads", help="default: one per core")
    arguments = parser.parse_args()
    options = ["--count", arguments.count] + (["--threads", arguments.threads] if arguments.threads else [])
    subprocess.run([ROOT / "bin/build"], check=True, stdout=subprocess.DEVNULL)
    jdk = find_jdk()
    missed_count = 0
    for mutant in MUTANTS:
        failure = find_catching_seed(jdk, mutant, options)
        missed_count += failure is None
        verdict = f"caught by {failure['invariant']} at seed {failure['seed']}" if failure else "NOT DETECTED"
        print(f"{mutant.name}: {verdict}", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
