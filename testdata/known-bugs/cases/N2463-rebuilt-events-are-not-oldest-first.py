#!/usr/bin/env python3
"""A hospital's events come oldest first.

After a backup, eight patients get five orders each, 10 ms apart, so that some wait while later ones leave. Every disk is lost, and the runbook is followed.
No event may be dated before the one ahead of it. In the control nothing is lost.
"""
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from itertools import pairwise

from known_kit import CONTROL, Site, expect, must, no_verdict, recover, verdict

site = Site(ahead="1s").up()
ward = site.ward()
expect(ward.order("before", "p"), "dispensed")
site.back_up()


def place(n):
    time.sleep(n / 100)
    return ward.order(f"o{n}", f"p{n // 5}", cabinet=f"c{n}")


with ThreadPoolExecutor(40) as pool:
    for answer in pool.map(place, range(40)):
        expect(answer, "dispensed")
if not CONTROL:
    must(recover(site))
dates = [datetime.fromisoformat(event["at"]) for event in ward.events()[1]]
if len(dates) < 41:
    no_verdict(f"there are only {len(dates)} events")
early = sum(later < earlier for earlier, later in pairwise(dates))
verdict(not early, f"{early} of {len(dates)} events are dated before the one ahead of them")
