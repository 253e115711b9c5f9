"""A deployment folder, as `unidose nodes --json` describes it."""

import json
import ssl
import subprocess
import tomllib
import urllib.request

OPERATOR = "operator"  # The name of the token that `unidose init` writes.


class Deployment:
    def __init__(self, binary, folder):
        self.binary, self.folder = str(binary), folder
        listing = json.loads(self.command("nodes", "--json"))
        self.config = tomllib.loads((folder / "unidose.toml").read_text())
        self.token = listing["token"]
        self.tokens = {OPERATOR: self.token}  # By name. A revoked one stays, so that clients go on using it.
        self.tls = ssl.create_default_context(cafile=listing["ca"])
        self.nodes = {node["name"]: node for node in listing["nodes"]}
        self.replicas = [node for node in listing["nodes"] if node["role"] == "replica"]
        self.machines = [node for node in listing["nodes"] if node["role"] in ("replica", "spare")]
        self.has_spares = len(self.machines) > len(self.replicas)  # The replicas are then those that held the names when last asked.
        self.names = {replica["name"]: replica["name"] for replica in self.replicas}  # The one that each of those holds.
        self.entrances = self.machines if self.has_spares else self.replicas  # Those that the ward and the canaries send to.
        self.retired = {}  # By cell: a copy of the folder from when it had that cell.
        self.cells = sorted({replica["cell"] for replica in self.replicas})

    def command(self, verb, *args):
        """Runs `unidose VERB DIR ARGS` and returns what it printed."""
        return _run([self.binary, verb, self.folder, *map(str, args)])

    def export(self, cell: str, *args: str) -> str:
        return _run([self.binary, "export", self.retired.get(cell, self.folder), "--cell", cell, *args])

    def issue_token(self, name):
        argv = [self.binary, "token", "issue", self.folder, name, "--hospital", "*", "--role", "ordering,reading"]
        self.tokens = self.tokens | {name: _run(argv).strip()}

    def revoke_token(self, name):
        _run([self.binary, "token", "revoke", self.folder, name])

    def ask(self, replica, path):
        """Returns the body of a replica's 200, or None."""
        request = urllib.request.Request(replica["url"] + path, headers={"Authorization": "Bearer " + self.token})
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls))
        try:
            with opener.open(request, timeout=1) as answer:
                return answer.read()
        except OSError:
            return None

    def leader_first(self, cell):
        """Returns the names of a cell's replicas, with any that says it leads in front."""
        def follows(replica):
            return json.loads(self.ask(replica, "/v1/status") or "{}").get("role") != "leader"
        return [r["name"] for r in sorted((r for r in self.replicas if r["cell"] == cell), key=follows)]


def _run(argv):
    done = subprocess.run(argv, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"unidose {argv[1]} failed: {done.stderr.strip()}")
    return done.stdout
