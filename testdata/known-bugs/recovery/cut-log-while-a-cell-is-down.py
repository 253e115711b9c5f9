#!/usr/bin/env python3
"""With cell b down, `reconcile --void-absent` takes a log that lacks an answered call of b, and a dose of cell a leaves twice.

With the argument 'control' cell b stays up, and the same log is refused."""
import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import SCRATCH, Cell, no_verdict, order, verdict

B = ["b1", "b2", "b3", "b4", "b5"]


def order_at(replica, order_id):
    """Returns the path of an order for a hospital of that replica's cell."""
    paths = (f"/v1/hospitals/h{n:03}/orders/{order_id}" for n in range(1, 141))
    return next(path for path in paths if cell.http("GET", path, at=replica)[0] == 404)


def doubts():
    return cell.cli("doubts", "--system", "cabinet", "--json").stdout


cell = Cell("--cells", 2, settle=False)
cell.relay("cabinet", lambda reply, _: b"" if b":lost:" in reply else reply)
cell.up().ready(*B)
cell.http("PUT", order_at("a1", "first"), order(patient="p0", cabinet="c0"))
cut_log = SCRATCH / "cut.jsonl"
cut_log.write_text(cell.log("cabinet").read_text())

lost, dose = order_at("a1", "lost"), order()
cell.http("PUT", lost, dose, wait=1)
if cell.http("PUT", order_at("b1", "answered"), order(patient="p2", cabinet="c2"), at="b1")[0] != 200:
    no_verdict("cell b's order was not dispensed")
give_up = time.time() + 20
while not json.loads(listed := doubts()):
    if time.time() > give_up:
        no_verdict("no call is in doubt")
(SCRATCH / "doubts.json").write_text(listed)

# The cabinet is not restarted: it has performed the call already, so that would change nothing in its log.
if "control" not in sys.argv:
    cell.kill(*B)
said = cell.cli("reconcile", "--system", "cabinet", "--log", cut_log, "--void-absent", SCRATCH / "doubts.json", "--patience", "5s")
cell.http("PUT", lost, dose, wait=3)
releases = cell.performed("cabinet")["lost"]
verdict(releases == 1, f"releases of the dose: {releases}. reconcile said: {' '.join((said.stdout + said.stderr).split())[:200]}")
