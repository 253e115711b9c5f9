#!/usr/bin/env python3
"""A cell whose disks lack room to spare refuses new work, and goes on serving reads, cancellations and stops.

Each replica has a small disk of its own. Something else takes all but 5 MB of each, so the cell answers new orders with 429 and `disk_full`.
Its hospitals go on sending new prescriptions for up to 70 s, which is all that a hospital with a profile ever sends. Those may be refused.
Every replica must still run then, and a stop of an earlier prescription must get 200. No read is sent.
The control sends new orders in their place. It needs root, and a mount namespace of its own.
"""
from limits_kit import *

d = Deployment()
for name in REPLICAS:
    d.data(name).mkdir(parents=True, exist_ok=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300M,mode=700", "tmpfs", d.data(name)]).returncode:
        no_verdict("a small disk can't be mounted")
    atexit.register(subprocess.run, ["umount", "--lazy", d.data(name)])
d.up()


def prescription(n):
    return "PUT", f"/v1/hospitals/h{1 + n % 140:03}/prescriptions/rx-{n}-{os.urandom(12).hex() if n else 0}", {
        "patient": os.urandom(16).hex(), "drug": "d0001", "quantity": 1, "every_s": 21600, "start": when(), "end": when(5 * 86400), "as_of": when()}


def new_order(n):
    return "PUT", f"/v1/hospitals/h{1 + n % 140:03}/orders/{os.urandom(16).hex()}", order(os.urandom(16).hex())


if d.http(*prescription(0))[0] != 200:
    no_verdict("the first prescription is refused")
time.sleep(3)
for name in REPLICAS:
    with open(d.data(name) / "something-else", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(d.data(name)).free - 5_000_000)
time.sleep(3)
if (refusal := d.http(*new_order(1)))[1].get("cause") != "disk_full":
    no_verdict(f"a new order gets {refusal}")


def traffic(until):
    n = 0
    while time.time() < until and (n % 500 or len(d.ended()) < 3):
        n += 1
        yield (new_order if CONTROL else prescription)(n)


began = time.time()
statuses = many(d, traffic(began + 70), lines=60, rate=5000)
took = time.time() - began
stops = [d.http("PUT", "/v1/hospitals/h001/prescriptions/rx-0-0/status", {"status": "stopped", "as_of": when(), "why": "allergy"}, at=name, wait=2)[0] for name in REPLICAS]
ended = d.ended()
verdict(not ended and 200 in stops, f"in {took:.0f} s the full cell answered {statuses}; a1 has {shutil.disk_usage(d.data(REPLICAS[0])).free >> 20} MiB free; replicas that exited: {list(ended)}; the stop got {stops} {[text.splitlines()[-1] for text in ended.values()][:1]}")
