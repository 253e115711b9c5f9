"""What a record must show. Each rule yields its name and a sentence for each violation."""

import copy
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime

from .chain import DEADLINE_S, HOMES

# A call that was made just in time may take this long to arrive, or to follow the end of a fault.
TRANSIT_S = 2

Violations = Iterator[tuple[str, str]]


def judge(record: dict) -> list[tuple[str, str]]:
    orders, sent = {order["order_id"]: order for order in record["orders"]}, defaultdict(list)
    for delivery in sorted(record["deliveries"], key=lambda delivery: delivery["at"]):
        sent[delivery["call"].split(":")[3]].append(delivery)
    found = list(outcomes(record, orders))
    for order_id, deliveries in sent.items():
        if order := orders.get(order_id):
            found += [*instances(record, order, deliveries), *attempts(record, deliveries), *lateness(record, order, deliveries)]
        else:
            found.append(("listed", f"{order_id} reached a cabinet, and is in no list"))
    return found


def outcomes(record: dict, orders: dict) -> Violations:
    acted = {action["request"]["order_id"]: action["reply"] for action in record["actions"]}
    doses = Counter(action["request"]["order_id"].partition("~")[0] for action in record["actions"] if action["reply"]["released"])
    yield from (("at-most-once", f"{order_id} released {count} doses") for order_id, count in doses.items() if count > 1)
    yield from (("incident", str(incident)) for incident in record["incidents"])
    if len(orders) != len(record["orders"]):
        yield "listed", "the lists have an order twice"
    for order_id, order in orders.items():
        reply = acted.get(order_id, {})
        if order["state"] in ("pending", "in_doubt"):
            yield "finishes", f"{order_id} is still {order['state']}"
        elif order.get("replies", {}).get("cabinet", {}) != reply or (order["state"] == "dispensed") != reply.get("released", False):
            yield "true-record", f"the cabinet's log has {reply} for {order}"
    for answer in record["answers"]:
        order_id, status, told = answer["order_id"], answer["http"], answer["body"].get("order", answer["body"])
        if answer["op"] == "cancellation":
            if status not in (202, 409 if doses[order_id] else 200):
                yield "cancellation", f"that of {order_id} got {status}, and {doses[order_id]} doses left"
        elif status in (200, 202, 424):
            if told["order_id"] not in orders or status != 202 and told != orders[told["order_id"]]:
                yield "one-answer", f"a client was told {told}, and the list has {orders.get(told['order_id'])}"
        elif (answer["op"], status) != ("override", 409):
            yield "one-answer", f"the {answer['op']} of {order_id} got {status}"


def instances(record: dict, order: dict, deliveries: list[dict]) -> Violations:
    """All go to one instance, which served the hospital at some time between the admission and the first."""
    allowed = {HOMES[order["hospital"]]}
    for fault in record["faults"]:
        if fault["end"] < admitted(order) - TRANSIT_S:
            allowed = set()
        if fault["start"] < deliveries[0]["at"]:
            allowed.add(fault["homes"][order["hospital"]])
    if len(reached := {delivery["instance"] for delivery in deliveries}) > 1 or reached - allowed:
        yield "right-instance", f"{order['order_id']} of {order['hospital']} reached {sorted(reached)}"


def attempts(record: dict, deliveries: list[dict]) -> Violations:
    for index, delivery in enumerate(deliveries[1:]):
        last, call = deliveries[index], delivery["call"]
        if call == last["call"]:
            if "idempotency" not in record["abilities"] or delivery["body"] != last["body"] or {delivery["key"], last["key"]} != {call}:
                yield "redelivery", f"{call} came again, and not as the same bytes under its key"
            continue
        fates = [other["fate"] for other in deliveries if other["call"] == last["call"]]
        refused = "not_performed" in record["abilities"] and fates in (["busy"], ["denied"])
        if not refused and record["attested"].get(last["call"], float("inf")) > delivery["at"]:
            yield "no-guess", f"{call} followed an attempt that met {fates}, and that nobody had voided"


def lateness(record: dict, order: dict, deliveries: list[dict]) -> Violations:
    last = deliveries[-1]
    if (late := last["at"] - admitted(order) - DEADLINE_S) > TRANSIT_S:
        yield "deadline", f"{last['call']} came {late:.1f} s after its deadline"
    for answer in record["answers"]:
        if answer["op"] == "cancellation" and answer["order_id"] == order["order_id"].partition("~")[0]:
            # One that was on its way to a paused shim can't be called back.
            held = [fault["end"] for fault in record["faults"] if fault["fault"] == "pause-shim" and fault["start"] < answer["at"] + TRANSIT_S]
            if last["at"] > max([answer["at"], *held]) + TRANSIT_S:
                yield "cancelled", f"{last['call']} came {last['at'] - answer['at']:.1f} s after its cancellation"


def admitted(order: dict) -> float:
    return datetime.fromisoformat(order["admitted_at"]).timestamp()


def missed_plants(clean: dict) -> Violations:
    """Adds a false delivery to a clean record, for each rule about them in turn."""
    real = min((delivery for delivery in clean["deliveries"] if delivery["fate"] == "ok"), key=lambda delivery: delivery["at"])
    plants = {"no-guess": {"call": real["call"] + "0"},  # as after a lookup's 404
              "right-instance": {"instance": "west" if real["instance"] == "boston" else "boston"},
              "redelivery": {"key": "another"}, "deadline": {"at": real["at"] + 600}, "cancelled": {"at": real["at"] + 600}}
    for rule, change in plants.items():
        record: dict = copy.deepcopy(clean) | {"attested": {}}
        record["deliveries"].append(real | change)
        record["answers"].append({"op": "cancellation", "order_id": real["call"].split(":")[3].partition("~")[0], "http": 202, "body": {}, "at": real["at"]})
        if not any(broken == rule and real["call"].split(":")[3] in sentence for broken, sentence in judge(record)):
            yield "plants", f"a planted violation of {rule} was missed"
