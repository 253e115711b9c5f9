#!/usr/bin/env python3
"""A controller's database is copied. It releases a dose of cell a with no reply, answers cell b, and dies with the shim. The copy voids that dose, which leaves again.

With --control the shim lives."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import no_verdict, verdict
from controllers import Controller, SharedCabinet
from runbook import CONTROL

old = Controller()
old.mute_about = "lost"
cabinet = SharedCabinet(old)
copy = Controller(copy_of=old)
cabinet.place("a", "lost", wait=1)
if "lost" not in old.released or cabinet.place("b", "later") != 200:
    no_verdict("the controller did not release both doses")
cabinet.switch_to(copy, shim_dies=not CONTROL)
status = cabinet.place("a", "lost")
doses = (old.released + copy.released).count("lost")
verdict(doses == 1, f"the order got {status}; doses that left: {doses}")
