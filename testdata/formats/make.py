#!/usr/bin/env python3
"""Fills a small deployment with a released build, and packs it for e2e/upgrade_test.go.

    testdata/formats/make.py EXECUTABLE ARCHIVE [--spare]

The archive has the deployment's folder as a clean stop left it, and answers.json: the requests
that the build was sent, and what it said. A build that makes backups leaves one in backups/,
from before the last few orders. With --spare, a spare holds the name a5. It uses ports 7400 to 7599.
"""

import json
import re
import signal
import socket
import ssl
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

# A small log keeps the archive small, and slack timing keeps a busy machine from passing for a fault.
SETTINGS = {
    "marker_dir": '"markers"',
    "keep_log_bytes": "1048576",
    "election": '"1s"',
    "silence": '"5s"',
}
STAYING, MOVING = "h001", "h002"


class Deployment:
    def __init__(self, executable: str, folder: Path, has_spare: bool) -> None:
        self.executable, self.folder = executable, folder
        self.has_spare = has_spare
        self.run("init", "--cells", "2", "--hospitals", "2", *(["--spares", "1"] if has_spare else []))
        config = folder / "unidose.toml"
        text = config.read_text()
        for key, value in SETTINGS.items():
            text = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", text)
        if has_spare:
            text = re.sub(r"(?m)^replace_after = .*", 'replace_after = "10s"', text)
        config.write_text(re.sub(r'(?s)(name = "cabinet"\n.*?settle = )true', r"\1false", text, count=1))
        listing = json.loads(self.run("nodes", "--json"))
        self.token: str = listing["token"]
        self.tls = ssl.create_default_context(cafile=listing["ca"])
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.nodes: dict[str, Any] = {node["name"]: node for node in listing["nodes"]}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.homes: dict[str, str] = {STAYING: "a1", MOVING: "b1"}

    def run(self, command: str, *arguments: str) -> str:
        argv = [self.executable, *command.split(), str(self.folder), *arguments]
        return subprocess.run(argv, check=True, stdout=subprocess.PIPE, text=True).stdout

    def start(self, *names: str) -> None:
        for name in names:
            self.processes[name] = subprocess.Popen(self.nodes[name]["command"], stderr=subprocess.DEVNULL)

    def send_signal(self, name: str, number: int) -> None:
        self.processes[name].send_signal(number)

    def stop(self, *names: str, number: int = signal.SIGTERM) -> None:
        for name in names:
            self.send_signal(name, number)
        for name in names:
            self.processes.pop(name).wait()

    def http(self, hospital: str, method: str, path: str, body: Any = None, wait: int = 1) -> tuple[int, Any]:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json", "Prefer": f"wait={wait}"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.nodes[self.homes[hospital]]["url"] + path, data, headers, method=method)
        try:
            with urllib.request.urlopen(request, context=self.tls) as response:
                return response.status, json.load(response)
        except urllib.error.HTTPError as error:
            return error.code, {}
        except OSError:
            return 0, {}

    def hl7(self, hospital: str, message: str) -> str:
        host, port = self.nodes[self.homes[hospital]]["mllp"].split(":")
        with self.tls.wrap_socket(socket.create_connection((host, int(port))), server_hostname=host) as connection:
            connection.sendall(b"\x0b" + message.encode() + b"\x1c\r")
            return connection.recv(1 << 16).decode()


def until(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 30
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"gave up waiting for {what}")
        time.sleep(0.1)


def back_up(d: Deployment) -> bool:
    """Takes a backup between two cancellations, if the build can."""
    if subprocess.run([d.executable, "backup", "--help"], check=False, capture_output=True).returncode:
        return False

    def cancel(order_id: str) -> None:
        path = f"/v1/hospitals/{STAYING}/orders/{order_id}/cancellation"
        until(order_id, lambda: d.http(STAYING, "PUT", path, {"why": "not needed"})[0] == 200)

    cancel("cancelled")
    d.run("backup", "--to", f"file://{d.folder}/backups")
    cancel("cancelled-later")
    return True


class Ward:
    """One hospital's prescriptions, links, discharges and movements."""

    def __init__(self, d: Deployment, stamp: str) -> None:
        self.d, self.stamp = d, stamp
        self.stored: list[str] = []
        self.waiting: list[str] = []

    def put(self, path: str, body: dict[str, Any], status: int = 200) -> None:
        until(path, lambda: self.d.http(STAYING, "PUT", f"/v1/hospitals/{STAYING}/{path}", body)[0] == status)
        (self.stored if status == 200 else self.waiting).append(path)

    def order(self, name: str, patient: str, drug: str, status: int = 200, **more: str) -> None:
        self.put(f"orders/{name}", {"patient": patient, "cabinet": "c-ward", "drug": drug, "quantity": 2, "ordered_at": self.stamp} | more, status)

    def move(self, name: str, kind: str, patient: str, drug: str, status: int = 200, **more: str) -> None:
        body = {"kind": kind, "patient": patient, "cabinet": "c-ward", "drug": drug, "quantity": 1, "at": self.stamp, "by": "n1"}
        self.put(f"movements/{name}", body | more, status)

    def prescribe(self, name: str, patient: str, drug: str, **more: int) -> None:
        end = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 7 * 86400))
        start = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 3600))
        self.put(f"prescriptions/{name}", {"patient": patient, "drug": drug, "quantity": 2, "start": start, "end": end, "as_of": self.stamp} | more)

    def fill(self) -> None:
        dated = {"as_of": self.stamp, "why": "the ward asked"}
        self.prescribe("spaced", "sue", "d0023", every_s=21600)
        self.order("spaced-1", "sue", "d0023", prescription="spaced")
        self.prescribe("complete", "cal", "d0023", max_doses=1)
        self.move("taken", "taken", "cal", "d0023", prescription="complete")
        for status in ("held", "stopped"):
            self.prescribe(status, "sam", "d0004")
            self.put(f"prescriptions/{status}/status", dated | {"status": status})
        self.put("prescriptions/early/status", dated | {"status": "stopped"})
        self.prescribe("discharged", "dan", "d0004")
        self.put("patients/dan/discharges/v1", {"at": self.stamp})
        self.order("linked-1", "lee", "d0005")
        self.order("linked-2", "leigh", "d0005")
        self.put("patients/lee/same-as/leigh", dated)
        self.put("patients/lee/same-as/lou", dated)
        until("the unlink", lambda: self.d.http(STAYING, "DELETE", f"/v1/hospitals/{STAYING}/patients/lee/same-as/lou")[0] == 200)
        self.order("returned-1", "ray", "d0023")
        self.move("returned", "returned", "ray", "d0023", order_id="returned-1")
        self.move("unwitnessed", "wasted", "ray", "d0023", order_id="returned-1")

    def answers(self) -> dict[str, Any]:
        paths = [path.removesuffix("/status") for path in self.stored] + [f"patients/{patient}/doses" for patient in ("cal", "lee", "lou", "ray")]
        reads = {path: self.d.http(STAYING, "GET", f"/v1/hospitals/{STAYING}/{path}") for path in paths}
        for _, body in reads.values():
            body.pop("position", None)  # A read's own.
        return {path: {"status": status, "body": body} for path, (status, body) in reads.items()}


def hand_over(d: Deployment) -> None:
    """Has the spare of cell a take the name a5, whose machine does not return."""
    d.stop("a5", number=signal.SIGKILL)

    def has_caught_up() -> bool:
        d.homes["spare"] = "a-spare1"
        status = d.http("spare", "GET", "/v1/status")[1]
        del d.homes["spare"]
        return bool(status.get("name") == "a5" and status.get("role") != "recovering")

    until("the spare", has_caught_up)


def fill(d: Deployment) -> dict[str, Any]:
    now = time.gmtime()
    stamp, hl7_stamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", now), time.strftime("%Y%m%d%H%M%S+0000", now)
    sent: list[dict[str, Any]] = []

    def place(hospital: str, order_id: str, patient: str, drug: str, quantity: int, state: str) -> None:
        path = f"/v1/hospitals/{hospital}/orders/{order_id}"
        body = {"patient": patient, "cabinet": "c-" + patient, "drug": drug, "quantity": quantity, "ordered_at": stamp}
        until(f"{order_id} to be {state} on {d.executable}", lambda: d.http(hospital, "PUT", path, body)[1].get("state") == state)
        sent.append({"door": "json", "hospital": hospital, "id": order_id, "patient": patient, "text": json.dumps(body)})

    def place_hl7(hospital: str, order_id: str, filler: str) -> None:
        message = (
            f"MSH|^~\\&|cpoe|{hospital}|unidose||{hl7_stamp}|{d.token}|RDE^O11^RDE_O11|m1|P|2.5.1\rPID|1||hal\rPV1|1|I|c1\r"
            f"ORC|NW|{order_id}|{filler}||||||{hl7_stamp}\rRXE||d0003||||||||2\r"
        )
        until(order_id, lambda: "MSA|AA" in d.hl7(hospital, message))
        sent.append({"door": "hl7", "hospital": hospital, "id": order_id, "patient": "hal", "text": message})

    def place_fhir(hospital: str, order_id: str, more: dict[str, Any]) -> None:
        body = {
            "resourceType": "MedicationRequest", "status": "active", "intent": "order", "authoredOn": stamp,
            "identifier": [{"value": order_id}], "subject": {"reference": "Patient/fay"},
            "medicationCodeableConcept": {"coding": [{"code": "d0004"}]},
            "dispenseRequest": {"performer": {"identifier": {"value": "c1"}}, "quantity": {"value": 1}},
        } | more
        until(order_id, lambda: d.http(hospital, "POST", f"/fhir/{hospital}/MedicationRequest", body, 10)[0] in (200, 201))
        sent.append({"door": "fhir", "hospital": hospital, "id": order_id, "patient": "fay", "text": json.dumps(body)})

    def read(hospital: str, what: str) -> Any:
        status, body = d.http(hospital, "GET", f"/v1/hospitals/{hospital}/{what}")
        assert status == 200, (hospital, what, status)
        return body

    d.start(*d.nodes)
    for hospital in d.homes:
        # These fill a block of records, and give each chart several drugs.
        for n in range(18):
            place(hospital, f"o{n}", f"p{n % 3}", f"d{100 + n % 4 * 20 + n % 2 * 3:04}", 1, "dispensed")
        place(hospital, "at-limit", "ann", "d0005", 4, "dispensed")
        place(hospital, "over-limit", "ann", "d0005", 1, "rejected")
        place_hl7(hospital, "hl7-plain", "")
        place_hl7(hospital, "hl7-filled", "f-77")
        place_fhir(hospital, "fhir-plain", {})
        place_fhir(hospital, "fhir-grouped", {"groupIdentifier": {"value": "g-1"}})
    tokens = {name: d.run("token issue", name, "--hospital", STAYING, "--role", "reading").strip() for name in ("kept", "revoked")}
    d.run("token revoke", "revoked")
    d.run("move", MOVING, "a")
    d.homes[MOVING] = "a1"
    place(MOVING, "after-move", "p0", "d0100", 1, "dispensed")

    # A pharmacist says that the cabinet refused, and its late reply says that it did not.
    d.send_signal("standin-cabinet", signal.SIGSTOP)
    place(STAYING, "incident", "ian", "d0005", 4, "in_doubt")
    call = json.loads(d.run("doubts", "--system", "cabinet", "--json"))[0]["call"]
    d.run("resolve", "--call", call, "--performed", "--out-of-stock", "--why", "the bin looked empty")
    d.send_signal("standin-cabinet", signal.SIGCONT)
    until("the incident", lambda: json.loads(d.run("incidents", "--json")))

    ward = Ward(d, stamp)
    ward.fill()
    ward_reads = ward.answers()
    if d.has_spare:
        hand_over(d)

    backed_up = len(sent) if back_up(d) else 0

    d.stop("standin-billing")
    place(STAYING, "unbilled", "una", "d0002", 1, "pending")
    until("its dose", lambda: read(STAYING, "patients/una/doses")["doses"])
    ward.move("unbilled", "taken", "uma", "d0023", 202)

    # The cabinet performs this one, and the reply is lost with its shim.
    d.send_signal("standin-cabinet", signal.SIGSTOP)
    ward.order("doubted", "wes", "d0033", 202)
    place(STAYING, "doubt", "dot", "d0007", 1, "in_doubt")
    d.stop("shim-cabinet", number=signal.SIGKILL)
    d.send_signal("standin-cabinet", signal.SIGCONT)
    d.start("shim-cabinet")
    time.sleep(3)  # An order that came before the shim's new epoch would fail.
    ward.move("behind-a-doubt", "returned", "wes", "d0033", 202, order_id="doubted")
    ward.move("in-its-bin", "taken", "bea", "d0033", 202)
    place(STAYING, "after-doubt", "p1", "d0014", 1, "dispensed")

    # This one's reply comes when the replicas have gone, so only the shim's journal has it.
    d.send_signal("standin-cabinet", signal.SIGSTOP)
    place(STAYING, "journal", "joe", "d0007", 1, "in_doubt")

    d.stop("standin-formulary")
    ward.move("unpriced", "taken", "pia", "d0043", 202)

    for order in sent:
        order["record"] = read(order["hospital"], "orders/" + order["id"])
        if order["record"]["state"] != "in_doubt":  # Nobody can say yet what that patient has had.
            order["doses"] = read(order["hospital"], f"patients/{order['patient']}/doses")["doses"]
    answers = {
        "orders": sent,
        "backed_up": backed_up,
        "ward": ward_reads,
        "waiting": ward.waiting,
        "tokens": tokens,
        "incidents": json.loads(d.run("incidents", "--json")),
        "trail": json.loads(d.run("trail", "--hospital", MOVING, "--patient", "ann", "--json")),
        "acts": json.loads(d.run("acts", "--json")),
    }

    # Cell a stops at once. Cell b stops a replica at a time, so its first two miss the last checkpoint.
    d.stop("a1", "a2", "a3", "a4", "a-spare1" if d.has_spare else "a5")
    for name in ("b1", "b2", "b3", "b4", "b5"):
        d.stop(name)
    d.send_signal("standin-cabinet", signal.SIGCONT)
    time.sleep(1)
    d.stop(*d.processes)
    return answers | {"stopped_at": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())}


def wanted(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    """Leaves out the copies of the executable, the markers, which a reboot takes too, and who ran this."""
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return None if Path(member.name).name in ("builds", "markers", "issued.log", "backed-up") else member


def main(executable: str, archive: str, *flags: str) -> None:
    with tempfile.TemporaryDirectory() as temporary:
        d = Deployment(executable, Path(temporary) / "run", "--spare" in flags)
        try:
            (d.folder / "answers.json").write_text(json.dumps(fill(d), indent=1))
        finally:
            d.stop(*d.processes, number=signal.SIGKILL)
        with tarfile.open(archive, "w:gz") as packed:
            packed.add(d.folder, ".", filter=wanted)


if __name__ == "__main__":
    main(*sys.argv[1:])
