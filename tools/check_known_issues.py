#!/usr/bin/env python3
"""Checks that docs/known-issues.md and the tests that are expected to fail name the same bugs."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TEST_PATTERNS = ["*/src/test/**/*.java", "*/test/*.ts", "tools/*/test/*.ts"]
MARKER = re.compile(r'expect(?:Failure|Violation)\(\s*"([^"]+)"')
JOURNAL_LINK = re.compile(r"\(\.\./journal/bugs/([^)]+)\.md\)")
# The markers' own tests use this name.
EXAMPLE_NAME = "example"


def list_marked_bugs() -> set[str]:
    paths = [path for pattern in TEST_PATTERNS for path in ROOT.glob(pattern)]
    names = {name for path in paths for name in MARKER.findall(path.read_text(encoding="utf-8"))}
    return names - {EXAMPLE_NAME}


def list_documented_bugs() -> set[str]:
    page = (ROOT / "docs/known-issues.md").read_text(encoding="utf-8")
    sections = page.split("\n## ")
    open_sections = [section for section in sections if not section.startswith("Limits\n")]
    return set(JOURNAL_LINK.findall("\n".join(open_sections)))


def main() -> None:
    marked, documented = list_marked_bugs(), list_documented_bugs()
    problems = [f"bug={name} is not open in docs/known-issues.md" for name in marked - documented]
    problems += [f"bug={name} has no test that is expected to fail" for name in documented - marked]
    problems += [
        f"journal/bugs/{name}.md is missing"
        for name in marked | documented
        if not (ROOT / "journal" / "bugs" / f"{name}.md").exists()
    ]
    if problems:
        sys.exit("\n".join(sorted(problems)))
    print(f"Each of the {len(marked)} known issues has a test and a journal file.")


if __name__ == "__main__":
    main()
