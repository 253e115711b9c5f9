"""How one scenario is played. It needs a network of its own."""

import json
import random
import re
import shutil
import subprocess
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from driver.deployment import Deployment
from driver.record import Journal, now_us
from storm.judge import read_lines
from storm.network import Network, both_ways
from storm.nodes import Nodes
from storm.play import _behind
from storm.relay import Relays

from .clients import HOSPITALS, Clients
from .messages import VOCABULARY, WardDoors

SYSTEMS = ["formulary", "cabinet", "billing", "register"]
ORDINARY = ["crash", "pause", "cut", "wipe", "roll_back", "kill_shims", "lose_replies", "billing_away", "crash_all"]
# Each has the flags of `init`, and its faults, which the seed shuffles.
SCENARIOS = {
    "faults": ([], ORDINARY),
    "zone": (["--spares", "2"], ["lose_zone", "lose_replies", "kill_shims"]),
    "moves": (["--cells", "2"], ["move", "move", "move", "move", "crash", "lose_replies", "cut"]),
    "restore": ([], ["restore", "crash", "lose_replies"]),
}
SETTINGS = {"replace_after": '"8s"', "ahead": '"10s"'}


class Faults:
    def __init__(self, deployment: Deployment, record: Path, seed: int) -> None:
        self._deployment, self._random = deployment, random.Random(seed)
        self._network, self._relays = Network(deployment), Relays(deployment, record / "relay.jsonl", seed)
        self.nodes = Nodes(deployment, self._network, _behind(deployment), record)
        self._journal = Journal(record / "faults.jsonl")

    def inject_all(self, faults: list[str]) -> None:
        for fault in self._random.sample(faults, len(faults)):
            time.sleep(3)
            start_us = now_us()
            getattr(self, fault)()
            self.nodes.await_ready()
            self._journal.write(fault=fault, start_us=start_us, end_us=now_us())
        time.sleep(3)

    def crash(self) -> None:
        self._down(self._two(), 3)

    def crash_all(self) -> None:
        self._down([replica["name"] for replica in self._deployment.replicas], 1)

    def pause(self) -> None:
        self.nodes.pause(*(two := self._two()))
        time.sleep(4)
        self.nodes.resume(*two)

    def cut(self) -> None:
        two = self._two()
        self._network.cut(both_ways(two, [name for name in self._deployment.nodes if name not in two]))
        time.sleep(5)
        self._network.heal()

    def wipe(self) -> None:
        self._down(self._two(), 1, self.nodes.wipe)

    def roll_back(self) -> None:
        self.nodes.back_up(*(two := self._two()))
        time.sleep(3)
        self._down(two, 1, self.nodes.roll_back)

    def kill_shims(self) -> None:
        for system in "cabinet", "register", "billing":
            self._down(self._named("shim-" + system), 0.5, self.nodes.wipe)
            time.sleep(1.5)

    def lose_replies(self) -> None:
        for system in SYSTEMS:
            self._relays.harm(system, lose=0.1, late=0.1, late_s=(0.3, 3), lose_request=0.05, hang_up=0.03)
        time.sleep(8)
        for system in SYSTEMS:
            self._relays.harm(system)

    def billing_away(self) -> None:
        self._down(["standin-billing"], 6)

    def lose_zone(self) -> None:
        """The leader's zone stays off until spares have its names."""
        zone = self._deployment.nodes[self._two()[0]]["zone"]
        lost = [replica["name"] for replica in self._deployment.replicas if replica["zone"] == zone]
        self.nodes.kill(*lost)
        until = time.monotonic() + 90
        while set(lost) & set(self._deployment.names):
            if time.monotonic() > until:
                raise RuntimeError(f"no spares took the names of {lost}")
            time.sleep(1)
            self.nodes.find_holders()
        self.nodes.start(*lost)

    def move(self) -> None:
        hospital = self._random.choice(HOSPITALS)
        home = _read(self._deployment, f"{hospital}/patients/nobody/doses")["cell"]
        self._deployment.command("move", hospital, next(cell for cell in self._deployment.cells if cell != home))

    def restore(self) -> None:
        """Follows the runbook, while the senders go on resending."""
        vault = (self._deployment.folder / "vault").as_uri()
        time.sleep(10)
        lost_us = now_us()
        self._deployment.command("backup", "--to", vault)
        time.sleep(6)
        self.nodes.kill(*(gone := [replica["name"] for replica in self._deployment.replicas] + self._named("shim-")))
        self.nodes.wipe(*gone)
        self.nodes.remove_markers(*gone)
        self._deployment.command("restore", "--from", vault)
        self.nodes.start(*gone)
        time.sleep(5)
        self._deployment.command("confirm-time", "--cell", "a", "--time", datetime.now(UTC).isoformat(), "--passed", "--why", "restored")
        self._down(self._named("standin-"), 0)
        time.sleep(3)
        copies = {system: shutil.copy(_log(self._deployment, system), self._deployment.folder) for system in SYSTEMS}
        self._deployment.command("unfence", "a", "--why", "restored", *(f"--log={system}={copy}" for system, copy in copies.items()))
        self._journal.write(fault="lost", start_us=lost_us, end_us=now_us())
        time.sleep(15)

    def _two(self) -> list[str]:
        leader, *others = self._deployment.leader_first(self._random.choice(self._deployment.cells))
        return [leader, self._random.choice(others)]

    def _named(self, prefix: str) -> list[str]:
        return [name for name in self._deployment.nodes if name.startswith(prefix)]

    def _down(self, names: list[str], seconds: float, damage: Any = None) -> None:
        self.nodes.kill(*names)
        if damage:
            damage(*names)
        time.sleep(seconds)
        self.nodes.start(*names)


def play(name: str, binary: str, folder: Path, seed: int) -> Path:
    """Returns the folder of the record."""
    flags, faults = SCENARIOS[name]
    home, record = folder / "deployment", folder / "record"
    record.mkdir(parents=True)
    subprocess.run([binary, "init", home, "--base-port", "10000", *flags], check=True, capture_output=True)
    text = (home / "unidose.toml").read_text()
    for key, value in (SETTINGS | {"marker_dir": f'"{folder}/markers"'}).items():
        text = re.sub(rf"(?m)^( *{key} = ).*$", rf"\g<1>{value}", text)
    (home / "unidose.toml").write_text(text + VOCABULARY + '[[hl7_site]]\nfacility = "*"\n')
    deployment = Deployment(binary, home)
    storm = Faults(deployment, record, seed)
    try:
        storm.nodes.start(*deployment.nodes)
        storm.nodes.await_ready()
        clients = Clients(deployment, record, seed, stays_per_s=4)
        storm.inject_all(faults)
        clients.finish(patience_s=90)
        (record / "final.json").write_text(json.dumps(_look_around(deployment, record)))
        clients.stop_reading()
    finally:
        storm.nodes.shut_down()
    for system in SYSTEMS:
        shutil.copy(_log(deployment, system), record)
    return record


def _log(deployment: Deployment, system: str) -> Path:
    return Path(deployment.nodes["standin-" + system]["data"], system + ".jsonl")


def _read(deployment: Deployment, path: str, doors: WardDoors | None = None) -> Any:
    """Returns None for a 404."""
    doors = doors or WardDoors(deployment.tls)
    for _ in range(300):
        status, body = doors.ask(random.choice(deployment.replicas), deployment.token, "/v1/hospitals/" + path)
        if status in (200, 404):
            return body if status == 200 else None
        time.sleep(0.1 * (status != 307))
    raise RuntimeError(f"{path} gets {status}: {body}")


def _look_around(deployment: Deployment, record: Path) -> dict[str, Any]:
    """Reads all that the cells say of what was sent, once they are at rest."""
    until = time.monotonic() + 60
    while any(json.loads(deployment.ask(replica, "/v1/status") or "{}").get("in_flight") != 0 for replica in deployment.replicas):
        if time.monotonic() > until:
            raise RuntimeError("orders are in flight a minute after the last was sent")
        time.sleep(0.5)
    doors, deeds = WardDoors(deployment.tls), [attempt["deed"] for attempt in read_lines(record / "attempts.jsonl")]
    routes = {"dose": "orders", "movement": "movements", "terms": "prescriptions"}
    paths = {f"{d['hospital']}/{routes[d['op']]}/{d['id']}" for d in deeds if d["op"] in routes} | {f"{d['hospital']}/patients/{d['stay']}/doses" for d in deeds}
    final = {path: _read(deployment, path, doors) for path in paths}
    for hospital in HOSPITALS:
        for route, member in ("ledger", "lines"), ("events", "events"):
            pages = [_read(deployment, f"{hospital}/{route}?limit=50", doors)]
            while pages[-1][member] and "next" in pages[-1]:
                pages.append(_read(deployment, f"{hospital}/{route}?limit=50&after={pages[-1]['next']}", doors))
            final[f"{hospital}/{route}"] = [line for page in pages for line in page[member]]
    return final
