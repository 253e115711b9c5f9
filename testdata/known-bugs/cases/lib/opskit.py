"""A deployment of several cells, with the steps of docs/operating/ and the ward's requests."""
import re
import signal  # noqa: F401
from urllib.parse import urlsplit

from cell import *

CONTROL = "--control" in sys.argv
URL = f"file://{SCRATCH}/backups"


def iso(seconds=0):
    return datetime.fromtimestamp(time.time() + seconds, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f")[:-3] + "Z"


def said(result):
    return (result.stdout + result.stderr).strip().replace(str(SCRATCH), "")


def must(result):
    if result.returncode:
        no_verdict(said(result)[-700:])
    return result


def release(commit):
    return f"{os.environ.get('UNIDOSE_RELEASES', 'releases')}/unidose-{commit}"


class Site(Cell):
    """settings replaces values in unidose.toml, and build names an earlier executable to begin with."""

    def __init__(self, *init_flags, build=None, settle=True, **settings):
        self.unidose, self.home, self.running = build or binary(), SCRATCH / "cell", {}
        must(self.cli("init", "--base-port", PORT, *init_flags))
        self.config = self.home / "unidose.toml"
        text = self.config.read_text().replace('"/dev/shm/unidose"', f'"{SCRATCH}/markers"')
        for key, value in settings.items():
            text = re.sub(rf'(?m)^{key} = .*$', f'{key} = {json.dumps(value)}', text)
        self.config.write_text(text if settle else text.replace("settle = true", "settle = false").replace("store = true", "store = false"))
        self.reread()
        atexit.register(lambda: self.kill(*self.running))

    def reread(self):
        layout = json.loads(must(self.cli("nodes", "--json")).stdout)
        self.nodes, self.token = {**getattr(self, "nodes", {}), **{node["name"]: node for node in layout["nodes"]}}, layout["token"]
        self.trust = ssl.create_default_context(cafile=layout["ca"])

    def cli(self, command, *flags, timeout=120):
        words = [self.unidose, *command.split(), self.home, *map(str, flags)]
        try:
            return subprocess.run(words, capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=timeout)
        except subprocess.TimeoutExpired as late:
            return subprocess.CompletedProcess(words, 124, (late.stdout or b"").decode(), (late.stderr or b"").decode() + "\n(it did not end)")

    def named(self, role, cell=None):
        return [name for name, node in self.nodes.items() if node["role"] in role.split() and cell in (None, node.get("cell"))]

    def start(self, *names):
        for name in names or [name for name in self.nodes if name not in self.running]:
            with open(SCRATCH / f"{name}.log", "ab") as log:
                self.running[name] = subprocess.Popen([self.unidose, *self.nodes[name]["command"][1:]], stdout=log, stderr=log)

    def stop(self, *names):
        for name in names:
            self.running[name].terminate()
        for name in names:
            self.running.pop(name).wait()

    def output(self, name):
        return (SCRATCH / f"{name}.log").read_text()

    def up(self):
        self.start()
        if not self.ready(*self.named("replica"), seconds=40):
            no_verdict("the cells do not start")
        return self

    def call(self, method, path, body=None, at=None, wait=10, patience=20, token=None):
        """Follows redirects, and sends again after 429, 503 or no answer."""
        give_up, turn, address = time.time() + patience, 0, None
        while True:
            doors = [at] if at else [name for name in self.named("replica spare") if name in self.running]
            address = address or self.nodes[doors[turn % len(doors)]]["url"][8:]
            headers = {"Authorization": f"Bearer {token or self.token}", "Content-Type": "application/json", "Prefer": f"wait={wait}"}
            connection, status, answer, location = http.client.HTTPSConnection(address, context=self.trust, timeout=wait + 5), 0, {}, None
            try:
                connection.request(method, path, body and json.dumps(body), headers)
                got = connection.getresponse()
                status, text, location = got.status, got.read(), got.getheader("Location")
                answer = json.loads(text) if text[:1] in (b"{", b"[") else {}
            except (OSError, http.client.HTTPException):
                pass
            finally:
                connection.close()
            if status not in (0, 307, 429, 503) or time.time() > give_up:
                return status, answer
            address, turn = status == 307 and urlsplit(location).netloc, turn + 1
            time.sleep(0.01 if status == 307 else 0.1)

    def ward(self, hospital="h001"):
        return Ward(self, hospital)

    def back_up(self):
        return must(self.cli("backup", "--to", URL))

    def lose(self, *cells):
        """Loses every disk of those cells. The shims keep theirs."""
        machines = [name for cell in cells for name in self.named("replica spare", cell)]
        self.kill(*[name for name in machines if name in self.running])
        for name in machines:
            shutil.rmtree(self.data(name), ignore_errors=True)

    def await_fence(self, *cells):
        for _ in range(100):
            text = said(self.cli("status"))
            if all(f"Cell {cell} is fenced" in text for cell in cells) and "leader" in text:
                return
            time.sleep(0.3)
        no_verdict("the cell is not fenced: " + text)

    def restore(self, *cells):
        must(self.cli("restore", "--from", URL, *(["--cell", cells[0]] if len(cells) == 1 else [])))
        self.start(*[name for cell in cells for name in self.named("replica spare", cell)])
        self.await_fence(*cells)

    def restart_systems(self):
        self.kill(*[name for name in self.named("standin") if name in self.running])
        self.start(*self.named("standin"))
        time.sleep(2)

    def unfence(self, cell, *more):
        folders = [word for name in self.named("standin") for word in ("--logs", self.data(name))]
        return self.cli("unfence", cell, "--why", "restored", *folders, *more)

    def actions(self, system):
        lines = [json.loads(line) for name in self.named("standin") for log in sorted(self.data(name).glob(f"{system}*.jsonl")) for line in log.open()]
        return [line for line in lines if "reply" in line and "request" in line]

    def released(self, order_id):
        return sum(line["request"]["order_id"] == order_id and line["reply"]["released"] for line in self.actions("cabinet"))

    def incidents(self):
        return json.loads(self.cli("incidents", "--json").stdout or "[]")


class Ward:
    """One hospital's requests. Each is kept, so that again(id) resends it unchanged."""

    def __init__(self, site, hospital):
        self.site, self.hospital, self.sent = site, hospital, {}

    def send(self, method, path, body=None, **options):
        return self.site.call(method, f"/v1/hospitals/{self.hospital}/{path}", body, **options)

    def put(self, name, path, body, **options):
        self.sent[name] = path, body
        return self.send("PUT", path, body, **options)

    def again(self, name, **options):
        return self.send("PUT", *self.sent[name], **options)

    def get(self, path, **options):
        return self.send("GET", path, **options)

    def order(self, name, patient="p1", drug="d0001", quantity=1, wait=10, **more):
        return self.put(name, f"orders/{name}", {"patient": patient, "cabinet": "c1", "drug": drug, "quantity": quantity, "ordered_at": iso(), **more}, wait=wait)

    def override(self, name):
        return self.put(name + "~o", f"orders/{name}/override", {"why": "the prescriber insists"})

    def prescribe(self, name, patient="p1", drug="d0001", quantity=1, **more):
        return self.put(name, f"prescriptions/{name}", {"patient": patient, "drug": drug, "quantity": quantity, "start": iso(-60), "end": iso(86400), "as_of": iso(), **more})

    def status(self, name, status, wait=10):
        return self.put(f"{name}/{status}", f"prescriptions/{name}/status", {"status": status, "as_of": iso(), "why": "ward round"}, wait=wait)

    def movement(self, name, kind, patient="p1", drug="d0001", quantity=1, wait=10, **more):
        return self.put(name, f"movements/{name}", {"kind": kind, "patient": patient, "cabinet": "c1", "drug": drug, "quantity": quantity, "at": iso(), "by": "nurse", **more}, wait=wait)

    def link(self, one, other):
        return self.put(f"{one}={other}", f"patients/{one}/same-as/{other}", {"as_of": iso(), "why": "merged"})

    def discharge(self, patient, visit="v1"):
        return self.put(f"{patient}/{visit}", f"patients/{patient}/discharges/{visit}", {"at": iso()})

    def doses(self, patient="p1"):
        return sorted((dose["order_id"], dose["drug"], dose["quantity"]) for dose in self.get(f"patients/{patient}/doses")[1].get("doses", []))

    def events(self, after=None):
        found = []
        while True:
            status, page = self.get("events?limit=200" + (f"&after={after}" if after else ""), wait=0)
            if status != 200 or not page["events"]:
                return status, found, page.get("next", after)
            found, after = found + page["events"], page["next"]


def outcome(answer):
    status, body = answer
    body = body.get("order", body)
    return " ".join(str(word) for word in (status, body.get("state"), body.get("reason"), body.get("effect"), body.get("detail")) if word is not None)
