"""The ward's routes of the JSON API, for scripts that play them step by step."""
import re
import signal  # noqa: F401
from concurrent.futures import ThreadPoolExecutor  # noqa: F401

from cell import *

CONTROL = "--control" in sys.argv


def iso(seconds=0):
    return datetime.fromtimestamp(time.time() + seconds, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f")[:-3] + "Z"


def configure(cell, **settings):
    """Sets keys of unidose.toml before the first start."""
    text = cell.config.read_text()
    for key, value in settings.items():
        text = re.sub(rf"(?m)^{key} = .*$", f"{key} = {json.dumps(value)}", text, count=1)
    cell.config.write_text(text)
    return cell


def up(cell):
    """Starts every node, and waits for every cell."""
    cell.start()
    if not cell.ready(*[name for name, node in cell.nodes.items() if node["role"] == "replica"], seconds=40):
        no_verdict("the deployment does not start")
    return cell


def actions(cell, system):
    """The requests that a system has performed, in order."""
    return [line["request"] for line in map(json.loads, cell.log(system).open()) if "reply" in line]


def until(check, seconds=20, every=0.1):
    give_up = time.time() + seconds
    while not (found := check()) and time.time() < give_up:
        time.sleep(every)
    return found


class Ward:
    """One hospital. It keeps a connection for each thread, and follows 307."""

    def __init__(self, cell, hospital="h001", token=None, at="a1"):
        self.cell, self.hospital, self.token, self.local = cell, hospital, token or cell.token, threading.local()
        self.address = cell.nodes[at]["url"][8:]

    def call(self, method, path, body=None, wait=10, address=None):
        links = self.local.__dict__.setdefault("links", {})
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json", "Prefer": f"wait={wait}"}
        address = address or self.address
        for _ in range(4):
            is_old = address in links
            link = links.pop(address, None) or http.client.HTTPSConnection(address, context=self.cell.trust, timeout=wait + 15)
            try:
                if link.sock:
                    link.sock.settimeout(wait + 15)
                link.request(method, f"/v1/hospitals/{self.hospital}/{path}", None if body is None else json.dumps(body), headers)
                answer = link.getresponse()
                text = answer.read()
            except (OSError, http.client.HTTPException):
                link.close()
                if is_old:
                    continue
                break
            links[address] = link
            if answer.status != 307:
                return answer.status, json.loads(text) if text[:1] == b"{" else {}
            address = answer.getheader("Location").split("/")[2]
        return 0, {}

    def get(self, path, **options):
        return self.call("GET", path, **options)

    def put(self, path, body, **options):
        return self.call("PUT", path, body, **options)

    def order(self, order_id, wait=10, **fields):
        return self.put(f"orders/{order_id}", order(**{"ordered_at": iso(), **fields}), wait=wait)

    def prescribe(self, name, **terms):
        usual = {"patient": "p1", "drug": "d0001", "quantity": 1, "start": iso(-60), "end": iso(86400), "as_of": iso()}
        return self.put(f"prescriptions/{name}", {**usual, **terms})

    def link(self, a, b, **options):
        return self.put(f"patients/{a}/same-as/{b}", {"as_of": iso(), "why": "merged"}, **options)


def movement(kind="taken", **fields):
    return {"kind": kind, "patient": "p1", "cabinet": "c1", "drug": "d0003", "quantity": 1, "at": iso(), "by": "nurse", **fields}
