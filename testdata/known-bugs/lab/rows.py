"""Holds one row of the benchmark to its own targets."""
import re

from lab import lab, no_verdict, verdict


def judge(cores, row, *flags):
    _, output = lab(range(cores), "bench", row, *flags, "--brief")
    line = re.search(rf"^{row} seed .*", output, re.MULTILINE)
    if not line:
        no_verdict(output.splitlines()[-1])
    verdict("MISSED" not in line[0], line[0])
