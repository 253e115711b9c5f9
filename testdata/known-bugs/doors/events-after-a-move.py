#!/usr/bin/env python3
"""One dose leaves and waits for billing, while a later one needs none. Their hospital then moves, and its events are read from the start.
The later dose comes first.

With --control the hospital stays where it is."""
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, no_verdict, order, verdict
from runbook import CONTROL, must


def events(at: str) -> list[str]:
    status, page = cells.http("GET", "/v1/hospitals/h001/events", at=at)
    if status != 200:
        no_verdict(f"the events got {status}")
    return [event["order_id"] for event in page["events"]]


cells = Cell("--cells", 2).up()
if not cells.ready("b1", "b2", "b3"):
    no_verdict("cell b does not start")
must(cells.cli("move", "h001", "a"))
cells.running["standin-billing"].send_signal(signal.SIGSTOP)
first = order("p1")
cells.put("first", first, wait=0)
if events("a1") != ["first"]:
    no_verdict("the first dose has not left")
cells.put("second", order("p2", "d0007"))
cells.running["standin-billing"].send_signal(signal.SIGCONT)
if cells.put("first", first)[0] != 200:
    no_verdict("the first dose is not billed")
if not CONTROL:
    must(cells.cli("move", "h001", "b"))
told = events("a1" if CONTROL else "b1")
verdict(told == ["first", "second"], f"the events are {told}")
