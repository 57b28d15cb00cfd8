#!/usr/bin/env python3
"""Exhaustively checks that a freeze among honest nodes keeps an update of which any copy survives.

Update "a" is saved, "b" is its fork, and "" is their parent. Any members have lost their state, and hold any
backup. Any participant is silent, and any member that answers may fail to report. The model covers the rule
by which a member that lost its state reports, and the rule by which the chain waits for reports; the base is
that of check_report_windows.py. A rotation adds an outsider: a newcomer or former participant, which holds
only certified updates. "a" may be the handover, whose certificate it holds if it holds a later update.
Exits 0 if the rules hold and every weakened variant fails.
"""
import sys
from dataclasses import dataclass, replace
from itertools import combinations_with_replacement, product
from typing import Iterator, NamedTuple, Optional

from check_report_windows import ChainView, Thresholds, count_consistent, create_thresholds, select_base

SAVED = "a"
MEMBER_COUNTS = (3, 5)
SILENT, ANSWERS, REPORTS = "silent", "answers", "reports"
# Pairs of a head and a proof, which is a lock at a member and a certificate at the operator.
LOGS = (("", ""), ("b", ""), (SAVED, ""), (SAVED, SAVED))


class Participant(NamedTuple):
    head: str
    proof: str
    is_intact_member: bool
    presence: str


# A silent outsider without the update only prevents reports, so it adds no loss.
OUTSIDERS = (
    Participant("", "", False, ANSWERS),
    Participant(SAVED, SAVED, False, ANSWERS),
    Participant(SAVED, SAVED, False, SILENT),
)


class Execution(NamedTuple):
    operator: Participant
    outsider: Participant
    members: tuple[Participant, ...]


@dataclass(frozen=True)
class Rules:
    awaits_operator: bool = True
    awaits_outsider: bool = True
    awaits_restored_members: bool = True
    needs_intact_majority: bool = True
    awaits_contested_fork: bool = True
    keeps_unrefuted_fork: bool = True
    chain_awaits_reports: bool = True


def can_have_saved(thresholds: Thresholds, members: tuple[Participant, ...]) -> bool:
    """A member that lost its state may have signed anything that an honest member can."""
    intact = [member for member in members if member.is_intact_member]
    abstainer_count = sum(member.head != SAVED for member in intact)
    cosigner_count = len(members) - sum(member.proof != SAVED for member in intact)
    return abstainer_count == 0 or (
        abstainer_count <= len(members) - thresholds.vote_threshold and cosigner_count >= thresholds.majority
    )


def iterate_executions(thresholds: Thresholds) -> Iterator[Execution]:
    """Yields the executions in which the update was saved and some node still holds it."""
    states = [
        Participant(*log, is_intact, presence)
        for log, is_intact, presence in product(LOGS, (False, True), (SILENT, ANSWERS, REPORTS))
    ]
    operators = [state for state in states if not state.is_intact_member and state.presence != REPORTS]
    for members in combinations_with_replacement(states, thresholds.member_count):
        report_count = sum(member.presence == REPORTS for member in members)
        if report_count >= thresholds.majority and can_have_saved(thresholds, members):
            for operator, outsider in product(operators, OUTSIDERS):
                if any(node.head == SAVED for node in (operator, outsider, *members)):
                    yield Execution(operator, outsider, members)


def is_forked(left: str, right: str) -> bool:
    return not left.startswith(right) and not right.startswith(left)


def list_reports(thresholds: Thresholds, rules: Rules, execution: Execution, index: int) -> list[tuple[str, str]]:
    """Returns each (head, proof) that the member at index may report."""
    own = execution.members[index]
    if own.is_intact_member:
        return [(own.head, own.proof)]
    others = execution.members[:index] + execution.members[index + 1 :]
    intact = [peer for peer in others if peer.is_intact_member and peer.presence != SILENT]
    max_abstainers = thresholds.member_count - thresholds.vote_threshold

    def drop_fork(member: Participant) -> Participant:
        is_diverged = len(intact) > (max_abstainers if rules.keeps_unrefuted_fork else 0) and all(
            is_forked(peer.head, member.head) for peer in intact
        )
        return member._replace(head=member.proof) if is_diverged else member

    awaited = [
        drop_fork(peer) for peer in others if rules.awaits_restored_members or peer.presence == SILENT or peer in intact
    ]
    operator = execution.operator
    if rules.awaits_operator or operator.presence != SILENT:
        awaited.append(operator)
    outsider = execution.outsider
    sources = {peer.head for peer in (own, operator, outsider, *others) if peer.presence != SILENT}
    reports = []
    for head in sorted(head for head in sources if head.startswith(drop_fork(own).head)):
        caught_up_count = sum(len(peer.head) <= len(head) for peer in intact)
        if caught_up_count >= (thresholds.majority if rules.needs_intact_majority else max_abstainers + 1):
            reports.append((head, own.proof))
        elif rules.awaits_outsider and (outsider.presence == SILENT or not head.startswith(outsider.head)):
            continue
        elif all(peer.presence != SILENT and len(peer.head) <= len(head) for peer in awaited):
            is_contested = any(is_forked(peer.head, head) for peer in awaited) and (
                sum(head.startswith(peer.head) for peer in intact) <= max_abstainers
            )
            if not (is_contested and rules.awaits_contested_fork):
                outsider_proof = outsider.proof if rules.awaits_outsider else ""
                reports.append((head, own.proof or outsider_proof or (operator.proof if operator in awaited else "")))
    return reports


def can_close_window(thresholds: Thresholds, rules: Rules, proof: str, intact_heads: tuple[str, ...], count: int) -> bool:
    return (
        not rules.chain_awaits_reports
        or count == thresholds.member_count
        or len(intact_heads) >= thresholds.majority
        or count_consistent(thresholds, ChainView(proof, intact_heads)) >= thresholds.agreement_threshold
    )


def find_loss(thresholds: Thresholds, rules: Rules) -> Optional[Execution]:
    for execution in iterate_executions(thresholds):
        reporters = [index for index, member in enumerate(execution.members) if member.presence == REPORTS]
        intact_heads = tuple(
            execution.members[index].head for index in reporters if execution.members[index].is_intact_member
        )
        for reports in product(*(list_reports(thresholds, rules, execution, index) for index in reporters)):
            view = ChainView(max(proof for _, proof in reports), tuple(sorted(head for head, _ in reports)))
            if select_base(thresholds.majority, view) != SAVED and can_close_window(
                thresholds, rules, view.proof, intact_heads, len(reports)
            ):
                return execution
    return None


def main() -> int:
    failure_count = 0
    for member_count in MEMBER_COUNTS:
        loss = find_loss(create_thresholds(member_count), Rules())
        failure_count += loss is not None
        print(f"member_count={member_count}: " + (f"LOST in {loss}" if loss else "safe"), flush=True)
    for name in vars(Rules()):
        loss = find_loss(create_thresholds(5), replace(Rules(), **{name: False}))
        failure_count += loss is None
        print(f"without {name}: " + (f"lost in {loss}" if loss else "NOT DETECTED"), flush=True)
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
