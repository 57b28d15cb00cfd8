"""What explain-latency and explain-run share: the files of benchmarks/record-machine, quantiles and tables."""

import json
import lzma
import math

RECORD_SUFFIX = ".machine.xz"


def read_records(directory):
    """Returns each machine's record by its name: an operator index, "chain" or "shard-INDEX"."""
    paths = sorted(directory.rglob("*" + RECORD_SUFFIX))
    return {path.name.removesuffix(RECORD_SUFFIX): json.loads(lzma.decompress(path.read_bytes())) for path in paths}


def compute_quantiles(values, fractions=(0.5, 0.9, 1)):
    ordered = sorted(values)
    return [ordered[max(0, math.ceil(fraction * len(ordered)) - 1)] if ordered else math.nan for fraction in fractions]


def format_cell(value):
    if value is None or value == math.inf:
        return "never"
    if isinstance(value, float):
        return "" if math.isnan(value) else f"{value:,.{0 if abs(value) >= 100 else 1}f}"
    return str(value)


def print_table(title, header, rows):
    """Prints a table in Markdown."""
    print(f"{title}\n")
    for row in [header, ["---"] * len(header), *rows]:
        print("|", " | ".join(map(format_cell, row)), "|")
    print()
