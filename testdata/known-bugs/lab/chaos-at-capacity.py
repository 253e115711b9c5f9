#!/usr/bin/env python3
"""Every order must end, though the cell is at its capacity and meets a fault every second. The control is the rate 2000.

With --overload, the same command demands only what such a cell can give."""
import sys

from lab import lab, verdict

status, output = lab(range(8), "chaos", "--rate", (sys.argv[1:] or ["5000"])[0], "--count", "200", "--seed", "9167249")
verdict(status == 0, " ".join(output.splitlines()[-3:]))
