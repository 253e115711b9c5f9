#!/usr/bin/env python3
"""Each of 140 hospitals orders a controlled dose every 5 s. The register hangs for 45 s, and is then killed and started again.
No hospital may release more than its credit meanwhile, and orders must flow again with nobody's help.

With --no-settle no system has `settle`."""
import json
import signal
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, order, verdict

HOSPITALS, HANG_S, CREDIT = 140, 45, 5  # One before it is found to be away, and then at 0, 6, 18 and 42 s.
cell = Cell(settle="--no-settle" not in sys.argv).up()
trace = cell.home / "trace.jsonl"
trace.write_text("".join(
    json.dumps({"at_ms": n * 5000 // HOSPITALS, "hospital": f"h{n % HOSPITALS + 1:03}", "order_id": f"o{n}", "patient": f"p{n}", "cabinet": f"c{n}", "drug": "d0003", "quantity": 1}) + "\n"
    for n in range(HOSPITALS * (HANG_S + 25) // 5)))
cell.load("--trace", trace)
time.sleep(8)
cell.running["standin-register"].send_signal(signal.SIGSTOP)
began = time.time()
time.sleep(HANG_S)
doses = Counter(action["request"]["hospital"] for action in map(json.loads, cell.log("cabinet").open()) if "reply" in action and action["at_us"] > began * 1e6)
cell.kill("standin-register")
cell.start("standin-register")
back = time.time()
state = cell.http("PUT", "/v1/hospitals/h001/orders/after", order("after", "d0003", cabinet="after"), wait=40)[1].get("state")
waited, doubts = time.time() - back, json.loads(cell.cli("doubts", "--system", "register", "--json").stdout)
verdict(max(doses.values(), default=0) <= CREDIT and state == "dispensed",
        f"{sum(doses.values())} doses left in the hang, {max(doses.values(), default=0)} at most for a hospital; the next order was {state} after {waited:.0f} s; {len(doubts)} entries are in doubt")
