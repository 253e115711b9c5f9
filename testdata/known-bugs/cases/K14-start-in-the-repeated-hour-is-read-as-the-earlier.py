#!/usr/bin/env python3
"""No dose leaves before its start.

The site's clocks go back an hour in 20 minutes, by a zone file that the nodes find through ZONEINFO. An order starts in 55 minutes, at a time
that the clocks also showed 5 minutes ago, and gives no offset. Its dose must not leave now. In the control the start has its offset.
"""
import os
import struct
import time

from known_kit import (
    CONTROL,
    SCRATCH,
    Site,
    expect,
    extend,
    msh,
    pid,
    segment,
    send,
    ts,
    verdict,
)

HOUR, LOCAL = 3600, "%Y%m%d%H%M%S"
zone = SCRATCH / "zones" / "Test" / "Autumn"
zone.parent.mkdir(parents=True)
zone.write_bytes(b"TZif" + bytes(16) + struct.pack(">6l", 0, 0, 0, 2, 2, 8) + struct.pack(">2l2B", int(time.time()) - 180 * 86400, int(time.time()) + 1200, 1, 0)
                 + struct.pack(">lBB", 0, 0, 0) + struct.pack(">lBB", HOUR, 1, 4) + b"WIN\0SUM\0")
os.environ["ZONEINFO"] = str(SCRATCH / "zones")
site = extend(Site(), '[[hl7_site]]\nfacility = "h001"\nhospital = "h001"\ntime_zone = "Test/Autumn"').up()


def place(name, start):
    now = ts(HOUR, LOCAL)
    return send(site, msh(site, f7=now) + pid(name) + segment("ORC", f1="NW", f2=name, f9=now + "+0100") + segment("RXE", f2="d0001", f10=1) + segment("TQ1", f7=start))


expect(place("due", ts(HOUR - 300, LOCAL + "+0100")), "MSA|AA")
answer = place("later", ts(HOUR - 300, LOCAL + ("+0000" if CONTROL else "")))
verdict(not site.released("later"), f"doses released 55 minutes before their start: {site.released('later')}; the order got {answer}")
