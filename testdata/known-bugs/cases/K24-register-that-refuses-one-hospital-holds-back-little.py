#!/usr/bin/env python3
"""While the register makes no entries for it, a hospital releases only its credit: one controlled dose, another 6 s later, and one 12 s after that.

A register without `settle` drops h002's calls, and answers h001's. Each places two controlled orders a second. Once the cell has had 8 s to
notice, h002 may release at most 3 doses in the next 12 s. In the control the register drops both hospitals' calls.
"""
import time
import uuid

from controller import controller
from known_kit import CONTROL, PORT, Site, expect, order, verdict

dropped = []


def register(asked, send, _):
    if asked["request"]["hospital"] not in dropped:
        send({"call": asked["call"], "reply": {"ref": uuid.uuid4().hex}})


def doses_after(seconds, prefix):
    for n in range(2 * seconds):
        for hospital in "h001", "h002":
            name = f"{prefix}{n}"
            site.ward(hospital).put(name, f"orders/{name}", order(name, "d0003", cabinet=name), wait=0, patience=0)
        time.sleep(0.5)
    return sum(line["request"]["hospital"] == "h002" for line in site.actions("cabinet"))


controller(PORT + 200, register)
site = Site("--outside", f"register=127.0.0.1:{PORT + 200}").up()
expect(site.ward("h002").order("before", drug="d0003"), "dispensed")
dropped += ["h001", "h002"] if CONTROL else ["h002"]
early = doses_after(8, "early")
late = doses_after(12, "late") - early
verdict(late <= 3, f"h002 released {late} controlled doses with no entry in those 12 s")
