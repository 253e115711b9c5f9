#!/usr/bin/env python3
"""No hospital or token starves another, or takes a replica above 1 GiB (docs/guarantees.md).

An `ordering` token of h002 links 32 ids with each other, within every stated limit. It then sends 1,500 discharges of one of
them at once, each of about 40 bytes, which is a fifth of a token's waiting requests. Meanwhile h001 places one order at a time.
Any refusal of h002's requests is fine. The control links only two ids, and sends the same discharges.
"""
import contextlib
import resource
from concurrent.futures import ThreadPoolExecutor

from running import *

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
BURST = int(os.environ.get("BURST", 1500))
d = Deployment().up()
token = must(d.cli("token issue", "adt-h002", "--hospital", "h002", "--role", "ordering")).stdout.split()[-1]
PATIENTS, began = "/v1/hospitals/h002/patients/", time.time()


def iso(at):
    return datetime.fromtimestamp(at, timezone.utc).isoformat(timespec="milliseconds")[:-6] + "Z"


def peak_mib():
    return max(int(re.search(r"VmHWM:\s+(\d+)|$", Path(f"/proc/{d.running[name].pid}/status").read_text())[1] or 0) for name in REPLICAS) // 1024


ids = [f"p{n}-".ljust(64, "0") for n in range(2 if CONTROL else 32)]
with ThreadPoolExecutor(8) as pool:
    list(pool.map(lambda pair: d.ask("PUT", f"{PATIENTS}{pair[0]}/same-as/{pair[1]}", {"as_of": iso(began), "why": "w" * 1000}, token=token),
                  [(a, b) for a in ids for b in ids if a < b]))
links = [http.client.HTTPSConnection(d.nodes["a1"]["url"][8:], context=d.trust, timeout=10) for _ in range(BURST)]
headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}


def greet(link):
    link.request("GET", "/v1/status", headers=headers)
    link.getresponse().read()


with ThreadPoolExecutor(4) as pool:
    list(pool.map(greet, links))
for n, link in enumerate(links):
    with contextlib.suppress(OSError):
        link.request("PUT", f"{PATIENTS}{ids[0]}/discharges/v1", json.dumps({"at": iso(began - 3600 + n)}).encode(), headers)

answers, until = [], time.time() + 20
while time.time() < until and peak_mib() < 2048:
    sent = time.time()
    status = d.place("h001", f"o{len(answers)}", order(f"q{len(answers)}"), at="a2")[0]
    answers.append((time.time() - sent, status))
    time.sleep(0.1)
longest, statuses, peak = max(answers, default=(0,))[0], collections.Counter(status for _, status in answers), peak_mib()
verdict(set(statuses) == {200} and longest < 5 and peak <= 1024 and not d.ended(),
        f"h001's orders got {dict(statuses)}, and waited up to {longest:.1f} s. A replica took {peak} MiB. These exited: {list(d.ended())}")
