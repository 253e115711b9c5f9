"""Requests with a token of one's choice."""
import http.client
import json
import subprocess

from cell import SCRATCH, no_verdict


def issue(cell, name, hospitals, roles, *more):
    """Returns a new token, which is also in the file SCRATCH/NAME."""
    made = run(cell, "token", "issue", cell.home, name, "--hospital", hospitals, "--role", roles, *more)
    if made.returncode:
        no_verdict(made.stderr.strip())
    (SCRATCH / name).write_text(made.stdout)
    return made.stdout.strip()


def run(cell, *words):
    return subprocess.run([cell.unidose, *map(str, words)], capture_output=True, text=True)  # noqa: PLW1510


def connect(cell, at="a1", timeout=20):
    return http.client.HTTPSConnection(cell.nodes[at]["url"][8:], context=cell.trust, timeout=timeout)


def ask(cell, method, path, body=None, token=None, at="a1", wait=None, over=None):
    headers = {"Authorization": f"Bearer {token or cell.token}", "Content-Type": "application/json"}
    if wait is not None:
        headers["Prefer"] = f"wait={wait}"
    connection = over or connect(cell, at, (wait or 10) + 8)
    try:
        connection.request(method, path, body if body is None or isinstance(body, bytes) else json.dumps(body), headers)
        answer = connection.getresponse()
        text = answer.read()
        return answer.status, json.loads(text) if text[:1] in (b"{", b"[") else text.decode(errors="replace")
    except (OSError, http.client.HTTPException):
        connection.close()
        return 0, {}
    finally:
        if not over:
            connection.close()


def stream(cell, lines, token=None, at="a1", wait=10):
    """The answers to a few lines, in the order of the lines."""
    connection = connect(cell, at, wait + 20)
    body = b"".join((line if isinstance(line, bytes) else json.dumps(line).encode()) + b"\n" for line in lines)
    connection.request("POST", "/v1/stream", body, {"Authorization": f"Bearer {token or cell.token}", "Content-Type": "application/x-ndjson", "Prefer": f"wait={wait}"})
    answers = [json.loads(line) for line in connection.getresponse().read().splitlines()]
    return sorted(answers, key=lambda answer: answer.get("line", 0))
