#!/usr/bin/env python3
"""A cell can be brought back though one action log is missing.

A cell releases 12 doses and is backed up. Every replica's disk is lost, and so is the cabinet's log, for good. The operator gives an empty file,
and each --despite that `unfence` asks for. Their number must not grow with the calls, so three must do.
With --total the ordering is total, one of two cabinets' logs is missing, and --without must lift the fence. In the control no log is missing.
"""
# also: --total
import re

from known_kit import (
    CONTROL,
    SCRATCH,
    Site,
    expect,
    flag,
    no_verdict,
    recover,
    said,
    verdict,
)

site = Site(*(["--ordering", "total", "--cabinets", 2] if flag("--total") else []), ahead="1s").up()
ward = site.ward()
for n in range(12):
    expect(ward.order(f"o{n}", f"p{n}"), "dispensed")
site.back_up()
if CONTROL:
    done = recover(site)
    verdict(not done.returncode, said(done)[-300:])
if flag("--total"):
    log = min(log for name in site.named("standin") for log in site.data(name).glob("cabinet-*.jsonl"))
    site.lose("a")
    site.restore("a")
    site.restart_systems()
    log.unlink()
    done = site.unfence("a", "--without", log.stem.replace("-", "/", 1))
    verdict(not done.returncode, said(done)[-300:])

(SCRATCH / "empty.jsonl").touch()
empty, signs = ["--log", f"cabinet={SCRATCH}/empty.jsonl"], set()
done = recover(site, *empty)
while done.returncode:
    asked = set(re.findall(r"(?m)(?:--despite |^)(\w+(?::\w+)+)", said(done))) - signs
    if not asked:
        no_verdict(said(done)[-1100:])
    signs |= asked
    done = site.unfence("a", *empty, *[word for sign in signs for word in ("--despite", sign)])
verdict(len(signs) <= 3, f"for a lost log of 12 calls, unfence needed {len(signs)} times --despite: {sorted(signs)}")
