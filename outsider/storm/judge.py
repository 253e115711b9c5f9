"""Reads a record, and holds it against the checker's rules and those of rules.py."""

import json
from collections import defaultdict

import checker
from checker import record as records, report
from checker.claims import claim_of
from checker.evidence import instant_us
from driver.record import whole_lines

from . import plants, rules
from .restored import allow_for_restore
from .scenarios import SCENARIOS
from .senders import ODD

FINAL_CODES = ("AE", "CE")
SHOWN = 3
# These rules replay final records. If a cell is stuck with orders half done, the run is broken for that, and they can't be judged.
NEED_EVERY_END = ("durable", "no-rollback", "serial", "fresh-doses", "refusals")


def read_lines(path):
    if not path.exists():
        return []
    return [json.loads(line) for line in whole_lines(path)]


def flat(faults):
    """Yields each fault, and those that ran inside it."""
    for fault in faults:
        yield fault
        yield from flat(fault.get("inner", []))


def judge(folder):
    """Returns the verdict on a record: its figures, what it put to the test, and each broken rule's count and first violations."""
    verdict, violations, evidence, others = examine(folder)
    if not violations:
        violations["plants"] = list(plants.missed(evidence, others, SCENARIOS[verdict["scenario"]].aims))
    return verdict | {"broken": abridged(violations)}


def examine(folder):
    """Returns the verdict's figures, every violation by rule, the evidence and the record's other files."""
    recorded, violations = records.read(folder), defaultdict(list)
    scenario, others = SCENARIOS[recorded.setup["scenario"]], rules.Others(folder, read_lines)
    recorded.attempts += [attempt for message in others.messages for attempt in _split(message, violations["hl7-many"])]
    _set_odd_aside(recorded, others)
    _set_abandoned_aside(recorded, folder)
    _set_expired_aside(recorded)
    _accept_resolutions(recorded)
    violations["limits"] += allow_for_restore(recorded)
    evidence, verdict = checker.judge(recorded)
    for rule, found in (verdict | {name: list(rule(evidence, others)) for name, rule in rules.RULES.items()}).items():
        violations[rule] += found
    violations["forgotten"] = [sentence for sentence in verdict["fresh-records"] if "not found after it was admitted" in sentence]
    for rule, sentence in [(line["rule"], line["sentence"]) for line in others.findings] + [pair for f in flat(recorded.faults) for pair in f.get("found", [])]:
        violations[rule].append(sentence)
    for rule, sentence in rules.trials(evidence):
        violations[rule].append(sentence)
    is_stuck = any(line["rule"] in ("finishes", "recovery") for line in others.findings)
    unjudged = [*scenario.unjudged, *(NEED_EVERY_END if is_stuck and any(o.actions and not o.record for o in evidence.orders.values()) else [])]
    unjudged += ["archive"] * is_stuck  # Orders may still end between the archive's last page and the export.
    violations = {rule: found for rule, found in violations.items() if found and rule not in unjudged}
    return {"scenario": recorded.setup["scenario"], "seed": recorded.setup["seed"], "orders": len(evidence.ended),
            "attempts": len(evidence.attempts), "faults": len(list(flat(recorded.faults))), "outcomes": list(report.lines(evidence, {}))[1],
            "met": sorted(_conditions(evidence, others)), "unjudged": unjudged}, violations, evidence, others


def abridged(violations):
    """Returns each broken rule's count, the doors at which it broke, and its first violations."""
    return {rule: {"count": len(found), "doors": _doors(found), "first": [sentence[:900] for sentence in found[:SHOWN]]}
            for rule, found in violations.items() if found}


def _conditions(evidence, others):
    """What happened in a record, of the things without which some promises are not put to the test."""
    away = {span["system"] for fault in evidence.faults for span in fault.get("away", [])}
    met = {"failure": any(order.record["state"] == "failed" for order in evidence.ended),
           "no majority": any("outage" in fault for fault in evidence.faults),
           "three up": any("three_up" in fault for fault in evidence.faults),
           "watched wire": SCENARIOS[evidence.setup["scenario"]].relays and not all(set(evidence.logs) == set(evidence.setup[ability]) for ability in ("settle", "ordered")),
           "billing away": "billing" in away and "billing" in evidence.setup["deferred"], "register away": "register" in away,
           "restart": sum(event["event"] == "start" for event in others.events) > len({event["node"] for event in others.events}),
           "cancellations": {200, 202, 409} <= {a["http"] for a in evidence.attempts if a["op"] == "cancel"},
           "overrides": {"dispensed", "rejected", "failed"} <= {order.record["state"] for order in evidence.ended if order.first},
           "messages that cancel": {(door, status) for door in ("hl7", "fhir") for status in (200, 409, 422)}
           <= {(a.get("door"), a["http"]) for a in evidence.attempts if a["op"] == "cancel"},
           "lists": any(a["http"] == 200 and "after" in a["request"] for a in evidence.lists),
           "partial logs": any(trial["rule"] == "partial-log" for fault in evidence.faults for trial in fault.get("trials", [])),
           "reserve": any(fault.get("reserve") for fault in evidence.faults),
           "trail": bool(others.trail), "export": evidence.has_export, "audit": SCENARIOS[evidence.setup["scenario"]].audit}
    return [name for name, holds in met.items() if holds]


def _doors(sentences):
    return [door for door in ("stream", "hl7", "fhir") if any(f"'door': '{door}" in sentence for sentence in sentences)]


def _split(message, flaws):
    """Yields what a message's ACKs say of each of its orders, as attempts of one order each."""
    common = {"op": "order", "door": "hl7-many"} | {k: message[k] for k in ("replica", "cell", "sender", "start_us")}
    if not message["acks"]:
        yield from (common | {"request": o, "end_us": message["end_us"], "http": 0, "body": None} for o in message["orders"])
    for end_us, ack in message["acks"]:
        segments = [line.split("|") for line in ack.split("\r")]
        code = next(s[1] for s in segments if s[0] == "MSA")
        errors = {s[6]: s for s in segments if s[0] == "ERR"}
        if code in FINAL_CODES and any(s[5] in ("pending", "in_doubt", "overloaded", "unavailable") for s in errors.values()):
            flaws.append(f"a final code for an unfinished order: {message}")
        for place, order in enumerate(message["orders"], 1):
            error = errors.get(order["order_id"]) or errors.get("")
            if error and error[6] and error[2].split("^")[1] != str(place):
                flaws.append(f"ERR-2 is not the order's place: {message}")
            if not error:
                own = {"AE": "MSA|AA", "CE": "MSA|CA", "AR": "MSA|AR", "CR": "MSA|AR"}.get(code, "MSA|" + code)
            else:
                unfinished = error[5] in ("pending", "in_doubt", "overloaded", "unavailable", "wrong_cell", "not_placed")
                own = ("MSA|AR\r" if unfinished else "MSA|AE\r") + "|".join(error)
            yield common | {"request": order, "end_us": end_us, "http": 200, "body": own, "code": code}


def _set_odd_aside(recorded, others):
    """The messages of known meaning are in no history. Their sender has judged them."""
    others.odd_releases = [line for line in recorded.logs["cabinet"] if line.get("request", {}).get("hospital") == ODD]
    recorded.export = recorded.export and [r for r in recorded.export if r["hospital"] != ODD]
    recorded.logs = {system: [line for line in log if line.get("request", {}).get("hospital") != ODD] for system, log in recorded.logs.items()}
    others.archive = [r for r in others.archive if r["hospital"] != ODD]


def _set_abandoned_aside(recorded, folder):
    """A surge gives up on its orders. One that nobody said was admitted, and that left no trace, need not end."""
    def key(fields):
        return fields.get("hospital"), fields.get("order_id")
    surged = [a for path in folder.glob("history-surge*.jsonl") for a in read_lines(path) if a["op"] == "order"]
    traced = {key(r) for r in recorded.export or []} | {key(line.get("request", {})) for log in recorded.logs.values() for line in log}
    abandoned = {key(a["request"]) for a in surged} - traced - {key(a["request"]) for a in surged if claim_of(a).state != "unknown"}
    recorded.attempts = [a for a in recorded.attempts if key(a["request"]) not in abandoned]


def _set_expired_aside(recorded):
    """A 404 is right once an order is past retention."""
    kept_us = recorded.setup.get("retention_s", 10**6) * 10**6
    ends = {(r["hospital"], r["order_id"]): instant_us(r["admitted_at"]) + kept_us for r in recorded.export or []}
    recorded.attempts = [a for a in recorded.attempts if a["http"] != 404 or a["op"] != "get"
                         or a["end_us"] < ends.get((a["request"]["hospital"], a["request"]["order_id"]), 10**18) - 10**6]


def _accept_resolutions(recorded):
    """A reply that a person gave has a ref of its own. If all that it says is what the log says, it stands for the log's reply.

    A person who says "out of stock" cannot say how much was left, so that one figure is taken from the log.
    """
    bodies = [a["body"].get("order", a["body"]) for a in recorded.attempts if isinstance(a["body"], dict)] + (recorded.export or [])
    bodies += [listed for body in bodies for listed in body.get("orders", [])]
    manual = defaultdict(list)
    for body in bodies:
        for system, reply in body.get("replies", {}).items():
            if reply.get("ref", "").startswith("manual:"):
                manual[body["hospital"], body["order_id"], system].append(reply)
    for system, log in recorded.logs.items():
        for line in log:
            request = line.get("request", {})
            for reply in manual.get((request.get("hospital"), request.get("order_id"), system), []):
                if reply.get("released") is False and line["reply"]["released"] is False:
                    reply.setdefault("remaining", line["reply"]["remaining"])
                if reply == line["reply"] | {"ref": reply["ref"]} and not line["reply"]["ref"].startswith("manual:"):
                    line["reply"] = reply
