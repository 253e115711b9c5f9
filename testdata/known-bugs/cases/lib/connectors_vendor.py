"""A vendor's REST API exactly as deploy/mapping.toml describes it, and a deployment that calls it."""
import http.server
import urllib.parse

from running import *


def iso(seconds=0):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + seconds))


class Vendor:
    """It performs each request that it gets, and repeats the call's id in every response. Drugs that end in 3 are controlled.
    before(system, call, body) may answer in its place, with (status, body), or hang up, with "drop"."""

    def __init__(self, port=PORT + 300, before=None):
        self.port, self.before, self.lock, self.acts, self.seen, self.counts = port, before, threading.Lock(), [], [], collections.Counter()
        vendor = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(*_):
                pass

            def do_GET(h):
                url = urllib.parse.urlsplit(h.path)
                raw, parts = h.rfile.read(int(h.headers.get("Content-Length", 0))), url.path.split("/")
                body = json.loads(raw) if raw else {}
                call = body.get("reference") or dict(urllib.parse.parse_qsl(url.query)).get("reference", "")
                system = "formulary" if "catalog" in parts else {"dispenses": "cabinet", "charges": "billing", "ledger": "register"}[parts[-1]]
                vendor.seen.append((time.time(), system, call, body))
                answer = vendor.before and vendor.before(system, call, body) or vendor.act(system, call, parts, body)
                if answer == "drop":
                    h.close_connection = True
                    return
                text = json.dumps({"reference": call, **answer[1]}).encode()
                h.wfile.write(f"HTTP/1.1 {answer[0]} X\r\nContent-Type: application/json\r\nContent-Length: {len(text)}\r\n\r\n".encode() + text)
            do_POST = do_GET

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 1024

            def handle_error(*_):
                pass
        threading.Thread(target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()

    def act(self, system, call, parts, body):
        with self.lock:
            if system == "formulary":
                return 200, {"id": call, "limits": {"daily": 99}, "conflicts": [], "scheduled": parts[-1].endswith("3"), "unitPrice": 5}
            result, place = {"id": f"v{len(self.acts)}"}, (system, parts[-2], body["ndc"])
            self.counts[place] += body["amount"] if system == "cabinet" else 1
            result.update({"cabinet": {"onHand": 9999 - self.counts[place]}, "register": {"line": self.counts[place]}}.get(system, {}))
            self.acts.append((system, call, body, result, time.time()))
            return 201, result

    def outside(self, *systems, edit=lambda text: text, words=""):
        """The flags of init that put those systems here, with the example mapping."""
        text = Path("deploy/mapping.toml").read_text().replace('Authorization = {file = "secrets/vendor"}, ', "")
        (SCRATCH / "mapping.toml").write_text(edit(text))
        return [word for system in systems for word in ("--outside", f"{system}=127.0.0.1:{self.port},rest={SCRATCH}/mapping.toml{words}")]


def state(answer):
    record = answer[1].get("order", answer[1])
    return " ".join(str(word) for word in (answer[0], record.get("state"), record.get("reason")) if word is not None)


def together(*functions):
    results = [None] * len(functions)
    threads = [threading.Thread(target=lambda i=i, f=f: results.__setitem__(i, f())) for i, f in enumerate(functions)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return results
