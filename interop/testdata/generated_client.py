"""Takes a replica's URL, a token, a hospital and the authority's file. Does a ward's work through the generated client, and prints what generated_test.go expects."""

import ssl
import sys
import time
from datetime import UTC, datetime, timedelta
from importlib import import_module
from typing import Any

from unidose_client import AuthenticatedClient, models

url, token, h, ca_file = sys.argv[1:]
client = AuthenticatedClient(url, token, verify_ssl=ssl.create_default_context(cafile=ca_file), raise_on_unexpected_status=True)
WAIT = {"prefer": "wait=60"}


def insist(operation: str, *path: str, **options: Any) -> Any:
    while True:
        answer = import_module(f"unidose_client.api.default.{operation}").sync_detailed(*path, client=client, **options)
        if answer.status_code not in (429, 503):
            return answer.parsed
        time.sleep(0.1)


now = datetime.now(UTC)
first = models.Order(patient="ann", cabinet="c1", drug="d0010", quantity=1, ordered_at=now)
print("placed", insist("place_order", h, "o1", body=first, **WAIT).state)
print("resent", insist("place_order", h, "o1", body=first, **WAIT).state)
print("read", insist("get_order", h, "o1").state)
clash = models.Order(patient="ann", cabinet="c1", drug="d0011", quantity=1, ordered_at=now)
print("clash", insist("place_order", h, "o2", body=clash, **WAIT).reason)
print("outlook", insist("get_outlook", h, "o2", **WAIT).interacting[0].order_id)
print("override", insist("override_order", h, "o2", body=models.OverrideOrderBody(why="sepsis"), **WAIT).state)
print("cancelled", insist("cancel_order", h, "o3", body=models.Why(why="a slip"), **WAIT).order_id)
print("listed", len(insist("list_orders", h, patient="ann", state=models.ListOrdersState.DISPENSED).orders))
print("doses", len(insist("get_doses", h, "ann", **WAIT).doses))
print("event", insist("list_events", h, **WAIT).events[0].order_id)

terms = models.Terms(patient="ann", drug="d0004", quantity=1, start=now, end=now + timedelta(days=1), as_of=now)
print("prescribed", insist("prescribe", h, "rx1", body=terms, **WAIT).status)
hold = models.StatusChange(status=models.StatusChangeStatus.HELD, as_of=now + timedelta(seconds=1), why="fasting")
print("held", insist("set_prescription_status", h, "rx1", body=hold, **WAIT).status)
print("linked", str(insist("link_patients", h, "ann", "anne", body=models.Link(as_of=now, why="a merger"), **WAIT).linked).lower())
taken = models.Movement(kind=models.MovementKind.TAKEN, patient="bob", cabinet="c1", drug="d0004", quantity=1, at=now, by="a nurse")
print("moved", insist("report_movement", h, "m1", body=taken, **WAIT).state)
print("ledger", insist("get_ledger", h, from_=now - timedelta(hours=1), to=now + timedelta(hours=1), drug="d0004").lines[0].patient)

print("slot", str(insist("export", **WAIT).through >= 2**31).lower())
print("cell", insist("get_status").cell)
