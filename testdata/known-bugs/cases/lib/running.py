"""A deployment whose nodes can each be started on another executable, with a load and a checker for it."""
import bisect  # noqa: F401
import random
import re
import signal  # noqa: F401
from urllib.parse import urlsplit

from cell import *

os.environ.setdefault("GOMAXPROCS", "2")
CONTROL = "--control" in sys.argv
PLACE = SCRATCH / "backups"
URL = f"file://{PLACE}"
FINAL = ("dispensed", "rejected", "failed")


def said(result):
    return (result.stdout + result.stderr).strip().replace(str(SCRATCH), "")


def must(result):
    if result.returncode:
        no_verdict(" ".join(map(str, result.args[1:2])) + ": " + said(result)[-700:])
    return result


def release(commit):
    """The executable of an earlier commit: from the folder UNIDOSE_RELEASES, or else built from this checkout's history."""
    ready = Path(os.environ.get("UNIDOSE_RELEASES", SCRATCH)) / f"unidose-{commit}"
    if not ready.exists():
        source, ready = SCRATCH / f"source-{commit}", SCRATCH / f"unidose-{commit}"
        source.mkdir()
        if subprocess.run(f"git archive {commit} | tar -x -C {source} && cd {source} && go build -o {ready} ./cmd/unidose", shell=True).returncode:
            no_verdict(f"{commit} can't be built")
    return str(ready)


class Deployment(Cell):
    def __init__(self, *flags, on=None, settle=True):
        self.first, self.newest = on, binary()
        super().__init__(*flags, settle=settle)
        self.unidose, self.first = on or self.newest, None

    def cli(self, command, *flags, home=None, timeout=None):
        return subprocess.run([self.first or self.unidose, *command.split(), home or self.home, *map(str, flags)], capture_output=True, text=True, timeout=timeout)

    def spawn(self, command, *flags):
        return subprocess.Popen([self.unidose, *command.split(), self.home, *map(str, flags)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def reread(self):
        layout = json.loads(must(self.cli("nodes", "--json")).stdout)
        self.nodes, self.token = {node["name"]: node for node in layout["nodes"]}, layout["token"]
        self.trust = ssl.create_default_context(cafile=layout["ca"])

    def named(self, *roles, cell=None):
        return [name for name, node in self.nodes.items() if node["role"] in roles and cell in (None, node.get("cell"))]

    def edit(self, old, new, count=-1):
        text = self.config.read_text()
        assert old in text, old
        self.write(text.replace(old, new, count))

    def write(self, text):
        (self.home / "draft").write_text(text)
        (self.home / "draft").replace(self.config)

    def start(self, *names, home=None):
        for name in names or [name for name in self.nodes if name not in self.running]:
            command = [self.unidose] + [str(home) if home and word == str(self.home) else word for word in self.nodes[name]["command"][1:]]
            self.running[name] = subprocess.Popen(command, stdout=open(SCRATCH / f"{name}.log", "a"), stderr=subprocess.STDOUT)  # noqa: SIM115

    def output(self, name):
        return (SCRATCH / f"{name}.log").read_text().replace(str(SCRATCH), "")

    def stop(self, *names):
        for name in names:
            self.running[name].terminate()
        for name in names:
            self.running.pop(name).wait()

    def ended(self):
        return {name: self.output(name)[-600:] for name, process in self.running.items() if process.poll() is not None and name in self.nodes}

    def up(self, seconds=40):
        self.start()
        if not self.ready(*self.named("replica"), seconds=seconds):
            no_verdict(f"the deployment does not start: {said(self.cli('status'))} {self.ended()}")
        return self

    def ask(self, method, path, body=None, at=None, wait=10, token=None):
        """Follows redirects."""
        address = self.nodes[at or random.choice(self.named("replica"))]["url"][8:]
        for _ in range(4):
            connection = http.client.HTTPSConnection(address, context=self.trust, timeout=wait + 3)
            try:
                connection.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {token or self.token}", "Content-Type": "application/json", "Prefer": f"wait={wait}"})
                answer = connection.getresponse()
                text = answer.read()
                if answer.status != 307:
                    return answer.status, json.loads(text) if text[:1] in b"{[" and text else {}
                address = urlsplit(answer.getheader("Location")).netloc
            except (OSError, http.client.HTTPException):
                return 0, {}
            finally:
                connection.close()
        return 307, {}

    def place(self, hospital, order_id, body, **options):
        return self.ask("PUT", f"/v1/hospitals/{hospital}/orders/{order_id}", body, **options)

    def actions(self, system):
        """Every instance's."""
        return [dict(action, log=path.stem) for name in self.named("standin") for path in sorted(self.data(name).glob(f"{system}*.jsonl"))
                for action in map(json.loads, path.open()) if "reply" in action]

    def lose_disks(self, *names):
        names = names or self.named("replica", "shim")
        self.kill(*[name for name in names if name in self.running])
        for name in names:
            shutil.rmtree(self.data(name), ignore_errors=True)
            for marker in (SCRATCH / "markers").rglob(f"*{name}*"):
                shutil.rmtree(marker) if marker.is_dir() else marker.unlink()

    def await_fence(self, *cells):
        for _ in range(100):
            text = said(self.cli("status"))
            if all(f"Cell {cell} is fenced" in text for cell in cells) and text.count("leader") >= len({n.get("cell") for n in self.nodes.values()} - {None}):
                return
            time.sleep(0.3)
        no_verdict(f"not fenced: {text} {self.ended()}")

    def restart_systems(self):
        self.kill(*self.named("standin"))
        self.start(*self.named("standin"))
        time.sleep(0.5)

    def unfence(self, cell, *more):
        return self.cli("unfence", cell, "--why", "restored", *[word for name in self.named("standin") for word in ("--logs", self.data(name))], *more)


class Load:
    """Orders, resends and reads for some hospitals. With ward set, cancellations and overrides too."""
    DRUGS = ["d0010", "d0011", "d0003", "d0001", "d0007", "d0099", "d0030", "d0031", "d0063", "d0004"]  # noqa: RUF012

    def __init__(self, deployment, hospitals, clients=12, ward=False):
        self.d, self.hospitals, self.ward, self.history, self.sent, self.ids, self.rejected = deployment, hospitals, ward, [], {}, [], []
        self.going, self.paused, self.began, self.local = True, False, time.time(), threading.local()
        self.threads = [threading.Thread(target=self.client, args=[n], daemon=True) for n in range(clients)]
        for thread in self.threads:
            thread.start()

    def request(self, method, path, body=None, wait=2):
        address, links = self.d.nodes[random.choice(self.d.named("replica"))]["url"][8:], self.local.__dict__
        for _ in range(4):
            try:
                link = links[address] = links.get(address) or http.client.HTTPSConnection(address, context=self.d.trust, timeout=6)
                link.request(method, path, body and json.dumps(body), {"Authorization": "Bearer " + self.d.token, "Content-Type": "application/json", "Prefer": f"wait={wait}"})
                answer = link.getresponse()
                text = answer.read()
                if answer.status != 307:
                    return answer.status, json.loads(text)
                address = urlsplit(answer.getheader("Location")).netloc
            except Exception:  # noqa: BLE001
                links.pop(address, None)
                return 0, {}
        return 307, {}

    def do(self, op, key, method, path, body=None, wait=2):
        began = time.time()
        status, answer = self.request(method, f"/v1/hospitals/{key[0]}/{path}", body, wait)
        self.history.append((op, key, began, time.time(), status, answer))
        return answer

    def client(self, n):
        R, count = random.Random(), 0
        while self.going:
            time.sleep(.02)
            if self.paused:
                continue
            x, patient = R.random(), "q%d" % (int((time.time() - self.began) * .7) + R.randrange(20))  # noqa: UP031
            if x < .55 or not self.ids:
                count += 1
                key = R.choice(self.hospitals), f"o{n}-{count}"
                self.sent[key] = order(patient, R.choice(self.DRUGS), R.choice([1, 2, 3, 4]), "c%d" % R.randrange(6))  # noqa: UP031
                self.ids.append(key)
                if self.ward and R.random() < .05:
                    self.do("cancel", key, "PUT", f"orders/{key[1]}/cancellation", {"why": "early"}, 0)
                if self.do("put", key, "PUT", "orders/" + key[1], self.sent[key], R.choice([0, 1, 1])).get("state") == "rejected":
                    self.rejected.append(key)
            elif x < .6 and self.ward:
                key = R.choice(self.ids[-20:] + self.rejected[-5:])
                self.do("cancel", key, "PUT", f"orders/{key[1]}/cancellation", {"why": "w"}, 1)
            elif x < .7 and self.ward and self.rejected:
                key = R.choice(self.rejected)
                if self.do("put", (key[0], key[1] + "~o"), "PUT", f"orders/{key[1]}/override", {"why": "v"}, 1).get("state") == "rejected":
                    self.rejected.append((key[0], key[1] + "~o"))
            elif x < .8:
                key = R.choice(self.ids)
                self.do("put", key, "PUT", "orders/" + key[1], self.sent[key], 0)
            elif x < .9:
                key = R.choice(self.ids)
                self.do("get", key, "GET", "orders/" + key[1])
            else:
                self.do("doses", (R.choice(self.hospitals), patient), "GET", f"patients/{patient}/doses", wait=1)

    def stop(self):
        self.going = False
        for thread in self.threads:
            thread.join()

    def listed(self, hospital, query=""):
        found, after = [], ""
        for _ in range(600):
            status, page = self.request("GET", f"/v1/hospitals/{hospital}/orders?limit=100{query}" + (after and "&after=" + after))
            if status != 200:
                time.sleep(.05)
                continue
            found, after = found + page["orders"], page.get("next")
            if not after:
                return found
        no_verdict(f"{hospital} can't be listed: {status} {page} {said(self.d.cli('status'))}")

    def check(self, lost=()):
        """Returns what is wrong, by kind. lost has the spans of time that a restore has lost."""
        self.stop()
        bad, d = collections.defaultdict(list), self.d
        for _ in range(80):
            waiting = [x for h in self.hospitals for state in ("pending", "in_doubt") for x in self.listed(h, "&state=" + state)]
            if not waiting:
                break
            time.sleep(.5)
        else:
            bad["unfinished"] = waiting
        records, lines = {}, {}
        for h in self.hospitals:
            for x in self.listed(h):
                if (h, x["order_id"]) in records:
                    bad["listed twice"].append(x)
                records[h, x["order_id"]] = x
            for state in FINAL:
                if {x["order_id"] for x in self.listed(h, "&state=" + state)} != {k[1] for k, x in records.items() if k[0] == h and x["state"] == state}:
                    bad["list by state"].append((h, state))
            for patient in list({x["patient"] for k, x in records.items() if k[0] == h})[:15]:
                if sorted(x["order_id"] for x in self.listed(h, "&patient=" + patient)) != sorted(k[1] for k, x in records.items() if k[0] == h and x["patient"] == patient):
                    bad["list by patient"].append((h, patient))
        for system in SYSTEMS:
            for action in d.actions(system):
                key = action["request"]["hospital"], action["request"]["order_id"]
                if key[0] not in self.hospitals or lost and system == "formulary":
                    continue
                if (system, key) in lines:
                    bad["twice"].append((lines[system, key], action))
                if key not in records:
                    bad["no record"].append(action)
                lines[system, key] = action
        charts = collections.defaultdict(list)
        for key, x in sorted(records.items(), key=lambda item: (item[1].get("moves", 0), item[1].get("position", 0))):
            n, waived, first = int(x["drug"][1:]), set(), key[1]
            while first.endswith("~o"):
                first = first[:-2]
                waived.add(records.get((key[0], first), {}).get("reason"))
            if x["state"] not in ("dispensed", "rejected"):
                if x["state"] == "failed" and ("cabinet", key) in lines:
                    bad["failed but released"].append(x)
                continue
            chart = charts[key[0], x["patient"]]
            total = x["quantity"] + sum(dose["quantity"] for dose in chart if dose["drug"] == x["drug"])
            reason = ("not_on_formulary" if n % 100 == 99 else "interaction" if n % 20 in (10, 11) and any(int(dose["drug"][1:]) == n ^ 1 for dose in chart) and "interaction" not in waived
                      else "dose_limit" if total > 4 + 4 * (n % 5) and "dose_limit" not in waived else None)
            if (x.get("reason") != reason or not reason and x.get("daily_total") != total) and not (lost and x["state"] == "rejected"):
                bad["serial"].append((reason, total, x))
            wanted = set() if x["state"] == "rejected" else {"cabinet"} | ({"billing"} if n % 7 else set()) | ({"register"} if n % 10 == 3 else set())
            replies = {s: r for s, r in x.get("replies", {}).items() if s in SYSTEMS and (not lost or s != "formulary")}
            if {s: lines[s, key]["reply"] for s in SYSTEMS if (s, key) in lines} != replies or set(replies) - {"formulary"} != wanted:
                bad["replies"].append(x)
            if x["state"] == "dispensed":
                chart.append(x)
        for (h, patient), chart in charts.items():
            for _ in range(5):
                status, answer = self.request("GET", f"/v1/hospitals/{h}/patients/{patient}/doses")
                if status == 200:
                    break
            if sorted(x["order_id"] for x in answer.get("doses", [])) != sorted(x["order_id"] for x in chart):
                bad["chart"].append((h, patient, status, answer, [x["order_id"] for x in chart]))
        seen = {}
        for op, key, began, ended, status, answer in sorted(self.history, key=lambda event: event[3]):
            forgotten = any(a - 2 <= ended and began <= b for a, b in lost)
            x = answer.get("order", answer)
            if op in ("put", "get") and status in (200, 202, 424):
                if forgotten:
                    if x["state"] == "dispensed" and records.get(key, {}).get("replies") != x["replies"]:
                        bad["dispensed and lost"].append((x, records.get(key)))
                    continue
                seen.setdefault(key, ended)
                if key not in records:
                    bad["lost"].append(x)
                elif x["state"] in FINAL and x != records[key]:
                    bad["final changed"].append((x, records[key]))
                elif any(x[f] != records[key].get(f) for f in ("position", "admitted_at", "placed_by") if f in x):
                    bad["changed"].append((x, records[key]))
            if op == "get" and status == 404 and seen.get(key, 1e18) < began:
                bad["stale get"].append(key)
            if status in (400, 401, 403, 422, 500):
                bad[f"status {status}"].append((op, key, answer))
            if op == "cancel" and not forgotten:
                released = any(("cabinet", (key[0], key[1] + "~o" * j)) in lines for j in range(3))
                if status == 200 and released or status == 409 and not released:
                    bad["cancel"].append((key, status, answer))
        exported = collections.Counter((x["hospital"], x["order_id"]) for cell in {n.get("cell") for n in d.nodes.values()} - {None}
                                       for x in map(json.loads, d.cli("export", "--cell", cell).stdout.splitlines()) if "order_id" in x)
        wrong = [(key, exported[key]) for key, x in records.items() if x["state"] in FINAL and (exported[key] == 0 or exported[key] > 1 and not lost)]
        incidents = json.loads(d.cli("incidents", "--json").stdout or "[]")
        for kind, found in ("export", wrong), ("incidents", incidents), ("ended", list(d.ended().items())):
            if found:
                bad[kind] = found
        print(len(records), dict(collections.Counter((x["state"], x.get("reason")) for x in records.values())), dict(collections.Counter(event[4] for event in self.history)))
        errors = collections.Counter(re.sub(r"\d+", "N", line)[:220] for name in d.nodes if (SCRATCH / f"{name}.log").exists() for line in d.output(name).splitlines() if re.search("ERROR|panic|diverg", line) and "is fenced" not in line)
        for error in errors.most_common(6):
            print("  logged", error)
        for kind, found in bad.items():
            print("BAD", kind, len(found), str(found[0])[:1500])
        self.records = records
        return bad


class Controller:
    """A cabinet controller with `settle`, which speaks the protocol `lines`. It breaks down for good once it has performed the order `fatal`."""

    def __init__(self, port, fatal=None):
        self.fatal, self.replies, self.voided, self.released, self.links = fatal, {}, set(), [], []
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        try:
            while True:
                self.links.append(self.listener.accept()[0])
                threading.Thread(target=self.attend, args=[self.links[-1]], daemon=True).start()
        except OSError:
            pass

    def attend(self, link):
        try:
            for message in map(json.loads, link.makefile("rb")):
                call = message.get("call") or message["settle"]
                if "settle" in message and call not in self.replies:
                    self.voided.add(call)
                elif "request" in message:
                    if call in self.voided:
                        continue
                    self.released.append(message["request"]["order_id"])
                    self.replies[call] = {"ref": os.urandom(8).hex(), "released": True, "remaining": 1000 - len(self.released)}
                    if message["request"]["order_id"] == self.fatal:
                        return self.switch_off()
                link.sendall(json.dumps({"call": call, **({"reply": self.replies[call]} if call in self.replies else {"void": True})}).encode() + b"\n")
        except OSError:
            pass

    def switch_off(self):
        for end in [self.listener] + self.links:
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
        self.listener.close()


def guides_build():
    """The pharmacy with rules 1, exactly as "Adding a check to the pharmacy" in docs/library.md makes it. The checkout is not changed."""
    if "UNIDOSE_RULES_1" in os.environ:
        return os.environ["UNIDOSE_RULES_1"]
    code = re.findall(r"```go\n(.*?)```", Path("docs/library.md").read_text().split("# Adding a check to the pharmacy\n")[1], re.DOTALL)
    rules = Path("pharmacy/rules.go").read_text().replace("\tCalls: []once.AnyCall{formulary, cabinet, billing, register},\n", code[1], 1).replace("\t// 2. ", code[2] + "\t// 2. ", 1)
    (SCRATCH / "rules.go").write_text(rules)
    (SCRATCH / "allergies.go").write_text(code[0])
    (SCRATCH / "overlay.json").write_text(json.dumps({"Replace": {f"pharmacy/{name}": str(SCRATCH / name) for name in ("rules.go", "allergies.go")}}))
    if subprocess.run(["go", "build", "-overlay", SCRATCH / "overlay.json", "-o", SCRATCH / "unidose-rules-1", "./cmd/unidose"], env={**os.environ, "GOMAXPROCS": "8"}).returncode:
        no_verdict("the guide's build fails")
    return str(SCRATCH / "unidose-rules-1")


def roll(deployment, executable, *names):
    """Steps 2 and 3 of docs/operating/upgrades.md."""
    deployment.unidose = executable
    for name in names or deployment.named("replica") + deployment.named("shim"):
        deployment.stop(name)
        deployment.start(name)
        for _ in range(100 if deployment.nodes[name]["role"] == "replica" else 0):
            if deployment.http("GET", "/readyz", at=name, wait=1)[0] == 200 or deployment.running[name].poll() is not None:
                break
            time.sleep(0.1)
        time.sleep(0.3)


ALLERGIES = f"""
[[system]]
name = "allergies"
address = "127.0.0.1:{PORT + 25}"
ordered = true
settle = true

  [[system.shim]]
  name = "shim-allergies"
  data = "data/shim-allergies"

  [system.standin]
  name = "standin-allergies"
  data = "data/standin-allergies"
"""


def add_allergies(deployment):
    deployment.write(deployment.config.read_text() + ALLERGIES)
    must(deployment.cli("keys", "shim-allergies"))
    deployment.reread()
    deployment.start("standin-allergies", "shim-allergies")


class OnHosts(Deployment):
    """A deployment that is laid out from a hosts file. Each host is a loopback address, and runs its nodes from its own copy of its bundle."""

    def __init__(self, hosts, *flags, **options):
        (SCRATCH / "hosts.toml").write_text(hosts)
        super().__init__("--hosts", SCRATCH / "hosts.toml", "--data", SCRATCH / "disks", *flags, **options)
        self.hand_out()

    def hand_out(self):
        must(self.cli("bundle"))
        for path in (self.home / "bundles").rglob("*"):
            copy = SCRATCH / "etc" / path.relative_to(self.home / "bundles")
            if path.is_file():
                copy.parent.mkdir(parents=True, exist_ok=True)
                Path(shutil.copy(path, SCRATCH / "draft")).replace(copy)

    def etc(self, name):
        return SCRATCH / "etc" / self.nodes[name]["host"]

    def start(self, *names):
        for name in names or [name for name in self.nodes if name not in self.running]:
            super().start(name, home=self.etc(name))

    def found(self):
        self.start()
        self.cli("found")
        return self.up()
