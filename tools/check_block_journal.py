#!/usr/bin/env python3
"""Exhaustively checks that two chain processes on one journal sign no conflicting blocks.

A block is a string whose parent is the string without its last character. At any time a process may
restart from an older store, and the journal may be trimmed. An append may be delayed without limit,
lose its response, and be repeated; a process whose append is refused reads the tip to learn whether an
earlier attempt succeeded. The model has no nodes, and so no seeding of an absent journal.
Exits 0 if the rules hold and every weakened variant forks.
"""
import sys
from dataclasses import dataclass, replace
from typing import Iterator, NamedTuple

MAX_HEIGHT = 3
MAX_DELAYED_APPENDS = 2


@dataclass(frozen=True)
class Rules:
    signs_after_append: bool = True
    # Otherwise an append only requires that no block is stored at its height.
    compares_tip: bool = True
    # Otherwise a refused process only compares the height of the tip with its block's.
    compares_hash_after_refusal: bool = True
    journal_survives: bool = True


class Process(NamedTuple):
    store_tip: str = ""
    proposal: str = ""


class State(NamedTuple):
    journal_tip: str = ""
    trimmed_height: int = 0
    processes: tuple[Process, ...] = (Process(), Process())
    delayed_appends: frozenset[str] = frozenset()
    # The newest signed block, or None once two signed blocks conflict.
    signed_tip: str | None = ""


def sign_block(state: State, block: str) -> State:
    shorter, longer = sorted((state.signed_tip or "", block), key=len)
    return state._replace(signed_tip=longer if longer.startswith(shorter) else None)


def set_process(state: State, index: int, process: Process) -> State:
    """The processes are interchangeable, so their order is normalized."""
    return state._replace(processes=tuple(sorted((process, state.processes[1 - index]))))


def adopt_block(state: State, index: int, block: str) -> State:
    return sign_block(set_process(state, index, Process(block)), block)


def apply_append(rules: Rules, state: State, block: str) -> tuple[State, bool]:
    if block[:-1] == state.journal_tip:
        return state._replace(journal_tip=block), True
    return state, not rules.compares_tip and len(block) <= state.trimmed_height


def iterate_process_steps(rules: Rules, state: State, index: int) -> Iterator[State]:
    store_tip, proposal = state.processes[index]
    for height in range(len(store_tip) + 1):
        yield set_process(state, index, Process(store_tip[:height]))
    if proposal:
        if len(state.delayed_appends) < MAX_DELAYED_APPENDS:
            yield state._replace(delayed_appends=state.delayed_appends | {proposal})
        appended, is_accepted = apply_append(rules, state, proposal)
        is_own_tip = (
            state.journal_tip == proposal
            if rules.compares_hash_after_refusal
            else len(state.journal_tip) == len(proposal)
        )
        if is_accepted or is_own_tip:
            yield adopt_block(appended, index, proposal)
        return
    height = len(store_tip)
    if state.trimmed_height <= height < len(state.journal_tip) and state.journal_tip.startswith(store_tip):
        yield adopt_block(state, index, state.journal_tip[: height + 1])
    if height < MAX_HEIGHT:
        for content in "ab":
            proposed = set_process(state, index, Process(store_tip, store_tip + content))
            yield proposed if rules.signs_after_append else sign_block(proposed, store_tip + content)


def iterate_steps(rules: Rules, state: State) -> Iterator[State]:
    for index in range(len(state.processes)):
        yield from iterate_process_steps(rules, state, index)
    for block in state.delayed_appends:
        yield apply_append(rules, state._replace(delayed_appends=state.delayed_appends - {block}), block)[0]
    if state.trimmed_height < len(state.journal_tip):
        yield state._replace(trimmed_height=state.trimmed_height + 1)
    if not rules.journal_survives and len(state.journal_tip) > state.trimmed_height:
        yield state._replace(journal_tip=state.journal_tip[:-1])


def search_fork(rules: Rules) -> tuple[bool, int]:
    """Returns whether a fork is reachable, and the number of visited states."""
    visited = {State()}
    pending = [State()]
    while pending:
        for successor in iterate_steps(rules, pending.pop()):
            if successor.signed_tip is None:
                return True, len(visited)
            if successor not in visited:
                visited.add(successor)
                pending.append(successor)
    return False, len(visited)


def main() -> None:
    variants = {"rules": Rules()} | {
        f"not {name}": replace(Rules(), **{name: False}) for name in vars(Rules())
    }
    failure_count = 0
    for name, rules in variants.items():
        has_fork, state_count = search_fork(rules)
        failure_count += has_fork == (rules == Rules())
        print(f"{name}: has_fork={has_fork} state_count={state_count}")
    sys.exit(1 if failure_count else 0)


if __name__ == "__main__":
    main()
