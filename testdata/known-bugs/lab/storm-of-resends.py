#!/usr/bin/env python3
"""A cell on two cores must serve near its capacity while every 429 is resent after a second."""
from lab import SCRATCH, build, lab, verdict

nodes = SCRATCH / "two-cores"
nodes.write_text(f'#!/bin/sh\nexec taskset -c 0,1 {build("unidose")} "$@"\n')
nodes.chmod(0o755)
status, output = lab(range(2, 12), "bench", "slow-storm", "--rate", "5000", "--binary", nodes, "--brief")
verdict(status == 0 and "MISSED" not in output, output.splitlines()[-1])
