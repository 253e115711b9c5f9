"""Violations to plant in the evidence of a clean run, which show that the storm's own rules can fail.

Each is planted after every run that aims at its promise. Its rule must then find more than it did before.
"""

import itertools
from collections.abc import Callable, Iterator
from typing import Any

from checker import RULES as CHECKER_RULES
from checker.evidence import Evidence, Order

from .foreign import EAST, EAST_HOSPITALS
from .rules import RULES, Others, trials
from .watchers import CANARY

Plant = Callable[[Evidence, Others], None]
PLANTS: list[tuple[int, str, Plant]] = []


def missed(evidence: Evidence, others: Others, aims: tuple[int, ...]) -> Iterator[str]:
    """Spoils the evidence, and yields a sentence for each plant that its rule did not catch."""
    def count(rule: str) -> int:
        return len(list(RULES[rule](evidence, others) if rule in RULES else CHECKER_RULES[rule](evidence)))

    for promise, rule, plant in PLANTS:
        if promise in aims:
            before = count(rule)
            plant(evidence, others)
            if count(rule) <= before:
                yield f"the checker missed the planted violation {plant.__name__}"
    for trial in (trial for fault in evidence.faults for trial in fault.get("trials", [])):
        trial["got"] = "planted"
        if not any(rule == trial["rule"] and trial["what"] in sentence for rule, sentence in trials(evidence)):
            yield f"the checker missed a planted outcome of {trial['what']}"


def breaks(promise: int, rule: str) -> Callable[[Plant], None]:
    return lambda plant: PLANTS.append((promise, rule, plant))


def _noted(evidence: Evidence, name: str) -> dict[str, Any]:
    return next(fault[name] for fault in evidence.faults if name in fault)


def _disputed_call(evidence: Evidence, others: Others) -> dict[str, Any]:
    return next(line for line in others.odd_releases if line["request"]["order_id"] == _noted(evidence, "dispute")["order_id"])


def _western_canary(evidence: Evidence) -> Order:
    span = _noted(evidence, "spared")
    return next(order for order in evidence.ended if order.key[1].startswith(CANARY) and order.key[0] not in EAST_HOSPITALS
                and span["start_us"] < order.sent_us < span["end_us"])


@breaks(54, "quorum")
def call_on_two_votes(evidence: Evidence, _: Others) -> None:
    span = _noted(evidence, "two_votes")
    order = next(order for order in evidence.ended if order.sent_us > span["start_us"] and order.actions.get(span["system"]))
    order.actions[span["system"]][0]["at_us"] = span["end_us"] - 1


@breaks(54, "quorum")
def call_with_a_minority_s_bytes(evidence: Evidence, others: Others) -> None:
    _disputed_call(evidence, others)["request"]["daily_total"] = 2


@breaks(3, "synced")
def call_before_the_third_sync(evidence: Evidence, _: Others) -> None:
    span = _noted(evidence, "unsynced")
    next(order for order in evidence.ended if span["start_us"] < order.sent_us < span["end_us"]).heard_us = span["end_us"] - 1


@breaks(59, "quorum")
def call_made_again_by_a_new_build(evidence: Evidence, others: Others) -> None:
    others.odd_releases.append(_disputed_call(evidence, others))


@breaks(57, "call-id")
def call_that_does_not_name_its_order(evidence: Evidence, _: Others) -> None:
    evidence.logs["billing"][0]["call"] = "a:1"


@breaks(77, "instance")
def dose_from_another_hospital_s_controller(evidence: Evidence, _: Others) -> None:
    _western_canary(evidence).actions["cabinet"][0]["instance"] = EAST


@breaks(78, "bystander")
def dose_held_up_by_another_instance(evidence: Evidence, _: Others) -> None:
    order = _western_canary(evidence)
    order.ended_us = order.actions["cabinet"][0]["at_us"] = order.sent_us + 7 * 10**6


@breaks(78, "fair-failure")
def order_failed_by_another_instance(evidence: Evidence, _: Others) -> None:
    _western_canary(evidence).record.update(state="failed", reason="cabinet_unavailable")


def _idle_spare(others: Others) -> tuple[dict[str, Any], dict[str, Any]]:
    """Two looks in a row at a machine that had no name and no disk."""
    looks = sorted(others.roll, key=lambda look: look["machine"])
    return next((first, then) for first, then in itertools.pairwise(looks)
                if all(first[key] == then[key] for key in ("machine", "holders"))
                and all(look["role"] == "spare" and not look["keeps_disk_of"] for look in (first, then)))


@breaks(119, "holders")
def machine_with_two_names(_: Evidence, others: Others) -> None:
    machines = others.roll[-1]["holders"]["machines"]
    first, second, *_rest = machines
    machines[first] = machines[second]


@breaks(120, "nameless")
def disk_at_a_spare(_: Evidence, others: Others) -> None:
    _idle_spare(others)[1]["disk"] = True


@breaks(120, "nameless")
def answer_from_a_spare(evidence: Evidence, others: Others) -> None:
    first, then = _idle_spare(others)
    answered = next(attempt for attempt in evidence.attempts if attempt["http"] == 200)
    answered.update(replica=first["machine"], start_us=first["end_us"] + 1, end_us=then["start_us"] - 1)
