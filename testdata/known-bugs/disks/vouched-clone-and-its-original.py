#!/usr/bin/env python3
"""A vouched clone's first machine returns with the two replicas that missed the vouch. They forget an order, and release its dose again.

a3's machine is cloned, with its id and host name, while a4 and a5 are down. After one order, a1, a2 and the clone are lost, with the shims' disks.
With --control a3's first machine has rebooted, as the runbook asks."""
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import SCRATCH, SHIMS, Cell, no_verdict, order, verdict
from runbook import CONTROL, must

cell = Cell().up()
cell.put("first", order("p0"))
cell.kill("a3", "a4", "a5")
marker = next(path for path in (SCRATCH / "markers").rglob("*a3") if path.is_file())
shutil.copytree(cell.data("a3"), SCRATCH / "original")
kept = marker.read_bytes()
marker.unlink()
cell.start("a3")
time.sleep(3)
must(cell.cli("vouch", "a3"))
body = order()
if not cell.ready("a1", "a2", "a3") or cell.put("o1", body)[0] != 200:
    no_verdict("the order is not answered")

cell.kill("a1", "a2", "a3", *SHIMS)
for name in "a3", *SHIMS:
    shutil.rmtree(cell.data(name))
(SCRATCH / "original").rename(cell.data("a3"))
if CONTROL:
    marker.unlink()
else:
    marker.write_bytes(kept)
cell.start("a3", "a4", "a5", *SHIMS)
cell.ready("a3", "a4", "a5")
read = cell.http("GET", "/v1/hospitals/h001/orders/o1", at="a4")[0]
resend = cell.put("o1", body, at="a4")[0]
doses = cell.performed("cabinet")["o1"]
verdict(doses == 1 and read != 404, f"the acknowledged order reads {read}, its resend gets {resend}, and the cabinet released {doses}")
