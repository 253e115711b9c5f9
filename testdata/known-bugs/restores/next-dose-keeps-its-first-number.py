#!/usr/bin/env python3
"""A restore rebuilds a dose's record. The next dose, dated 8 hours later, has an id of its own and keeps the first's as another number. It is refused for good.

With --control the backup has the first dose."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import Cell, no_verdict, order, verdict
from runbook import CONTROL, await_ready, back_up, lose_site, must, restore, unfence


def hours_ago(hours: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 3600 * hours))


def create(identifiers: list[dict], date: str, **dispense: object) -> tuple[int, dict]:
    return cell.http("POST", "/fhir/h001/MedicationRequest", {
        "resourceType": "MedicationRequest", "status": "active", "intent": "order", "identifier": identifiers, "authoredOn": date,
        "subject": {"reference": "Patient/p1"}, "medicationCodeableConcept": {"coding": [{"code": "d0001"}]},
        "dispenseRequest": {"performer": {"reference": "Organization/c1"}, "quantity": {"value": 1}, **dispense},
    }, wait=20)


cell = Cell().up()
cell.put("o0", order("p0", "d0003"))  # No system's log is then empty.
back_up(cell)
if create([{"value": "rx1"}], hours_ago(8))[0] != 201:
    no_verdict("the first dose is not dispensed")
if CONTROL:
    back_up(cell)
lose_site(cell)
restore(cell)
must(unfence(cell))
await_ready(cell)
time.sleep(2)
numbers, now = [{"type": {"coding": [{"code": "PLAC"}]}, "value": "rx1-2"}, {"value": "rx1"}], hours_ago(0)
status, answer = create(numbers, now, validityPeriod={"start": now})
doses = cell.performed("cabinet")["rx1-2"]
problems = [issue.get("diagnostics") for issue in answer.get("issue", [])]
verdict(doses == 1, f"the cabinet released {doses} for the next dose, which got {status} {problems}")
