"""Plays one scenario, and returns its record."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .chain import HOMES, Chain
from .vendor import TROUBLES
from .ward import Ward

SCENARIOS = {"bare": [], "lookup": ["not_performed", "lookup"], "idempotency": ["idempotency"],
             "all": ["not_performed", "lookup", "idempotency", "repeatable"]}
FAULTS = ["kill-leader", "pause-leader", "kill-shim", "pause-shim", "restart-vendor", "reassign", "readdress", "reconcile"]
ORDERS_PER_S, TROUBLED_SHARE, PAUSE_S = 12, 0.2, 3


def inflict(fault: str, chain: Chain, dice: random.Random, record: dict) -> None:
    began, instance = time.time(), dice.choice(list(chain.vendors))
    node = "shim-cabinet" if fault.endswith("shim") else chain.deployment.leader_first("a")[0]
    match fault.partition("-")[0]:
        case "kill":
            chain.machine.kill(node)
            chain.machine.start(node)
        case "pause":
            chain.machine.pause(node)
            time.sleep(PAUSE_S)
            chain.machine.resume(node)
        case "restart":
            chain.vendors[instance].restart()
        case "reassign":
            chain.reassign()
        case "readdress":
            chain.readdress(instance)
        case "reconcile":
            record["attested"] = dict.fromkeys(chain.reconcile(instance), began) | record["attested"]
    record["faults"].append({"fault": fault, "start": began, "end": time.time(), "homes": dict(chain.homes)})


def inflict_all(chain: Chain, dice: random.Random, record: dict) -> None:
    for fault in ["reassign", *dice.sample(FAULTS, len(FAULTS))]:
        time.sleep(1)
        inflict(fault, chain, dice, record)
    if record["faults"][0]["homes"] == HOMES:
        raise RuntimeError("the cell declined a reassignment while all was well")


def play(name: str, binary: Path, folder: Path, seed: int) -> dict:
    record: dict = {"abilities": SCENARIOS[name], "faults": [], "attested": {}}
    fates, share = random.Random(seed), TROUBLED_SHARE
    # Trouble begins after the first reassignment, since a doubt would prevent it.
    chain = Chain(binary, folder, SCENARIOS[name], lambda: fates.choice(TROUBLES) if record["faults"] and fates.random() < share else "ok")
    ward = Ward(chain.deployment)
    try:
        chain.machine.start(*chain.deployment.nodes)
        chain.machine.await_ready()
        with ThreadPoolExecutor(256) as pool:
            jobs = [pool.submit(inflict_all, chain, random.Random(seed), record)]
            while not jobs[0].done():
                jobs.append(pool.submit(ward.treat, f"o{len(jobs)}", random.Random(f"{seed}/{len(jobs)}")))
                time.sleep(1 / ORDERS_PER_S)
            for job in jobs:
                job.result()
            share, began = 0, time.time()
            for attested in pool.map(chain.reconcile, chain.vendors):
                record["attested"] = dict.fromkeys(attested, began) | record["attested"]
        until = time.monotonic() + 30
        while any(order["state"] in ("pending", "in_doubt") for order in ward.list_orders()) and time.monotonic() < until:
            time.sleep(1)
        chain.machine.await_ready()
        return record | {"answers": ward.answers, "orders": ward.list_orders(),
                         "incidents": json.loads(chain.deployment.command("incidents", "--json")),
                         "deliveries": [delivery for vendor in chain.vendors.values() for delivery in vendor.deliveries],
                         "actions": [action for vendor in chain.vendors.values() for action in vendor.actions]}
    finally:
        chain.machine.shut_down()
