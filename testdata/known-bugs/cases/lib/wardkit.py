"""What the scripts beside this one share: HL7 messages, FHIR requests, and what the cabinet released."""
from cell import *

CONTROL = "--control" in sys.argv


def ts(seconds=0, form="%Y%m%d%H%M%S+0000"):
    return time.strftime(form, time.gmtime(time.time() + seconds))


def iso(seconds=0):
    return ts(seconds, "%Y-%m-%dT%H:%M:%SZ")


def segment(name, **fields):
    """segment("RXE", f2="d0001") fills RXE-2."""
    values = {int(key[1:]): str(value) for key, value in fields.items()}
    first = 2 if name == "MSH" else 1
    return "|".join([name] + [values.get(n, "") for n in range(first, max(values) + 1)]) + "\r"


def msh(cell, **fields):
    usual = {"f2": "^~\\&", "f3": "CPOE", "f4": "h001", "f5": "RX", "f7": ts(), "f8": cell.token, "f9": "RDE^O11", "f10": f"m{time.time_ns() % 10**12}", "f11": "P", "f12": "2.5.1"}
    return segment("MSH", **{**usual, **fields})


def exchange(link, text, acks=1, seconds=14):
    """Sends one message, and returns the MSA and ERR segments of that many ACKs."""
    got = b""
    try:
        link.sendall(text if isinstance(text, bytes) else b"\x0b" + text.encode() + b"\x1c\r")
        link.settimeout(seconds)
        while got.count(b"\x1c\r") < acks and (chunk := link.recv(65536)):
            got += chunk
    except OSError:
        pass
    return " ".join(line for line in got.decode(errors="replace").split("\r") if line[:3] in ("MSA", "ERR"))


def send(cell, text, **options):
    with dial(cell) as link:
        return exchange(link, text, **options)


def request(order_id, **more):
    return {"resourceType": "MedicationRequest", "status": "active", "intent": "order", "identifier": [{"value": order_id}],
            "authoredOn": iso(), "subject": {"reference": f"Patient/p-{order_id}"}, "medicationCodeableConcept": {"coding": [{"code": "d0001"}]},
            "dispenseRequest": {"performer": {"reference": "Organization/c1"}, "quantity": {"value": 1}}, **more}


def fhir(cell, method, path, body=None, hospital="h001", **options):
    return cell.http(method, f"/fhir/{hospital}/{path}", body, **options)


def said(answer):
    status, body = answer
    return f"{status} " + ("; ".join(issue.get("diagnostics", "") for issue in body.get("issue", [])) or str(body.get("status", body.get("total", ""))))


def released(cell, order_id):
    actions = map(json.loads, cell.log("cabinet").open())
    return [action["request"] for action in actions if "reply" in action and action["request"]["order_id"] == order_id]


def ended(cell, order_id, hospital="h001", seconds=25):
    give_up = time.time() + seconds
    while time.time() < give_up:
        record = cell.http("GET", f"/v1/hospitals/{hospital}/orders/{order_id}")[1]
        if record.get("state") in ("dispensed", "rejected", "failed"):
            return record
        time.sleep(0.2)
    no_verdict(f"{order_id} never ended")
