#!/usr/bin/env python3
"""Writes journal/README.md, the journal's index. With --check, fails if that file is stale."""

import argparse
import sys
from collections.abc import Iterable
from pathlib import Path

from check_known_issues import ROOT, list_documented_bugs

JOURNAL = ROOT / "journal"
INDEX = JOURNAL / "README.md"
HEADER = """# Journal

One file per design decision: the problem, the options with their numbers, the failures and the choice.
`bugs/` has one file per bug. An entry describes the code of its time; [the manual](../README.md) describes today's.
`tools/index_journal.py` generates this page.
"""


def format_section(heading: str, paths: Iterable[Path]) -> str:
    lines = [f"\n## {heading}\n\n"]
    for path in sorted(paths):
        title = path.read_text(encoding="utf-8").splitlines()[0].removeprefix("# ")
        lines.append(f"- [{path.stem}]({path.relative_to(JOURNAL)}): {title}\n")
    return "".join(lines)


def format_index() -> str:
    bugs = set(JOURNAL.glob("bugs/*.md"))
    open_bugs = {JOURNAL / "bugs" / f"{name}.md" for name in list_documented_bugs()}
    return (
        HEADER
        + format_section("Design decisions", set(JOURNAL.glob("*.md")) - {INDEX})
        + format_section("Open bugs", open_bugs)
        + format_section("Fixed bugs, and reports that became limits", bugs - open_bugs)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true")
    if not parser.parse_args().check:
        INDEX.write_text(format_index(), encoding="utf-8")
    elif INDEX.read_text(encoding="utf-8") != format_index():
        sys.exit("journal/README.md is stale; run tools/index_journal.py")


if __name__ == "__main__":
    main()
