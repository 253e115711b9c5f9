#!/usr/bin/env python3
"""`balance` moves hospitals out of a cell that answers 429.

Three of cell a's disks are nearly full, so its hospitals' orders get 429, and cell b is idle. They go on ordering, and the operator runs
`balance --apply` three times. At least one of them must then be served. In the control the disks have room.
"""
import itertools
import os
import threading
import time

from core_volumes import (
    CONTROL,
    Deployment,
    Volumes,
    must,
    no_verdict,
    order,
    said,
    until,
    verdict,
)

HOSPITALS = ["h001", "h002", "h003", "h004"]
d = Deployment()
must(d.cli("grow"))
volumes = Volumes(d, "a1", "a2", "a3", size="1500M")
d.up()
latest = {}


def feed(hospital):
    for n in itertools.count():
        latest[hospital] = d.place(hospital, f"o{n}", order(f"p{n}", cabinet=f"c{n}"), at="a4")[0]
        time.sleep(0.05)


for hospital in HOSPITALS:
    threading.Thread(target=feed, args=[hospital], daemon=True).start()
if not until(lambda: list(latest.values()) == [200] * 4, 20):
    no_verdict(f"at first the orders get {latest}")
if not CONTROL:
    for name, folder in volumes.folders.items():
        with open(folder / "other", "wb") as other:
            os.posix_fallocate(other.fileno(), 0, volumes.free(name) - (150 << 20))
    if not until(lambda: set(latest.values()) == {429}, 30):
        no_verdict(f"with full disks the orders get {latest}")
for _ in range(3):
    time.sleep(6)
    told = said(d.cli("balance", "--apply"))
verdict(until(lambda: 200 in latest.values(), 5), f"the orders get {latest}, and balance says: {' '.join(told.split())[-300:]}")
