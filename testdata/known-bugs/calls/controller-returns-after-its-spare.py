#!/usr/bin/env python3
"""A spare releases its first dose, and dies before it has said anything. The old controller returns, and the dose leaves again.

With --control the spare has answered one call."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import no_verdict, verdict
from controllers import Controller, SharedCabinet
from runbook import CONTROL

old, spare = Controller(), Controller()
spare.mute_about = "lost"
cabinet = SharedCabinet(old)
cabinet.switch_to(spare)
if CONTROL:
    cabinet.place("b", "first")
cabinet.place("b", "lost", wait=2)
if "lost" not in spare.released:
    no_verdict("the spare did not release the dose")
cabinet.switch_to(old)
status = cabinet.place("b", "lost")
doses = (old.released + spare.released).count("lost")
verdict(doses == 1, f"the order got {status}; doses that left: {doses}")
