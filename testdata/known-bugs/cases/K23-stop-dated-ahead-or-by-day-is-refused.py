#!/usr/bin/env python3
"""A stop or a discharge ends a prescription's doses.

A prescription gets a DC from a sender whose clock is 10 minutes fast. Its next dose must not leave.
With --discharge it gets an A03 that is dated only by its day.
In the control each is dated now, to the second.
"""
# also: --discharge
from doors_profile import dose, terms
from known_kit import (
    CONTROL,
    Site,
    expect,
    flag,
    msh,
    pid,
    segment,
    send,
    ts,
    verdict,
    with_profile,
)

site = with_profile(Site()).up()
expect(send(site, terms(site, "rx", "p1", at=ts(-2 * 86400))), "MSA|AA")
if not flag("--discharge"):
    message = terms(site, "rx", "p1", control="DC", at=ts(0 if CONTROL else 600))
else:
    message = msh(site, f3="ADT", f9="ADT^A03") + segment("EVN", f1="A03", f2=ts() if CONTROL else ts(0, "%Y%m%d")) + pid("p1")
answer = send(site, message)
send(site, dose(site, "next", "rx", "p1"))
verdict(not site.released("next"), f"doses released afterwards: {site.released('next')}; the message got {answer}")
