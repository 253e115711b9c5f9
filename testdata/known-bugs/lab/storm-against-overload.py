#!/usr/bin/env python3
"""On two cores, a storm of resends must be served at 90% of what an overload with none is, and leave no order unserved.

It asks what storm-of-resends.py does, but measures the capacity that the other takes for granted.
Both rows might collapse together, so the storm must also get 90% of the 2,900 orders a second that two cores can serve."""
import re

from lab import SCRATCH, build, lab, verdict

SERVED = "served % of capacity"
FLOOR = 100 * 2900 / 5000
nodes = SCRATCH / "two-cores"
nodes.write_text(f'#!/bin/sh\nexec taskset -c 0,1 {build("unidose")} "$@"\n')
nodes.chmod(0o755)


def figures(row):
    """Plays a row. One whose audit is not clean prints no figures."""
    _, output = lab(range(2, 8), "bench", row, "--rate", "5000", "--binary", nodes, "--brief")
    line = re.search(rf"^{row} seed \d+; .*", output, re.M)
    if not line:
        verdict(False, output.splitlines()[-1])
    print(line[0])
    return {name: float(value) for name, value in re.findall(r"; ([^;(]+) ([\d.]+)", line[0])}


overload, storm = figures("overload"), figures("slow-storm")
verdict(storm[SERVED] >= 0.9 * max(overload[SERVED], FLOOR) and overload[SERVED] > 0 and storm["never served"] == 0,
        f"the storm was served at {storm[SERVED]}% of the rate, the overload at {overload[SERVED]}%, and {storm['never served']:.0f} orders never")
