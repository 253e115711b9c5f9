"""How each door is told of a deed, and what its answer means. A deed is a dict, whose times are Unix seconds."""

import http.client
import json
import re
import time
from typing import Any

from driver.doors import Doors

Deed = dict[str, Any]
Call = tuple[str, str, dict[str, Any] | None]
# The vocabulary gives Q6H these, so that a course takes seconds.
EVERY_S, EARLY_S = 3, 1
VOCABULARY = f'\n[[vocabulary]]\nhospitals = ["*"]\nprofile = true\nschedules = {{Q6H = {{every = "{EVERY_S}s", early = "{EARLY_S}s"}}}}\n'
DONE, REFUSED, AGAIN = "done", "refused", "again"


def _iso(second: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(second))


def _stamp(second: int) -> str:
    return time.strftime("%Y%m%d%H%M%S+0000", time.gmtime(second))


def _some(deed: Deed, *names: str) -> Deed:
    return {name: deed[name] for name in names if name in deed}


def _json(d: Deed) -> Call:
    at, dose = _iso(d["at"]), _some(d, "patient", "cabinet", "drug", "quantity", "prescription")
    match d["op"]:
        case "terms":
            span = {"start": _iso(d["start"]), "end": _iso(d["start"] + 3600), "every_s": EVERY_S, "early_s": EARLY_S}
            return "PUT", f"prescriptions/{d['id']}", _some(d, "patient", "drug", "quantity", "max_doses") | span | {"as_of": at}
        case "status":
            return "PUT", f"prescriptions/{d['id']}/status", {"status": d["status"], "as_of": at, "why": "review"}
        case "dose":
            return "PUT", f"orders/{d['id']}", dose | {"ordered_at": at}
        case "link":
            return "PUT", f"patients/{d['patient']}/same-as/{d['other']}", {"as_of": at, "why": "merged"}
        case "discharge":
            return "PUT", f"patients/{d['patient']}/discharges/{d['id']}", {"at": at}
    return "PUT", f"movements/{d['id']}", dose | _some(d, "kind", "witness", "order_id") | {"at": at, "by": "n17"}


def _fhir(d: Deed) -> Call:
    at, subject = _iso(d["at"]), {"reference": "Patient/" + d["patient"]}
    if d["op"] == "link":
        return "PUT", "Patient/" + d["patient"], {"resourceType": "Patient", "id": d["patient"], "meta": {"lastUpdated": at},
                                                  "link": [{"type": "replaces", "other": {"reference": "Patient/" + d["other"]}}]}
    if d["op"] == "discharge":
        return "PUT", "Encounter/" + d["id"], {"resourceType": "Encounter", "id": d["id"], "status": "finished", "class": {"code": "IMP"},
                                               "subject": subject, "period": {"end": at}}
    both = {"identifier": [{"value": d["id"]}], "subject": subject, "medicationCodeableConcept": {"coding": [{"code": d["drug"]}]}}
    amount = {"quantity": {"value": d["quantity"]}}
    if d["op"] == "movement":
        named = {"authorizingPrescription": [{"reference": "MedicationRequest/" + d["order_id"]}]} if "order_id" in d else {}
        return "POST", "MedicationDispense", both | amount | named | {
            "resourceType": "MedicationDispense", "status": "completed", "whenHandedOver": at, "location": {"reference": "Location/" + d["cabinet"]}}
    request = both | {"resourceType": "MedicationRequest", "status": "active"}
    if d["op"] == "dose":
        return "POST", "MedicationRequest", request | {
            "intent": "instance-order", "authoredOn": at, "basedOn": [{"reference": "MedicationRequest/" + d["prescription"]}],
            "dispenseRequest": amount | {"performer": {"reference": "Organization/" + d["cabinet"]}}}
    return "PUT", "MedicationRequest/" + d["id"], request | {
        "id": d["id"], "intent": "order", "authoredOn": _iso(d["start"]), "meta": {"lastUpdated": at}, "dispenseRequest": amount,
        "status": {"held": "on-hold", "stopped": "stopped"}.get(d.get("status", ""), "active"),
        "dosageInstruction": [{"timing": {"repeat": {"frequency": 1, "period": 6, "periodUnit": "h", "count": d["max_doses"]}}}]}


def _hl7(d: Deed) -> tuple[str, str]:
    at, pid = _stamp(d["at"]), f"PID|1||{d['patient']}\r"
    match d["op"]:
        case "link":
            return "ADT^A40", f"EVN||{at}\r{pid}MRG|{d['other']}\r"
        case "discharge":
            return "ADT^A03", f"EVN||{at}\r{pid}PV1|1|I|c1{'|' * 16}{d['id']}\r"
        case "dose":
            return "RDE^O11", f"{pid}PV1|1|I|{d['cabinet']}\rORC|CH|{d['id']}||||||{d['prescription']}|{at}\rRXE||{d['drug']}||||||||{d['quantity']}\r"
        case "movement":
            kind, order = {"taken": "V", "returned": "R", "wasted": "W"}[d["kind"]], d.get("order_id", "").replace("~", "\\R\\")
            return "OMS^O05", (f"{pid}ORC|NW|{order}|{d['id']}||||||{at}\r"
                               f"ZPM|{kind}|SYS|{d['cabinet']}|2|5|{d['drug']}||||{d['quantity']}|n17|{d.get('witness', '')}\r")
    control = {"held": "HD", "active": "RL", "stopped": "DC"}.get(d.get("status", ""), "NW")
    return "RDE^O11", (f"{pid}ORC|{control}|{d['id']}|||||||{at}\rRXE||{d['drug']}|{d['quantity']}||TAB\r"
                       f"TQ1|1||Q6H||||{_stamp(d['start'])}|||||||{d['max_doses']}\r")


class WardDoors(Doors):
    def tell(self, machine: dict[str, str], token: str, deed: Deed) -> tuple[str, Any]:
        """Makes one attempt, and returns DONE, REFUSED or AGAIN with the body."""
        if deed["door"] == "hl7":
            kind, segments = _hl7(deed)
            header = f"MSH|^~\\&|outsider|{deed['hospital']}|unidose||{_stamp(int(time.time()))}|{token}|{kind}|1|P|2.5.1\r"
            ack = self._guarded(self._mllp, machine["mllp"], header + segments)[1] or ""
            code = re.search(r"\rMSA\|(\w\w)", ack)
            return {"AA": DONE, "AE": REFUSED}.get(code[1] if code else "", AGAIN), ack.partition("\r")[2]
        method, path, body = (_fhir if deed["door"] == "fhir" else _json)(deed)
        base = "/fhir" if deed["door"] == "fhir" else "/v1/hospitals"
        status, answer = self.ask(machine, token, f"{base}/{deed['hospital']}/{path}", method, body)
        if status in (200, 201):
            return REFUSED if answer.get("state") == "rejected" else DONE, answer
        return AGAIN if status in (0, 202, 307, 429, 503) else REFUSED, answer

    def ask(self, machine: dict[str, str], token: str, path: str, method: str = "GET", body: Deed | None = None) -> tuple[int, Any]:
        headers = {"Authorization": "Bearer " + token, "Prefer": "wait=2",
                   "Content-Type": "application/fhir+json" if path.startswith("/fhir") else "application/json"}
        return self._guarded(self._https, machine["url"].removeprefix("https://"), method, path, body and json.dumps(body).encode(), headers)

    def _guarded(self, send: Any, address: str, *args: Any) -> tuple[int, Any]:
        try:
            return send(address, *args)
        except (OSError, http.client.HTTPException):
            if broken := self._connections.pop(address, None):
                broken.close()
            return 0, None
