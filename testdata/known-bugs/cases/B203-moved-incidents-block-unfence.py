#!/usr/bin/env python3
"""A cell keeps 4,096 incidents of movements, they hold nothing up, and a restored cell serves once it has its systems' whole logs.

Four hospitals each report 2,100 unwitnessed wastes of controlled doses that the cell does not know, which raises two incidents apiece.
Three are in cell a, and each is then moved to cell b, as `balance` or `retire` would. The fourth is there already.
Cell b is backed up, releases one more dose, loses its disks, and is restored. `unfence` must let it serve.
The control has 210 wastes for each hospital.
"""
from limits_kit import *

COUNT = 210 if CONTROL else 2100
d = settings(Deployment("--cells", 2), ahead="2s", min_latency="1ms", max_latency="5ms").up()
homes = {home["tenant"]: home["cell"] for home in json.loads((d.home / "placement.json").read_text())["placement"]["homes"]}
own, movers = next(h for h in homes if homes[h] == "b"), [h for h in homes if homes[h] == "a"][:3]
for hospital in [own] + movers:
    waste = lambda n: {"kind": "wasted", "order_id": f"legacy-{n}", "patient": f"p{n}", "cabinet": f"c{n % 50}", "drug": "d0003", "quantity": 1, "at": when(-60), "by": "nurse"}
    statuses = many(d, [("PUT", f"/v1/hospitals/{hospital}/movements/m{n}", waste(n)) for n in range(COUNT)], lines=20, at=d.named("replica", cell=homes[hospital]))
    if statuses.get(200, 0) < COUNT * 0.98:
        no_verdict(f"the wastes got {statuses}")
    if hospital != own:
        must(d.cli("move", hospital, "b"))
incidents = d.http("GET", "/v1/status", at="b1")[1]["incidents"]
must(d.cli("backup", "--to", URL))
if d.place(own, "after", order())[0] != 200:
    no_verdict("the last order is not dispensed")
time.sleep(1)
d.lose_disks(*d.named("replica", cell="b"))
must(d.cli("restore", "--from", URL, "--cell", "b"))
d.start()
d.await_fence("b")
d.restart_systems()
unfenced = d.unfence("b", "--patience", "20s")
time.sleep(2)
status = d.place(own, "new", order("p-new"))[0]
verdict(unfenced.returncode == 0 and status == 200, f"cell b had {incidents} open incidents; unfence exits {unfenced.returncode}: {said(unfenced).splitlines()[-1]}; a new order gets {status}")
