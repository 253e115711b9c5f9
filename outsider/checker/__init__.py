"""Holds a record against each promise. It knows the contract and the documents, and none of the product's code."""

import gc

from . import answers, calls, cancellations, failures, ledgers, lists, overrides, reads, senders, serial
from .evidence import Evidence

# A record is millions of objects with no cycles, and Python would spend most of its time looking for some.
gc.set_threshold(1_000_000)

# The names are those of e2e/README.md. Each rule yields a sentence for each violation.
RULES = {
    "at-most-once": calls.at_most_once,
    "exactly-once": calls.exactly_once,
    "no-rollback": calls.no_rollback,
    "durable": answers.durable,
    "one-answer": answers.one_answer,
    "refusals": answers.refusals,
    "placed-by": senders.placed_by,
    "revoked": senders.revoked,
    "finishes": answers.finishes,
    "serial": serial.replay,
    "admitted-at": serial.admission,
    "real-time": serial.real_time,
    "log-order": serial.log_order,
    "fresh-records": reads.fresh_records,
    "fresh-doses": reads.fresh_doses,
    "no-guess": failures.no_guess,
    "fenced": failures.fenced,
    "serves": failures.serves,
    "fair-failure": failures.fair_failure,
    "deferred": ledgers.deferred,
    "held-back": ledgers.held_back,
    "cancel-stopped": cancellations.stopped,
    "cancel-too-late": cancellations.too_late,
    "cancel-stored": cancellations.stored,
    "cancel-answered": cancellations.answered,
    "cancel-misdirected": cancellations.misdirected,
    "override-admitted": overrides.admitted,
    "override-denied": overrides.denied,
    "list-pages": lists.pages,
    "list-complete": lists.complete,
}


def judge(record):
    """Returns the evidence in a record, and each rule's violations."""
    evidence = Evidence(record)
    return evidence, {name: list(rule(evidence)) for name, rule in RULES.items()}
