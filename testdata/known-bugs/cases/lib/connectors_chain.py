"""The chain of examples/checkout: a deployment of checkout that calls one of payments. UNIDOSE_EXAMPLES is a folder with both, built."""
import random
import signal  # noqa: F401
from urllib.parse import urlsplit

from cell import *

os.environ.setdefault("GOMAXPROCS", "2")
CONTROL = "--control" in sys.argv


def iso(seconds=0):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + seconds))


def example(name):
    built = Path(os.environ.get("UNIDOSE_EXAMPLES", SCRATCH)) / name
    if not built.exists() and subprocess.run(["go", "build", "-o", built, f"./examples/{name}"]).returncode:
        no_verdict("the build fails")
    return str(built)


class Service:
    def __init__(self, name, port, *flags, edit=lambda text: text):
        self.name, self.program, self.home, self.running = name, example(name), SCRATCH / f"{name}-run", {}
        made = self.cli("init", "--base-port", port, *flags)
        if made.returncode:
            no_verdict(made.stderr.strip())
        self.config = self.home / f"{name}.toml"
        self.config.write_text(edit(self.config.read_text().replace(f'"/dev/shm/{name}"', f'"{SCRATCH}/markers-{name}"')))
        layout = json.loads(self.cli("nodes", "--json").stdout)
        self.nodes, self.token = {node["name"]: node for node in layout["nodes"]}, layout["token"]
        self.trust = ssl.create_default_context(cafile=layout["ca"])
        atexit.register(lambda: self.kill(*self.running))

    def cli(self, command, *flags):
        return subprocess.run([self.program, *command.split(), self.home, *map(str, flags)], capture_output=True, text=True)

    def named(self, *roles):
        return [name for name, node in self.nodes.items() if node["role"] in roles]

    def start(self, *names):
        for name in names or [name for name in self.nodes if name not in self.running]:
            self.running[name] = subprocess.Popen(self.nodes[name]["command"], stdout=open(SCRATCH / f"{self.name}-{name}.log", "a"), stderr=subprocess.STDOUT)  # noqa: SIM115

    def kill(self, *names):
        for name in names:
            self.running[name].kill()
        for name in names:
            self.running.pop(name).wait()

    def output(self, name):
        return (SCRATCH / f"{self.name}-{name}.log").read_text()

    def ask(self, method, path, body=None, at=None, wait=10):
        address = self.nodes[at or random.choice(self.named("replica"))]["url"][8:]
        for _ in range(4):
            link = http.client.HTTPSConnection(address, context=self.trust, timeout=wait + 3)
            try:
                link.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json", "Prefer": f"wait={wait}"})
                answer = link.getresponse()
                text = answer.read()
                if answer.status != 307:
                    return answer.status, json.loads(text) if text[:1] == b"{" else {}
                address = urlsplit(answer.getheader("Location")).netloc
            except (OSError, http.client.HTTPException):
                return 0, {}
            finally:
                link.close()
        return 307, {}

    def up(self):
        self.start()
        for _ in range(300):
            if all(self.ask("GET", "/readyz", at=name, wait=1)[0] == 200 for name in self.named("replica")):
                time.sleep(1)
                return self
            time.sleep(0.1)
        no_verdict(f"{self.name} does not start")

    def actions(self, system):
        return [action for action in map(json.loads, (Path(self.nodes[f"standin-{system}"]["data"]) / f"{system}.jsonl").open()) if "reply" in action]


def chain(pay_flags=(), shop_flags=(), pay_edit=lambda text: text, shop_edit=lambda text: text):
    pay = Service("payments", PORT, *pay_flags, edit=pay_edit)
    link = f"payments={pay.nodes['a1']['url'][8:]},once,token={pay.home}/token,ca={pay.home}/keys/ca.pem"
    return pay, Service("checkout", PORT + 1000, "--outside", link, *shop_flags, edit=shop_edit)


def purchase(buyer, cents=100, seller=None):
    return {"buyer": buyer, "seller": seller or f"s-{buyer}", "cents": cents, "made_at": iso()}


def buy(shop, id, body, tenant="corner", **options):
    status, answer = shop.ask("PUT", f"/v1/shops/{tenant}/purchases/{id}", body, **options)
    return status, answer.get("purchase", answer) if status == 424 else answer


def state(answer):
    return " ".join(str(word) for word in (answer[0], answer[1].get("state"), answer[1].get("reason")) if word is not None)
