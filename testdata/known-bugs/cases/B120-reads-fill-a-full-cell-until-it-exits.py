#!/usr/bin/env python3
# also: --one
"""A cell whose disks lack room to spare refuses new orders, and goes on serving reads, cancellations and stops (P187).

Each replica has a small disk of its own. Something else takes all but 1 MB of each, so new orders get 429 and `disk_full`.
The wards go on reading their patients' doses, for up to 90 s. Reads may be refused. Every replica must still run then, and a stop and a
cancellation must get 200. With --one only a5's disk is full, and the wards send orders: a5 must not exit.
The control has disks of 2 GB, since reads alone fill small ones, and sends for 40 s. It needs root, and a mount namespace of its own.
"""
from limits_kit import *

ONE = "--one" in sys.argv
d = settings(Deployment(), min_latency="1ms", max_latency="5ms")
for name in REPLICAS:
    d.data(name).mkdir(parents=True, exist_ok=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={2048 if CONTROL else 48}M,mode=700", "tmpfs", d.data(name)]).returncode:
        no_verdict("a small disk can't be mounted")
    atexit.register(subprocess.run, ["umount", "--lazy", d.data(name)])
d.up()
if d.http("PUT", "/v1/hospitals/h001/prescriptions/rx", {"patient": "p1", "drug": "d0001", "quantity": 1, "start": when(), "end": when(86400), "as_of": when()})[0] != 200:
    no_verdict("the prescription is refused")
for name in [] if CONTROL else ["a5"] if ONE else REPLICAS:
    with open(d.data(name) / "something-else", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(d.data(name)).free - 1_000_000)
time.sleep(4)
if not CONTROL and not ONE and (refusal := d.put("o1", order()))[1].get("cause") != "disk_full":
    no_verdict(f"a new order gets {refusal}")


def traffic(until):
    n = 0
    while time.time() < until and (n % 500 or len(d.ended()) < (1 if ONE else 3)):
        n, name = n + 1, os.urandom(32).hex()
        base = f"/v1/hospitals/h{1 + n % 140:03}"
        yield ("PUT", f"{base}/orders/{name}", order(name)) if ONE else ("GET", f"{base}/patients/{name}/doses")


began = time.time()
statuses = many(d, traffic(began + (40 if CONTROL else 90)), lines=200, rate=2000 if ONE else 8000)
took = time.time() - began
stops = [d.http("PUT", "/v1/hospitals/h001/prescriptions/rx/status", {"status": "stopped", "as_of": when(), "why": "allergy"}, at=name, wait=2)[0] for name in REPLICAS]
cancels = [d.http("PUT", "/v1/hospitals/h001/orders/o9/cancellation", {"why": "allergy"}, at=name, wait=2)[0] for name in REPLICAS]
ended = d.ended()
if not ended and not CONTROL and set(statuses) == {200} and statuses[200] < 60000:
    no_verdict(f"this machine sent only {statuses[200]} requests, which the reserve can hold")
verdict(not ended and 200 in stops and 200 in cancels, f"in {took:.0f} s the cell answered {statuses}; replicas that exited: {list(ended)}; the stop got {stops}, "
        f"and the cancellation {cancels} {[text.splitlines()[-1] for text in ended.values()][:1]}")
