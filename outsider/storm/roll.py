"""The roll of a deployment with spares: what each machine says that it is, and the rules that the answers are held to."""

import itertools
import json
import threading
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from checker.evidence import Evidence
from driver.deployment import Deployment
from driver.record import Journal, now_us

Look = dict[str, Any]
NAMES = 5


def has_disk(machine: dict[str, Any]) -> bool:
    return any(Path(machine["data"]).glob("log/*"))


def look_at(deployment: Deployment, machine: dict[str, Any]) -> Look:
    """A machine that gives no answer has no role."""
    start_us, disk = now_us(), has_disk(machine)
    status = json.loads(deployment.ask(machine, "/v1/status") or "{}")
    return {"machine": machine["name"], "cell": machine["cell"], "zone": machine["zone"], "start_us": start_us, "disk": disk and has_disk(machine),
            "end_us": now_us()} | {key: status.get(key) for key in ("name", "role", "trusted", "serving", "holders", "keeps_disk_of", "spares_ready")}


def call_roll(deployment: Deployment) -> list[Look]:
    with ThreadPoolExecutor(len(deployment.machines)) as pool:
        return list(pool.map(lambda machine: look_at(deployment, machine), deployment.machines))


def is_whole(looks: list[Look]) -> bool:
    """Whether each name of a cell is served by one machine, and each other machine is a spare that is ready and has no disk."""
    spares = {look["machine"] for look in looks if look["role"] == "spare" and not look["disk"]}
    holders = [look for look in looks if look["serving"] and set(look["spares_ready"] or []) == spares]
    return len({look["name"] for look in holders}) == NAMES == len(looks) - len(spares)


class Roll(threading.Thread):
    def __init__(self, deployment: Deployment, folder: Path, stopping: threading.Event) -> None:
        super().__init__(daemon=True)
        self._deployment, self._journal, self._stopping = deployment, Journal(folder / "roll.jsonl"), stopping

    def run(self) -> None:
        while not self._stopping.wait(0.5):
            for look in call_roll(self._deployment):
                if look["role"]:
                    self._journal.write(**look)


def holders(roll: list[Look]) -> Iterator[str]:
    """One version has one list of holders, at every machine. In it no machine has two names, and no zone three."""
    zones, lists = {look["machine"]: look["zone"] for look in roll}, defaultdict(set)
    for look in roll:
        lists[look["cell"], look["holders"]["version"]].add(tuple(look["holders"]["machines"].values()))
    for version, said in lists.items():
        if len(said) > 1 or any(len(set(machines)) < NAMES or max(Counter(map(zones.get, machines)).values()) > 2 for machines in said):
            yield f"the holders of {version} are {sorted(said)}"


def nameless(evidence: Evidence, roll: list[Look]) -> Iterator[str]:
    """A spare answers no client, and has no patient's data but for a name's disk that it says it keeps."""
    looks, answers = defaultdict(list), defaultdict(list)
    for look in roll:
        looks[look["machine"]].append(look)
    for attempt in evidence.attempts:
        if attempt["http"] not in (0, 503):
            answers[attempt.get("replica")].append(attempt)
    for machine, seen in looks.items():
        for first, then in itertools.pairwise(seen):
            if first["role"] == then["role"] == "spare" and first["holders"] == then["holders"]:
                if then["disk"] and not first["keeps_disk_of"] and not then["keeps_disk_of"]:
                    yield f"{machine} has a disk and no name: {then}"
                yield from (f"{machine} answered as a spare: {a}" for a in answers[machine] if first["end_us"] < a["start_us"] and a["end_us"] < then["start_us"])
