#!/usr/bin/env python3
"""Cell a finds a spare out. The spare releases a dose of cell b, and dies with the shim before it replies. The old controller returns, and the dose leaves again.

With --control the shim lives."""
import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import no_verdict, verdict
from controllers import Controller, SharedCabinet
from runbook import CONTROL

old, spare = Controller(), Controller()
old.mute_about, spare.mute_about = "first", "lost"
cabinet = SharedCabinet(old)
cabinet.place("a", "first", wait=1)
cabinet.switch_to(spare)
time.sleep(3)
if not any(doubt.get("address_changed") for doubt in json.loads(cabinet.cells.cli("doubts", "--system", "cabinet", "--json").stdout)):
    no_verdict("the spare was not found out")
cabinet.place("b", "lost", wait=1)
if "lost" not in spare.released:
    no_verdict("the spare did not release the dose")
cabinet.switch_to(old, shim_dies=not CONTROL)
status = cabinet.place("b", "lost")
doses = (old.released + spare.released).count("lost")
verdict(doses == 1, f"the order got {status}; doses that left: {doses}")
