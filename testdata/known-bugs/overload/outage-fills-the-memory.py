#!/usr/bin/env python3
"""Orders with ids as long as a UUID come at 6,000 a second. The cabinet's shim is stopped for 24 s, and the replicas pass 1 GiB each.

The run ends once three have. --control has no outage."""
import json
import os
import resource
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import REPLICAS, SCRATCH, Cell, no_verdict, verdict
from runbook import CONTROL

LIMIT_MIB = 1024


def resident_mib(name: str) -> int:
    pages = int(Path(f"/proc/{cell.running[name].pid}/statm").read_text().split()[1])
    return pages * resource.getpagesize() >> 20


os.environ.setdefault("GOMAXPROCS", "2")
cell = Cell().up()
(SCRATCH / "trace").write_text("".join(
    json.dumps({"at_ms": number // 6, "hospital": f"h{number % 140 + 1:03}", "order_id": f"o{number:035}", "patient": f"p{number:035}",
                "cabinet": f"c{number % 53}", "drug": f"d{number * 7 % 1999:04}", "quantity": 1}) + "\n" for number in range(160000)))
cell.load("--trace", SCRATCH / "trace")
time.sleep(4)
if not CONTROL:
    cell.running["shim-cabinet"].terminate()
    cell.running.pop("shim-cabinet").wait()
began, peaks = time.time(), dict.fromkeys(REPLICAS, 0)
while time.time() < began + 36 and sorted(peaks.values())[2] <= LIMIT_MIB:
    if time.time() > began + 24:
        cell.start()
    peaks = {name: max(peak, resident_mib(name)) for name, peak in peaks.items()}
    time.sleep(0.2)
ended = [name for name in REPLICAS if cell.running[name].poll() is not None]
holds = max(peaks.values()) <= LIMIT_MIB and not ended
if holds and cell.log("formulary").stat().st_size < 5 << 20:
    no_verdict("the orders were not placed")
verdict(holds, f"after {time.time() - began:.0f} s the replicas had reached {sorted(peaks.values())} MiB, and {len(ended)} had ended")
