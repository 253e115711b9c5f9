"""One deployment of real processes on loopback, for scripts that play a fault step by step.

Run a script from the project's root. UNIDOSE_BIN skips the build, and BASE_PORT moves the 400 ports that it may use.
"""
import atexit
import collections
import http.client
import json
import os
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from datetime import UTC, datetime, timezone  # noqa: F401
from pathlib import Path

_scratch = tempfile.TemporaryDirectory(prefix="repro-")
SCRATCH = Path(_scratch.name)
REPLICAS = ["a1", "a2", "a3", "a4", "a5"]
SYSTEMS = ["formulary", "cabinet", "billing", "register"]
SHIMS = [f"shim-{system}" for system in SYSTEMS]
PORT = int(os.environ.get("BASE_PORT", 26000))  # noqa: PLW1508


def verdict(holds, figure):
    """Ends the script with 0 if the promise held, and with 1 if the bug showed."""
    print(figure)
    sys.exit(0 if holds else 1)


def no_verdict(why):
    """Ends the script with 2: it never reached the case that it is about."""
    print(f"no verdict: {why}")
    sys.exit(2)


def binary():
    if "UNIDOSE_BIN" in os.environ:
        return os.environ["UNIDOSE_BIN"]
    if subprocess.run(["go", "build", "-o", SCRATCH / "unidose", "./cmd/unidose"]).returncode:  # noqa: PLW1510
        no_verdict("the build fails")
    return str(SCRATCH / "unidose")


def order(patient="p1", drug="d0001", quantity=1, cabinet="c1", **more):
    """d0001 has a daily limit of 8, and d0003 is controlled."""
    now = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    return {"patient": patient, "cabinet": cabinet, "drug": drug, "quantity": quantity, "ordered_at": now, **more}


def vendor_mapping():
    return Path(__file__).with_name("vendor-mapping.toml").read_text()


def unlink(send, path):
    """Undoes a link by send(path), dated as the contract asks. A build that refuses the date is asked without it."""
    answer = send(f"{path}?as_of={datetime.now(UTC).isoformat(timespec='milliseconds')[:-6]}Z")
    return send(path) if answer[0] == 400 else answer


class Cell:
    def __init__(self, *init_flags, settle=True):
        self.unidose, self.home, self.running = binary(), SCRATCH / "cell", {}
        made = self.cli("init", "--base-port", PORT, *init_flags)
        if made.returncode:
            no_verdict(made.stderr.strip().splitlines()[0])
        self.config = self.home / "unidose.toml"
        text = self.config.read_text().replace('"/dev/shm/unidose"', f'"{SCRATCH}/markers"')
        self.config.write_text(text if settle else text.replace("settle = true", "settle = false"))
        layout = json.loads(self.cli("nodes", "--json").stdout)
        self.nodes, self.token = {node["name"]: node for node in layout["nodes"]}, layout["token"]
        self.trust = ssl.create_default_context(cafile=layout["ca"])
        atexit.register(lambda: self.kill(*self.running))

    def cli(self, command, *flags):
        return subprocess.run([self.unidose, command, self.home, *map(str, flags)], capture_output=True, text=True)  # noqa: PLW1510

    def start(self, *names, home=None):
        for name in names or [name for name in self.nodes if name not in self.running]:
            command = [str(home) if home and word == str(self.home) else word for word in self.nodes[name]["command"]]
            self.running[name] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def kill(self, *names):
        for name in names:
            self.running[name].kill()
        for name in names:
            self.running.pop(name).wait()

    def reboot(self):
        shutil.rmtree(SCRATCH / "markers", ignore_errors=True)

    def data(self, name):
        return Path(self.nodes[name]["data"])

    def http(self, method, path, body=None, at="a1", wait=10):
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json", "Prefer": f"wait={wait}"}
        connection = http.client.HTTPSConnection(self.nodes[at]["url"][8:], context=self.trust, timeout=wait + 3)
        try:
            connection.request(method, path, body and json.dumps(body), headers)
            answer = connection.getresponse()
            text = answer.read()
            return answer.status, json.loads(text) if text[:1] in b"{[" and text else {}
        except OSError:
            return 0, {}
        finally:
            connection.close()

    def put(self, order_id, body, **options):
        return self.http("PUT", f"/v1/hospitals/h001/orders/{order_id}", body, **options)

    def ready(self, *names, seconds=15):
        give_up = time.time() + seconds
        while any(self.http("GET", "/readyz", at=name, wait=1)[0] != 200 for name in names or REPLICAS):
            if time.time() > give_up:
                return False
            time.sleep(0.1)
        time.sleep(1)
        return True

    def up(self):
        self.start()
        if not self.ready():
            no_verdict("the cell does not start")
        return self

    def leader(self):
        return next(name for name in REPLICAS if self.http("GET", "/v1/status", at=name)[1].get("role") == "leader")

    def log(self, system):
        return self.data(f"standin-{system}") / f"{system}.jsonl"

    def performed(self, system):
        """How often the system acted, by order id."""
        actions = map(json.loads, self.log(system).open())
        return collections.Counter(action["request"]["order_id"] for action in actions if "reply" in action)

    def load(self, *flags):
        """Starts the product's driver, and returns a function that waits for its report."""
        history = SCRATCH / "history.jsonl"
        command = [self.unidose, "load", self.home, "--history", history, "--json", *map(str, flags)]
        driver = self.running["load"] = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        return lambda: json.loads(driver.communicate()[0])

    def relay(self, system, on_reply):
        """Runs the stand-in behind a relay, which sends on whatever on_reply(line, shim_socket) returns."""
        front, back, home = PORT + 21 + SYSTEMS.index(system), PORT + 150, SCRATCH / "behind"
        home.mkdir()
        text = self.config.read_text().replace(f"127.0.0.1:{front}", f"127.0.0.1:{back}")
        (home / "unidose.toml").write_text(text.replace('data = "data/', f'data = "{self.home}/data/'))
        self.start(f"standin-{system}", home=home)
        time.sleep(0.5)

        def pump(source, sink, change):
            try:
                for line in source.makefile("rb"):
                    sink.sendall(change(line, sink))
                sink.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

        def serve(listener):
            while True:
                shim, outside = listener.accept()[0], socket.create_connection(("127.0.0.1", back))
                for ends in (shim, outside, lambda line, _: line), (outside, shim, on_reply):
                    ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=pump, args=ends, daemon=True).start()

        threading.Thread(target=serve, args=[socket.create_server(("127.0.0.1", front))], daemon=True).start()


def hl7(cell, order_id, control="NW", drug="d0001", at=None, acks="|", charset="", name="TEST^PAT", token=None, more=""):
    """One RDE^O11, for a patient of its own."""
    at = at or time.strftime("%Y%m%d%H%M%S+0000", time.gmtime())
    token = cell.token if token is None else token
    return (f"MSH|^~\\&|EHR|h001|RX||{at}|{token}|RDE^O11|{control}-{order_id}|P|2.5.1|||{acks}||{charset}\r"
            f"PID|1||p-{order_id}||{name}\rPV1|1|I|c1\rORC|{control}|{order_id}|||||||{at}\rRXE||{drug}||||||||1\r{more}")


def frame(text):
    return b"\x0b" + text.encode("cp1252") + b"\x1c\r"


def dial(cell):
    return cell.trust.wrap_socket(socket.create_connection(("127.0.0.1", PORT + 91)), server_hostname="127.0.0.1")


def talk(link, data, quiet=3):
    """The MSA and ERR segments that come back, until the line is quiet or closed."""
    got = b""
    try:
        link.sendall(data)
        link.settimeout(quiet)
        while chunk := link.recv(65536):
            got += chunk
        got += b"\r(closed)"
    except OSError:
        pass
    return " ".join(segment for segment in got.decode("cp1252").split("\r") if segment[:3] in ("MSA", "ERR", "(cl"))
