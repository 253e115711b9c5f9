"""Promises that one look can check, each made while orders flow."""

import contextlib
import hashlib
import json
import re
import ssl
import subprocess
import zlib
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from socket import create_connection
from typing import Any

from driver.deployment import Deployment
from driver.doors import hl7_message

from ..senders import ODD
from ..watchers import PATIENT_DATA, new_order
from .base import Family, comes_true

# The contract's commands, each with its flags.
COMMANDS = {"init": "base-port cells ordering outside cabinets", "nodes": "json", "up": "", "load": "trace history", "doubts": "system json",
            "reconcile": "system log void-absent", "vouch": "", "incidents": "json", "trail": "hospital patient json", "systems": "apply why",
            "backup": "to every verify", "restore": "from", "unfence": "why log lost-at", "upgrade": "why", "audit": "", "standin": "", "demo": ""}


class Surfaces(Family):
    _issue: Callable[..., str]

    def commands(self) -> None:
        """The contract's names."""
        for verb, flags in COMMANDS.items():
            usage = subprocess.run([self._deployment.binary, verb, "--help"], check=False, capture_output=True, text=True).stdout
            due = [f"unidose {verb}", *(f"--{flag} " for flag in flags.split())]
            self._trial("names", f"the usage of `{verb}`", due, [word for word in due if word in usage])
        for node in self._deployment.nodes.values():
            self._expect_members(f"the node {node['name']}", "role data command " + ("cell zone url" if node["role"] == "replica" else "system"), node)
        for replica in self._deployment.replicas:
            self._trial("names", f"{replica['name']} has a folder log/", True, Path(replica["data"], "log").is_dir())
        self._expect_members("/v1/status", "name cell role in_flight in_doubt", json.loads(self._https("GET", "/v1/status", None)[1]))
        for path in "orders/none", "patients/none/doses", "orders":
            self._trial("names", f"a parameter that {path} lacks", 400, self._https("GET", f"/v1/hospitals/{ODD}/{path}?since=1", None)[0])

    def layouts(self) -> None:
        """Hosts in random zones are laid out. No node of these deployments is started."""
        for n in range(6):
            zones = ["z1", "z2", "z3"][:3 if n else 2] + self._random.choices(["z1", "z1", "z2"], k=self._random.randint(2, 6))
            hosts = [f'{{name = "m{i}", address = "127.0.1.{i}", zone = "{zone}", runs = ["replica", "shim", "standin"]}}' for i, zone in enumerate(zones, 1)]
            file, folder = self._deployment.folder / "hosts.toml", self._deployment.folder / f"layout-{n}"
            file.write_text(f"[[region]]\ncells = {1 + n % 3}\nhost = [{', '.join(hosts)}]\n")
            refused = subprocess.run([self._deployment.binary, "init", folder, "--hosts", file], check=False, capture_output=True).returncode != 0
            self._trial("layout", f"hosts in {zones} are refused", n == 0, refused)
            if not refused:
                self._look_at_layout(Deployment(self._deployment.binary, folder), zones)

    def edited_placement(self) -> None:
        """A replica is started on a placement to which a hospital was added."""
        name, placement = self._replicas()[1], self._deployment.folder / "placement.json"
        self._machine.stop(name)
        with _edited(placement, lambda text: text.replace('"cells"', '"homes": [{"tenant": "h001", "cell": "a"}], "cells"')):
            self._trial("layout", "a replica refuses an edited placement", True, self._will_not_start(name))
        self._machine.start(name)

    def unknown_format(self) -> None:
        """A replica is started on a disk whose label has a format of the future."""
        name = self._replicas()[0]
        disk = Path(self._deployment.nodes[name]["data"])
        self._machine.kill(name)
        with _edited(disk / "label", _of_the_future):
            before = _contents(disk)
            self._trial("format", "a disk of an unknown format is refused", True, self._will_not_start(name))
            self._trial("format", "its files that changed", [], sorted({path for path, _ in before ^ _contents(disk)}))
        self._machine.start(name)

    def open_routes(self) -> None:
        """The routes that need no token name no patient, drug or cabinet."""
        for replica in self._deployment.replicas:
            for path in "/healthz", "/readyz", "/metrics", "/console/":
                body = next(filter(None, (self._deployment.ask(replica, path) for _ in range(10))), None)
                self._trial("open-routes", f"patients' data in {path}", [], body and re.findall(PATIENT_DATA, body.decode())[:3])

    def quiet_senders(self) -> None:
        """HL7 senders that ask for few ACKs, of a facility that does not read outcomes."""
        for accept in "AL", "NE", "ER", "SU":
            for outcome in "AL", "ER", "NE", "SU", "":
                # The first two would hear of a rejection, so they send an order that can't be stored.
                order = new_order(ODD, f"quiet-{accept}-{outcome}", quantity=1001 if outcome in ("AL", "ER") else 1)
                message = hl7_message(order, self._deployment.token, True).replace("AL|NE", f"{accept}|{outcome}").replace(f"|{ODD}|", "|DEAF|")
                got = [self._ack(message, self._deployment.tls) in ("AE", "CE"), self._https("GET", f"/v1/hospitals/{ODD}/orders/{order['order_id']}", None)[0]]
                self._trial("quiet-sender", f"{order['order_id']} is told of its refusal, and has no record", [True, 404], got)
        message = hl7_message(new_order(ODD, "quiet-control"), self._deployment.token, True).replace("AL|NE", "AL|ER").replace(f"|{ODD}|", "|DEAF|")
        self._trial("quiet-sender", "a sound order of that facility", "CA", self._ack(message, self._deployment.tls))

    def failing_feed(self) -> None:
        """An order that a door refuses has no record, so a person must be able to find it."""
        self._ack(hl7_message(new_order(ODD, "too-many", quantity=1001), self._deployment.token, False), self._deployment.tls)
        self._trial("feeds", "`refusals` lists a refused order", True, "too-many" in self._deployment.command("refusals", "--hospital", ODD))

    def certificate(self) -> None:
        """A sender's certificate is issued, shown at two doors, and revoked."""
        pem, tls = self._deployment.folder / "sender.pem", ssl.create_default_context(cafile=self._deployment.folder / "keys/ca.pem")
        pem.write_text(self._issue("certified", ODD, "ordering,reading", "--certificate"))
        tls.load_cert_chain(pem)
        self._trial("certificate", "an HL7 order with it", "AA", self._ack(hl7_message(new_order(ODD, "certified"), "", False), tls))
        self._trial("certificate", "one without it", "AR", self._ack(hl7_message(new_order(ODD, "uncertified"), "", False), self._deployment.tls))
        asking = f"GET /v1/hospitals/{ODD}/orders/certified HTTP/1.1\r\nHost: a\r\n\r\n"
        self._trial("certificate", "a JSON read with it", "HTTP/1.1 401", _exchange(self._deployment.replicas[0]["url"][8:], tls, asking)[:12])
        self._deployment.revoke_token("certified")
        self._trial("certificate", "an HL7 order once it is revoked", "AR", self._ack(hl7_message(new_order(ODD, "decertified"), "", False), tls))

    def acts(self) -> None:
        """Commands are given under an admin's own token. They must be listed in that name after a power cut with two disks lost."""
        token = self._deployment.folder / "admin.token"
        token.write_text(self._issue("second-admin", "*", "admin"))
        with _edited(self._deployment.folder / "unidose.toml", lambda text: text.replace("max_deferred = 5", "max_deferred = 4")):
            self._deployment.command("settings", "--apply", "--why", "first act", "--token-file", token)
        self._deployment.command("settings", "--apply", "--why", "second act")
        self.blackout("wipe")
        self._machine.await_ready()
        acts = [entry["act"] for entry in json.loads(self._deployment.command("acts", "--json"))]
        listed = [[act["why"], act.get("by")] for act in acts if str(act.get("why")).endswith(" act")]
        self._trial("acts", "the acts", [["first act", "second-admin"], ["second act", "operator"]], sorted(listed))

    def _look_at_layout(self, laid: Deployment, zones: list[str]) -> None:
        nodes = list(laid.nodes.values())
        zone = {node["name"]: zones[int(node["host"][1:]) - 1] for node in nodes}
        crowded = [place for place, count in Counter((r["cell"], zone[r["name"]]) for r in laid.replicas).items() if count > 2]
        self._trial("layout", f"zones with three of a cell, of {zones}", [], crowded)
        shims = {(node["system"], zone[node["name"]]) for node in nodes if node["role"] == "shim"}
        self._trial("layout", f"the zones of each system's shims, of {zones}", [2] * 4, list(Counter(system for system, _ in shims).values()))
        for bundle in (laid.folder / "bundles").iterdir():
            secret = {path.stem for path in bundle.rglob("*") if path.is_file() and (path.suffix == ".key" or re.search(f"PRIVATE KEY|{re.escape(laid.token)}", path.read_text()))}
            self._trial("layout", f"others' secrets in {bundle}", [], sorted(secret - {node["name"] for node in nodes if node["host"] == bundle.name}))

    def _expect_members(self, what: str, names: str, body: dict[str, Any]) -> None:
        self._trial("names", f"the members of {what}", names.split(), [name for name in names.split() if name in body])

    def _will_not_start(self, name: str) -> bool:
        self._machine.start(name)
        ended = comes_true(lambda: self._machine.ended([name]), 10)
        self._machine.kill(name, may_have_ended=True)
        return ended

    def _ack(self, message: str, tls: ssl.SSLContext) -> str:
        """Returns the first ACK's code, after sending again for as long as that asks for it."""
        for replica in self._deployment.replicas * 4:
            code = _exchange(replica["mllp"], tls, f"\x0b{message}\x1c\r").partition("MSA|")[2][:2]
            if code not in ("AR", "CR"):
                break
        return code


def _exchange(address: str, tls: ssl.SSLContext, text: str) -> str:
    host, port = address.split(":")
    with contextlib.suppress(OSError), tls.wrap_socket(create_connection((host, int(port)), 12), server_hostname=host) as link:
        link.sendall(text.encode())
        return link.recv(65536).decode()
    return ""


@contextlib.contextmanager
def _edited(path: Path, edit: Callable[[str], str]) -> Iterator[None]:
    first = path.read_bytes()
    path.write_bytes(changed := edit(first.decode("latin-1")).encode("latin-1"))
    assert changed != first, f"found nothing to edit in {path}"
    try:
        yield
    finally:
        path.write_bytes(first)


def _of_the_future(label: str) -> str:
    """A label's second line is the checksum of its first."""
    first = re.sub(r"\d+", "999", label.splitlines()[0], count=1)
    return f"{first}\n{zlib.crc32(first.encode()):08x}\n"


def _contents(folder: Path) -> set[tuple[str, bytes]]:
    return {(str(path), hashlib.sha256(path.read_bytes()).digest()) for path in folder.rglob("*") if path.is_file()}
