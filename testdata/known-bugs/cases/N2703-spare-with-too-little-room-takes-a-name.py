#!/usr/bin/env python3
"""A spare that takes a lost replica's name serves in its place.

A cell has 3,000 orders. Its spare's volume of 2 MiB is empty, but too small for them. a3 is lost. The spare must either leave the name
alone, or serve as a3. In the control the volume has 400 MiB.
"""
import atexit
import subprocess

from core_spares import (
    CONTROL,
    SCRATCH,
    Deployment,
    must,
    no_verdict,
    order,
    restart_exited,
    serves_as,
    status,
    until,
    verdict,
)
from limits_kit import many

d = Deployment("--spares", 1)
d.edit('replace_after = "5m"', 'replace_after = "6s"')
volume = SCRATCH / "volume"
volume.mkdir()
must(subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={400 if CONTROL else 2}m", "tmpfs", volume], capture_output=True, text=True, check=False))
atexit.register(subprocess.run, ["umount", "--lazy", volume])
d.edit('data = "data/a-spare1"', f'data = "{volume}/data"')
d.reread()
d.up()
answers = many(d, [("PUT", f"/v1/hospitals/h001/orders/o{n}", order(f"p{n}", cabinet=f"c{n}")) for n in range(3000)], lines=60)
if answers.get(200, 0) < 2500 or status(d, "a-spare1").get("role") != "spare":
    no_verdict(f"the orders got {answers}, and the spare says {d.output('a-spare1')[-300:]}")
d.lose_disks("a3")
stops = []


def serves():
    if d.running["a-spare1"].poll() is not None:
        stops.append(d.output("a-spare1").splitlines()[-1])
        restart_exited(d, "a-spare1")
    return serves_as(d, "a-spare1", "a3")


serving = until(lambda: serves() or len(stops) >= 3, 40) and not stops
took = "a name has a new machine" in d.output("a-spare1")
verdict(serving or not took, f"the spare took its name: {took}, and stopped {len(stops)} times {stops[-1:]}")
