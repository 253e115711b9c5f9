"""What an answer asserts about one order, whichever door it came through."""

from dataclasses import dataclass

OVERRIDE = "~o"
FINAL = {"dispensed", "rejected", "failed"}
ADMITTED = FINAL | {"pending", "in_doubt", "admitted"}
REJECTIONS = {"not_on_formulary", "interaction", "dose_limit", "out_of_stock"}
DISPENSE_STATES = {"in-progress": "pending", "on-hold": "in_doubt", "completed": "dispensed",
                   "declined": "rejected", "cancelled": "failed"}


@dataclass(slots=True)
class Claim:
    """state is one of ADMITTED, or absent, taken, refused, denied (of an override), unknown, or undocumented."""
    attempt: dict
    state: str
    reason: str | None = None
    record: dict | None = None

    @property
    def released(self):
        return bool(self.record) and self.record.get("replies", {}).get("cabinet", {}).get("released", False)


def claim_of(attempt):
    """An override's is that of the order which it places."""
    if attempt["op"] == "override":
        attempt = attempt | {"op": "order", "request": attempt["request"] | {"order_id": attempt["request"]["order_id"] + OVERRIDE}}
        if attempt["http"] in (404, 409, 422):
            return Claim(attempt, "denied")
    status, door = attempt["http"], attempt.get("door", "json")
    if status in (0, 307, 429, 503):
        return Claim(attempt, "unknown")
    if status in (400, 401, 403, 413, 415):
        return Claim(attempt, "refused")
    if status == 404 and attempt["op"] == "get":
        return Claim(attempt, "absent")
    read = {"json": _json, "stream": _json, "fhir": _fhir}.get(door, _hl7)
    return Claim(attempt, *read(attempt["op"], status, attempt["body"]))


def _json(op, status, body):
    if status == 422:
        return ("taken" if "taken" in body["detail"] else "refused",)
    record = body.get("order", body) if body else {}
    state = record.get("state")
    due = {"dispensed": 200, "rejected": 200, "failed": 424, "pending": 202, "in_doubt": 202}
    if state not in due or status != (200 if op == "get" else due[state]):
        return ("undocumented",)
    return state, record.get("reason"), record


def _fhir(op, status, body):
    if op == "get" and status == 200:
        return DISPENSE_STATES[body["status"]], _code(body.get("statusReasonCodeableConcept"))
    if status in (200, 201, 202):
        return ("pending" if status == 202 else "dispensed",)
    if status not in (422, 424):
        return ("undocumented",)
    issue = body["issue"][0]
    reason = _code(issue.get("details"))
    if status == 424 or reason in REJECTIONS:
        return "failed" if status == 424 else "rejected", reason
    return ("taken" if issue["code"] == "duplicate" else "refused",)


def _code(concept):
    return concept["coding"][0]["code"] if concept else None


def _read_ack(ack: str) -> tuple[str, str | None]:
    segments = {line[:3]: line.split("|") for line in ack.split("\r")}
    return segments["MSA"][1], segments["ERR"][5] if "ERR" in segments else None


def cancellation_status(ack: str) -> int:
    """What the JSON door says for the same answer to a cancellation, or -1 if no document describes the ACK."""
    return {("AA", None): 200, ("AR", "pending"): 202, ("AE", "too_late"): 409, ("AE", "other_order"): 422,
            ("AR", "wrong_cell"): 307, ("AR", "overloaded"): 429, ("AR", "unavailable"): 503}.get(_read_ack(ack), -1)


def with_status(attempt: dict) -> dict:
    """Puts a cancellation through HL7 as one through the other doors."""
    if attempt["op"] != "cancel" or not isinstance(ack := attempt.get("body"), str):
        return attempt
    return attempt | {"http": cancellation_status(ack), "body": {"ack": ack}}


def _hl7(_op, _status, ack):
    code, reason = _read_ack(ack)
    if code in ("AA", "CA"):
        return ("dispensed" if code == "AA" else "admitted",)
    if code in ("AR", "CR"):
        return (reason if reason in ("pending", "in_doubt") else "unknown",)
    if reason in REJECTIONS:
        return "rejected", reason
    if reason in ("blocked", "deadline", "fenced", "cancelled") or reason.endswith("_unavailable"):
        return "failed", reason
    return ("taken" if reason == "taken" else "refused",)
