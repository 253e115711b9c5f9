#!/usr/bin/env python3
"""The cancellation of one dose stops no other.

Doses name their course only by its filler's number, in ORC-8. A dose that the cell never had is cancelled, with that number in its ORC-3.
The course's next dose must still leave. In the control the cancellation has no ORC-3.
"""
from known_kit import CONTROL, Site, expect, msh, pid, segment, send, ts, verdict

site = Site().up()


def message(control, name, **more):
    return msh(site) + pid("p1") + segment("ORC", f1=control, f2=name, f8="^F77", f9=ts(), **more) + segment("RXE", f2="d0001", f10=1)


expect(send(site, message("NW", "dose1")), "MSA|AA")
cancelled = send(site, message("CA", "dose2", f3="" if CONTROL else "F77"))
answer = send(site, message("NW", "dose3"))
verdict(site.released("dose3"), f"the cancellation of dose2 got {cancelled}, and dose3 then got {answer}")
