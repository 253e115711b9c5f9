"""Violations to plant in a clean record, which show that each rule can fail.

A plant edits the record in place, through the evidence, whose lines are the record's own.
"""

import pickle
import statistics
from collections import defaultdict

from . import RULES
from .claims import FINAL
from .evidence import Evidence

PLANTS = []


def missed(record):
    """Returns the plants that their rule did not catch."""
    frozen, names = pickle.dumps(record), []
    for rule, plant in PLANTS:
        spoiled = pickle.loads(frozen)
        plant(spoiled, Evidence(spoiled))
        if not any(RULES[rule](Evidence(spoiled))):
            names.append(plant.__name__)
    return names


def breaks(rule):
    return lambda plant: PLANTS.append((rule, plant))


def _order(evidence, outcome="dispensed"):
    return next(o for o in evidence.ended if o.record.get("reason", "dispensed") == outcome and o.sendings)


def _claim(evidence, door, op, state):
    return next((order, claim) for order in evidence.ended for claim in order.claims
                if (claim.attempt.get("door"), claim.attempt["op"], claim.state) == (door, op, state))


def _rewrite(order, **fields):
    """Changes every copy of a record alike, so that the copies still agree."""
    for copy in [c.record for c in order.claims if c.record and c.state in FINAL] + order.exported:
        copy.update(fields)


def _later(record, order, **fields):
    record.attempts.append({"op": "get", "request": order.record, "start_us": order.ended_us + 10**6,
                            "end_us": order.ended_us + 2 * 10**6} | fields)


def _revoke(record, sender, at_us):
    span = {"start_us": at_us, "end_us": at_us}
    record.faults.append(span | {"excuses": [], "revoked": span | {"sender": sender}})


def _fence(record, evidence, halt="fenced"):
    """Adds a fence that breaks no rule, after all else. Returns a request that it refused."""
    last_us = max(attempt["end_us"] for attempt in record.attempts)
    span = {"start_us": last_us + 10**6, "end_us": last_us + 3 * 10**6}
    record.faults.append(span | {"excuses": [], "fenced": span | {"statuses": [{"halts": [halt]}]}})
    record.attempts.append({"op": "get", "request": _order(evidence).record, "http": 503,
                            "start_us": span["start_us"], "end_us": last_us + 2 * 10**6})
    return record.attempts[-1]


def _away(record, system, start_us, end_us):
    span = {"start_us": start_us, "end_us": end_us}
    record.faults.append(span | {"excuses": [system], "away": [span | {"system": system}]})


def _fail_alone(record, evidence, reason):
    """Makes a priced order the only one, and fails it in a time without faults. Returns when it was sent and ended."""
    order, claim = next((o, c) for o in evidence.ended for c in o.sendings
                        if c.record and c.state == "dispensed" and "billing" in c.record["replies"])
    record.attempts[:] = [claim.attempt | {"http": 424}]
    record.export[:] = record.faults[:] = []
    _rewrite(order, state="failed", reason=reason)
    return claim.attempt["start_us"], claim.attempt["end_us"]


def _cancel(record, order, status, end_us):
    record.attempts.append({"op": "cancel", "request": order.record, "http": status, "start_us": end_us - 1, "end_us": end_us})


def _cancel_while_out(record, order):
    """Adds a 202 that breaks no rule for an order that called the cabinet. Returns its time."""
    _cancel(record, order, 202, at_us := order.actions["formulary"][0]["at_us"] + 2)
    return at_us


@breaks("at-most-once")
def second_dose_under_a_new_call_id(record, evidence):
    record.logs["cabinet"].append(_order(evidence).actions["cabinet"][0] | {"call": "another"})


@breaks("exactly-once")
def empty_drawer(record, evidence):
    record.logs["cabinet"].remove(_order(evidence).actions["cabinet"][0])


@breaks("exactly-once")
def guessed_reply(_, evidence):
    _order(evidence).actions["formulary"][0]["reply"]["ref"] = "another"


@breaks("no-rollback")
def dose_for_no_order(record, evidence):
    line = _order(evidence).actions["cabinet"][0]
    record.logs["cabinet"].append(line | {"call": "another", "request": line["request"] | {"order_id": "forgotten"}})


@breaks("no-rollback")
def call_from_a_state_that_was_undone(_, evidence):
    _order(evidence).actions["cabinet"][0]["request"]["daily_total"] += 1


@breaks("durable")
def acknowledged_and_lost(record, _):
    record.export.pop(0)


@breaks("one-answer")
def hl7_accepts_a_rejected_order(_, evidence):
    _claim(evidence, "hl7", "order", "rejected")[1].attempt["body"] = "MSA|AA|1"


@breaks("one-answer")
def fhir_takes_a_different_order_for_a_resend(_, evidence):
    _claim(evidence, "fhir", "order", "taken")[1].attempt["http"] = 202


@breaks("refusals")
def resend_called_taken(_, evidence):
    _claim(evidence, "json", "order", "dispensed")[1].attempt.update(http=422, body={"detail": "taken"})


@breaks("refusals")
def patient_not_found(record, evidence):
    _later(record, _order(evidence), op="doses", http=404)


@breaks("placed-by")
def placed_by_whoever_resent_it(_, evidence):
    order = next(o for o in evidence.ended if len(o.sendings) > 1 and o.sendings[-1].state == "dispensed"
                 and o.sendings[-1].attempt["start_us"] > o.ended_us + evidence.skew_us)
    order.sendings[-1].attempt["sender"] = "latecomer"
    _rewrite(order, placed_by="latecomer")


@breaks("placed-by")
def placed_by_a_revoked_token(record, evidence):
    order = _order(evidence)
    _revoke(record, order.record["placed_by"], order.sent_us - 10**6)


@breaks("revoked")
def read_by_a_revoked_token(record, evidence):
    order = _order(evidence)
    _revoke(record, "thief", order.ended_us)
    _later(record, order, sender="thief", http=200, body=order.record)


@breaks("revoked")
def good_order_of_a_revoked_token_is_parsed(record, evidence):
    order = _order(evidence)
    _revoke(record, "thief", order.ended_us)
    _later(record, order, op="order", sender="thief", http=400)


@breaks("revoked")
def revocation_forgotten_for_a_malformed_order(record, evidence):
    order = _order(evidence)
    _revoke(record, "thief", order.ended_us)
    _later(record, order, sender="thief", http=401, start_us=order.ended_us, end_us=order.ended_us + 1)
    _later(record, order, op="order", sender="thief", flaw="quantity", http=400)


@breaks("refusals")
def token_refused_before_it_was_revoked(record, evidence):
    order = _order(evidence)
    _revoke(record, "guest", order.ended_us + 3 * 10**6)
    _later(record, order, sender="guest", http=401)


@breaks("finishes")
def order_left_waiting(record, evidence):
    request = _order(evidence).sendings[0].attempt["request"] | {"order_id": "stuck"}
    record.attempts.append({"op": "order", "request": request, "start_us": 0, "end_us": 1, "http": 503})


@breaks("serial")
def limit_from_nowhere(_, evidence):
    _rewrite(_order(evidence, "dose_limit"), reason="interaction")


@breaks("serial")
def dose_not_counted(_, evidence):
    order = next(o for o in evidence.ended if o.record.get("daily_total", 0) > o.record["quantity"]
                 and o.record["state"] == "dispensed")
    _rewrite(order, daily_total=order.record["quantity"])


@breaks("admitted-at")
def admitted_on_the_senders_word(_, evidence):
    order = next(o for o in evidence.ended if o.ordered_us < o.sent_us - 10**8)
    _rewrite(order, admitted_at=order.record["ordered_at"])


@breaks("real-time")
def last_order_placed_first(_, evidence):
    # An order answered only over HL7 or FHIR has no record in the history to rewrite.
    answered = [o for o in evidence.ended if any(c.record and c.state in FINAL for c in o.claims)]
    _rewrite(answered[-1], position=0)


@breaks("real-time")
def doses_from_the_past(record, evidence):
    order = _order(evidence)
    _later(record, order, op="doses", http=200, body={"cell": order.record["cell"], "position": 0, "doses": []})


@breaks("log-order")
def bin_out_of_order(record, _):
    record.logs["register"].reverse()


@breaks("fresh-records")
def not_found_after_the_answer(record, evidence):
    _later(record, _order(evidence), http=404)


@breaks("fresh-records")
def pending_after_the_answer(record, evidence):
    order = _order(evidence)
    _later(record, order, http=200, body=order.record | {"state": "pending"})


@breaks("fresh-doses")
def doses_left_out(_, evidence):
    next(read for read in evidence.dose_reads if len(read["body"].get("doses", [])) > 2)["body"]["doses"].clear()


@breaks("fresh-doses")
def search_finds_nothing(record, evidence):
    order = next(o for o in evidence.ended if o.record["state"] == "dispensed")
    _later(record, order, op="doses", door="fhir", http=200, body={})


@breaks("no-guess")
def served_without_a_majority(record, evidence):
    order = _order(evidence)
    outage = {"cell": order.record["cell"], "start_us": order.sent_us - 10**6, "end_us": order.ended_us + 10**6}
    record.faults.append(outage | {"excuses": [], "outage": outage})


@breaks("fenced")
def forgotten_order_not_found(record, evidence):
    _fence(record, evidence)["http"] = 404


@breaks("fenced")
def dose_behind_a_fence(record, evidence):
    _order(evidence).actions["cabinet"][0]["at_us"] = _fence(record, evidence)["end_us"]


@breaks("fenced")
def halted_but_never_fenced(record, evidence):
    _fence(record, evidence, halt="roll_call")


@breaks("serves")
def stalled_by_a_minority(record, evidence):
    last_us = max(attempt["end_us"] for attempt in record.attempts)
    span = {"cell": _order(evidence).record["cell"], "start_us": last_us - 10**7, "end_us": last_us + 6 * 10**6}
    record.faults.append(span | {"excuses": [], "three_up": span})


@breaks("fair-failure")
def failed_by_a_minority(record, evidence):
    order = next(o for o in evidence.ended if any(c.attempt["op"] == "get" and c.record and c.state in FINAL for c in o.claims))
    record.attempts[:] = [c.attempt for c in order.claims if c.attempt["op"] == "get"]
    record.faults.clear()
    _rewrite(order, state="failed", reason="cabinet_unavailable")


@breaks("fair-failure")
def failed_by_a_brief_outage(record, evidence):
    sent_us, ended_us = _fail_alone(record, evidence, "cabinet_unavailable")
    _away(record, "cabinet", sent_us - 10**6, ended_us)
    record.faults[-1]["brief"] = True


@breaks("fair-failure")
def failed_for_want_of_billing(record, evidence):
    _away(record, "billing", *_fail_alone(record, evidence, "billing_unavailable"))


@breaks("deferred")
def doses_stop_with_billing(record, _):
    last_us = record.logs["cabinet"][-1]["at_us"]
    _away(record, "billing", last_us - 10**7, last_us + 6 * 10**6)


@breaks("deferred")
def called_released_and_then_rejected(record, evidence):
    order = _order(evidence, "out_of_stock")
    _later(record, order, http=200, body=order.record | {"state": "pending", "deferred": "released, not yet billed"})


@breaks("held-back")
def controlled_doses_without_a_register(record, evidence):
    """Two of one hospital's leave 5 s into an outage, when it has credit for one."""
    controlled = [o for o in evidence.ended if o.record["state"] == "dispensed" and "register" in o.record["replies"]]
    hospital = statistics.mode(o.record["hospital"] for o in controlled)
    first, second, *_ = (o.actions["cabinet"][0] for o in controlled if o.record["hospital"] == hospital)
    second["at_us"] = first["at_us"]
    _away(record, "register", first["at_us"] - 5 * 10**6, first["at_us"] + 1)


@breaks("one-answer")
def stream_answers_the_wrong_line(_, evidence):
    _claim(evidence, "stream", "order", "rejected")[1].attempt["body"] = _order(evidence).record


@breaks("one-answer")
def released_without_a_position(record, evidence):
    order = _order(evidence)
    _later(record, order, http=200, body={k: v for k, v in order.record.items() if k != "position"} | {"state": "pending"})


@breaks("fresh-doses")
def unbilled_dose_left_out(record, evidence):
    order = next(o for o in evidence.ended if o.record["state"] == "dispensed")
    get = {"op": "get", "request": order.record, "http": 200, "start_us": order.sent_us, "end_us": order.sent_us + 1}
    read = get | {"op": "doses", "start_us": order.sent_us + 2 + evidence.skew_us, "end_us": order.ended_us}
    record.attempts[:] = [get | {"body": order.record | {"state": "pending"}}, read | {"body": {"position": 0, "doses": []}}]


@breaks("cancel-stopped")
def cancelled_and_released_anyway(record, evidence):
    order = _order(evidence)
    _cancel(record, order, 200, order.sent_us - 10**6)


@breaks("cancel-stopped")
def recorded_as_cancelled_and_released_anyway(record, evidence):
    order = _order(evidence)
    _cancel(record, order, 200, order.ended_us)
    _rewrite(order, state="failed", reason="cancelled")


@breaks("cancel-stopped")
def cancellation_forgotten_before_its_order_came(record, evidence):
    order = _order(evidence, "dose_limit")
    _cancel(record, order, 200, order.sent_us - 10**6)


@breaks("cancel-too-late")
def empty_bin_called_a_release(record, evidence):
    order = _order(evidence, "out_of_stock")
    _cancel(record, order, 409, order.ended_us)


@breaks("cancel-too-late")
def called_released_before_it_was(record, evidence):
    order = _order(evidence)
    _cancel(record, order, 409, order.sent_us - 10**6)


@breaks("cancel-stored")
def undecided_before_it_was_sent(record, evidence):
    order = _order(evidence)
    _cancel(record, order, 202, order.sent_us - 10**6)


@breaks("cancel-stored")
def undecided_after_the_answer(record, evidence):
    order = _order(evidence)
    _cancel(record, order, 202, order.ended_us + 10**6)


@breaks("cancel-stored")
def stored_for_an_order_that_made_no_call(record, evidence):
    _cancel_while_out(record, _order(evidence, "dose_limit"))


@breaks("cancel-stored")
def called_again_after_a_void(record, evidence):
    _cancel_while_out(record, order := _order(evidence))
    record.logs["cabinet"].append({"call": f"first:{order.key[1]}:1", "void": True})


@breaks("cancel-stored")
def called_again_after_a_persons_void(record, evidence):
    at_us = _cancel_while_out(record, order := _order(evidence)) + 10**6
    listing = {"system": "cabinet", "start_us": at_us, "calls": [f"first:{order.key[1]}:1"]}
    record.faults.append({"start_us": at_us, "end_us": at_us, "excuses": [], "listed": [listing]})


@breaks("cancel-answered")
def cancellation_finds_no_order(record, evidence):
    order = _order(evidence)
    _cancel(record, order, 404, order.sent_us)
    _cancel(record, order, 409, order.ended_us)


@breaks("cancel-answered")
def cancellation_left_waiting(record, evidence):
    _cancel_while_out(record, _order(evidence))


@breaks("fair-failure")
def cancelled_by_nobody(record, evidence):
    _fail_alone(record, evidence, "cancelled")


@breaks("no-guess")
def cancelled_without_a_majority(record, evidence):
    last_us, order = max(attempt["end_us"] for attempt in record.attempts), _order(evidence)
    outage = {"cell": "a", "start_us": last_us + 10**6, "end_us": last_us + 3 * 10**6}
    record.faults.append(outage | {"excuses": [], "outage": outage})
    _cancel(record, order, 200, last_us + 2 * 10**6)
    record.attempts[-1].update(cell="a", request=order.record | {"order_id": "unsent"})


def _override(record, order, status, body=None):
    _later(record, order, op="override", http=status, body=body)


@breaks("override-admitted")
def dispensed_order_overridden(record, evidence):
    order = _order(evidence)
    _override(record, order, 200, order.record | {"order_id": order.key[1] + "~o", "overrides": order.key[1]})


@breaks("override-admitted")
def override_under_another_id(record, evidence):
    order = _order(evidence, "dose_limit")
    _override(record, order, 200, order.record | {"order_id": order.key[1] + "~o2", "overrides": order.key[1]})


@breaks("override-denied")
def override_denied_for_nothing(record, evidence):
    _override(record, _order(evidence, "dose_limit"), 409)


@breaks("serial")
def override_rejected_for_the_same_reason(record, evidence):
    order, last = _order(evidence, "dose_limit"), evidence.ended[-1].record
    _override(record, order, 200, order.record | {"order_id": order.key[1] + "~o", "position": last["position"] + 1})


def _cancel_by_hl7(record, order, ack, **named):
    _later(record, order, op="cancel", door="hl7", request=order.record | named, http=200, body="MSH\r" + ack)


@breaks("cancel-stopped")
def discontinued_by_hl7_and_released_anyway(record, evidence):
    _cancel_by_hl7(record, _order(evidence), "MSA|AA")


@breaks("cancel-too-late")
def hl7_calls_a_rejected_order_released(record, evidence):
    _cancel_by_hl7(record, _order(evidence, "dose_limit"), "MSA|AE\rERR|||||too_late")


@breaks("cancel-misdirected")
def cancelled_for_another_patient(record, evidence):
    _cancel_by_hl7(record, _order(evidence, "dose_limit"), "MSA|AA", patient="stranger")


def _walk(record, evidence, spoil, **asked):
    """Adds a walk through the orders of a patient who has several, one to a page."""
    charts = defaultdict(list)
    for order in evidence.ended:
        charts[order.patient].append(order)
    (hospital, patient), chart = max(charts.items(), key=lambda item: len(item[1]))
    listed = spoil([order.record for order in sorted(chart, key=lambda order: -order.counts_from_us)])
    request = {"hospital": hospital, "patient": patient, "walk": "planted", "limit": 1} | asked
    for count, one in enumerate(listed, 1):
        page = {"orders": [one]} | ({"next": "more"} if count < len(listed) else {})
        _later(record, max(chart, key=lambda order: order.ended_us), op="list", request=request, http=200, body=page)


@breaks("list-complete")
def order_lost_between_pages(record, evidence):
    _walk(record, evidence, lambda listed: listed[:1] + listed[2:])


@breaks("list-complete")
def list_ends_early(record, evidence):
    _walk(record, evidence, lambda listed: listed[:-1])


@breaks("list-pages")
def order_on_two_pages(record, evidence):
    _walk(record, evidence, lambda listed: listed[:1] + listed)


@breaks("list-pages")
def oldest_listed_first(record, evidence):
    _walk(record, evidence, lambda listed: listed[::-1])


@breaks("list-pages")
def state_not_heeded(record, evidence):
    _walk(record, evidence, lambda listed: listed, state="in_doubt")
