#!/usr/bin/env python3
"""Checks that docs/known-issues.md, the README and the expected failures name the same bugs.

With --write, first rewrites the README's last section from docs/known-issues.md.
"""

import argparse
import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TEST_PATTERNS = ["*/src/test/**/*.java", "*/test/*.ts", "tools/*/test/*.ts"]
MARKER = re.compile(r'expect(?:Failure|Violation)\(\s*"([^"]+)"')
JOURNAL_LINK = re.compile(r"\(\.\./journal/bugs/([^)]+)\.md\)")
SENTENCE_END = re.compile(r"[.;] ")
# The markers' own tests use this name.
EXAMPLE_NAME = "example"
README = ROOT / "README.md"
README_HEADER = """
## Known issues

Open bugs, worst first. [This page](docs/known-issues.md) has what each takes, and its test.

"""


def list_marked_bugs() -> set[str]:
    paths = [path for pattern in TEST_PATTERNS for path in ROOT.glob(pattern)]
    names = {name for path in paths for name in MARKER.findall(path.read_text(encoding="utf-8"))}
    return names - {EXAMPLE_NAME}


def list_documented_bugs() -> dict[str, str]:
    """Returns each open bug's symptom by its name, in the page's order."""
    page = (ROOT / "docs/known-issues.md").read_text(encoding="utf-8")
    rows = page.partition("\n## Limits\n")[0].splitlines()
    return {name: row.split(" | ")[0][2:] for row in rows for name in JOURNAL_LINK.findall(row)}


def format_readme() -> str:
    lines = [
        f"- [{SENTENCE_END.split(symptom)[0]}](journal/bugs/{name}.md)\n"
        for name, symptom in list_documented_bugs().items()
    ]
    body = README.read_text(encoding="utf-8").partition("\n## Known issues\n")[0]
    return body + README_HEADER + "".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--write", action="store_true")
    if parser.parse_args().write:
        README.write_text(format_readme(), encoding="utf-8")
    marked, documented = list_marked_bugs(), set(list_documented_bugs())
    problems = [f"bug={name} is not open in docs/known-issues.md" for name in marked - documented]
    problems += [f"bug={name} has no test that is expected to fail" for name in documented - marked]
    problems += [
        f"journal/bugs/{name}.md is missing"
        for name in marked | documented
        if not (ROOT / "journal" / "bugs" / f"{name}.md").exists()
    ]
    if README.read_text(encoding="utf-8") != format_readme():
        problems.append("README.md is stale; run tools/check_known_issues.py --write")
    if problems:
        sys.exit("\n".join(sorted(problems)))
    print(f"Each of the {len(marked)} known issues has a test and a journal file.")


if __name__ == "__main__":
    main()
