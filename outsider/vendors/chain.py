"""A running cell with two cabinets, and what its operator does."""

import json
import re
import subprocess
from collections.abc import Callable
from pathlib import Path

from driver.deployment import Deployment
from driver.machine import Machine

from .vendor import TOKEN, Vendor

DEADLINE_S = 8
HOMES = {"h001": "boston", "h002": "boston", "h003": "west"}
MOVABLE = "h002"
# Boston's server is trusted to name each response's call. West's responses are taken as they come, each on a socket of its own.
PAIRING = {"boston": 'echo = "header:X-Reference"', "west": "unshared = true"}
# A line that ends in the name of an ability is left out without it.
MAPPING = """\
headers = {Authorization = {file = "secret"}}
idempotency = {header = "Idempotency-Key", kept = "24h"} # idempotency
[call.formulary]
method = "GET"
path = "/api/v2/catalog/{drug}?reference={call}"
reply = [{status = [200], fields = {listed = true, max_daily = "/daily", interacts = "/conflicts", controlled = "/scheduled", price_cents = "/price", ref = "/id"}}]
[call.cabinet]
method = "POST"
path = "/api/v2/stations/{cabinet}/dispenses"
body = {reference = "{call}", ndc = "{drug}", amount = "{quantity}"}
not_performed = [401, 429] # not_performed
reply = [
  {status = [200, 201], fields = {released = true, remaining = "/onHand", ref = "/id"}},
  {status = [409], when = {"/error" = "out_of_stock"}, fields = {released = false, remaining = "/onHand", ref = "/id"}},
]
[call.cabinet.lookup] # lookup
path = "/api/v2/dispenses?reference={call}" # lookup
reply = [{status = [200], when = {"/state" = "released"}, fields = {released = true, remaining = "/onHand", ref = "/id"}}] # lookup
"""


class Chain:
    def __init__(self, binary: Path, folder: Path, abilities: list[str], draw_fate: Callable[[], str]) -> None:
        self.folder, self.homes = folder, dict(HOMES)
        self.vendors = {name: Vendor(name, "idempotency" in abilities, draw_fate) for name in ("boston", "west")}
        boston, west = (vendor.address for vendor in self.vendors.values())
        lines = [line for line in MAPPING.splitlines() if line.partition(" # ")[2] in ["", *abilities]]
        for name, pairing in PAIRING.items():
            (folder / f"{name}.toml").write_text("\n".join([pairing, *lines]))
        (folder / "secret").write_text(TOKEN + "\n")
        outside = [f"cabinet/boston={boston},for=h001+h002,rest={folder}/boston.toml", f"cabinet/west={west},rest={folder}/west.toml"]
        outside += [f"formulary={west},repeatable,rest={folder}/west.toml"] * ("repeatable" in abilities)
        subprocess.run([binary, "init", folder / "run", *(f"--outside={system}" for system in outside)], check=True, capture_output=True)
        self.edit(r'deadline = "30s"', f'deadline = "{DEADLINE_S}s"')
        self.edit(r"sockets = 64", "sockets = 16")
        self.deployment = Deployment(binary, folder / "run")
        self.machine = Machine(self.deployment)

    def edit(self, pattern: str, replacement: str) -> None:
        path = self.folder / "run" / "unidose.toml"
        path.write_text(re.sub(pattern, replacement, path.read_text()))

    def reassign(self) -> None:
        """Gives a hospital to the other cabinet, unless the cell declines."""
        self.edit(r'hospitals = \["h001".*', 'hospitals = ["h001"]' if self.homes[MOVABLE] == "boston" else 'hospitals = ["h001", "h002"]')
        systems = [self.deployment.binary, "systems", self.deployment.folder]
        subprocess.run([*systems, "--apply", "--why", "another controller"], capture_output=True, check=False)
        listed = json.loads(subprocess.run([*systems, "--json"], capture_output=True, check=False).stdout)
        self.homes[MOVABLE] = "boston" if any(MOVABLE in instance.get("serves", []) for instance in listed) else "west"

    def readdress(self, name: str) -> None:
        """Gives the same server's other name."""
        vendor = self.vendors[name]
        other = f"{'127.0.0.1' if vendor.address.startswith('localhost') else 'localhost'}:{vendor.server_port}"
        self.edit(re.escape(vendor.address), other)
        vendor.address = other

    def copy_log(self, name: str) -> Path:
        path = self.folder / f"cabinet-{name}.jsonl"
        path.write_text("".join(json.dumps(action) + "\n" for action in list(self.vendors[name].actions)))
        return path

    def reconcile(self, name: str) -> list[str]:
        """Does as `reconcile --guided` asks. Returns the calls that the vendor had been sent by its restart."""
        argv = [self.deployment.binary, "reconcile", self.deployment.folder, "--system", f"cabinet/{name}", "--log", self.copy_log(name), "--guided"]
        said, attested = "", []
        with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as command:
            assert command.stdout is not None
            for line in command.stdout:
                said += line
                if "NOW restart" in line:
                    self.vendors[name].restart()
                    attested = [delivery["call"] for delivery in self.vendors[name].deliveries]
                    print("restarted", file=command.stdin, flush=True)
                elif "NOW copy" in line:
                    self.copy_log(name)
                    print("copied", file=command.stdin, flush=True)
        if command.returncode:
            raise RuntimeError(f"unidose reconcile failed: {said}")
        return attested
