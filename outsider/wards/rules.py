"""What the documents promise of a record. Each rule yields, for each case that it met, whether that held and what it was."""

import itertools
import json
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

from storm.judge import read_lines

from .clients import CONTROLLED, HOSPITALS, SCARCE, SCARCE_LIMIT
from .messages import AGAIN, DONE, EARLY_S, EVERY_S, REFUSED

Cases = Iterator[tuple[bool, str]]
GAP_S = EVERY_S - EARLY_S
PRICE_CENTS = 103


@dataclass
class Sent:
    """A deed, with all its attempts."""

    deed: dict[str, Any]
    attempts: list[dict[str, Any]]

    def __getitem__(self, name: str) -> Any:
        return self.deed.get(name)

    @property
    def start_us(self) -> int:
        return min(attempt["start_us"] for attempt in self.attempts)

    def first_us(self, *outcomes: str) -> float:
        return min((attempt["end_us"] for attempt in self.attempts if attempt["outcome"] in outcomes), default=math.inf)


class Record:
    def __init__(self, folder: Path) -> None:
        by_deed = defaultdict(list)
        for attempt in read_lines(folder / "attempts.jsonl"):
            by_deed[json.dumps(attempt["deed"])].append(attempt)
        self.sent = [Sent(attempts[0]["deed"], attempts) for attempts in by_deed.values()]
        self.stays: dict[str, list[Sent]] = defaultdict(list)
        for sent in self.sent:
            self.stays[sent["stay"]].append(sent)
        self.final, self.pages = json.loads((folder / "final.json").read_text()), read_lines(folder / "pages.jsonl")
        self.faults = read_lines(folder / "faults.jsonl")
        self.lost = next((fault for fault in self.faults if fault["fault"] == "lost"), None)
        self.acts: dict[tuple[str, str], list[dict[str, Any]]] = defaultdict(list)
        for system in "cabinet", "billing", "register":
            for line in read_lines(folder / f"{system}.jsonl"):
                if "reply" in line:
                    self.acts[system, line["request"]["order_id"]].append(line)
        self.voids = [line["call"] for line in read_lines(folder / "cabinet.jsonl") if line.get("void")]

    def of(self, op: str, stay: str | None = None) -> list[Sent]:
        return [sent for sent in (self.stays[stay] if stay else self.sent) if sent["op"] == op]

    def whole(self, op: str) -> list[Sent]:
        """Leaves out the stays that met a restore's lost time, which the documents say is forgotten."""
        def met(stay: list[Sent]) -> bool:
            end_us = max(attempt["end_us"] for sent in stay for attempt in sent.attempts)
            return self.lost is not None and end_us > self.lost["start_us"] and stay[0]["at"] * 10**6 < self.lost["end_us"]
        return [sent for sent in self.of(op) if not met(self.stays[sent["stay"]])]

    def shown(self, sent: Sent) -> dict[str, Any]:
        route = {"dose": "orders", "movement": "movements", "terms": "prescriptions"}[sent["op"]]
        return self.final[f"{sent['hospital']}/{route}/{sent['id']}"] or {}

    def left(self, stay: str) -> list[tuple[Sent, int]]:
        """The doses that the cabinet released, and when."""
        return [(dose, line["at_us"]) for dose in self.of("dose", stay) for line in self.acts.get(("cabinet", dose["id"]), []) if line["reply"]["released"]]

    def admitted_s(self, dose: Sent) -> float:
        return datetime.fromisoformat(self.shown(dose)["admitted_at"]).timestamp()


def at_most_once(r: Record) -> Cases:
    known = {sent["id"] for sent in r.of("dose")}
    for (system, order), lines in r.acts.items():
        yield len(lines) == 1 and (system != "cabinet" or order in known), f"{system} acted {len(lines)} times for {order}"


def answers_are_true(r: Record) -> Cases:
    for sent in r.sent:
        yield any(attempt["outcome"] != AGAIN for attempt in sent.attempts), f"{sent.deed} never ended: {sent.attempts[-1]['body']}"
    for dose in r.of("dose"):
        calls = [len(r.acts.get((system, dose["id"]), [])) for system in ("cabinet", "billing", "register")]
        state, outcomes = r.shown(dose).get("state"), {attempt["outcome"] for attempt in dose.attempts} - {AGAIN}
        wanted = ([1, 1, int(dose["drug"] == CONTROLLED)], {DONE}) if state == "dispensed" else ([0, 0, 0], {REFUSED})
        yield (calls, outcomes) == wanted, f"{dose['id']} is {state}, was answered {outcomes} by {dose['door']}, and made {calls} calls"
    for sent in (sent for op in ("terms", "status", "link", "discharge", "movement") for sent in r.whole(op)):
        yield sent.first_us(REFUSED) == math.inf, f"{sent.deed} was refused: {sent.attempts[-1]['body']}"


def max_doses(r: Record) -> Cases:
    for terms in r.of("terms"):
        left, counted = len(r.left(terms["stay"])), r.shown(terms).get("doses", 0)
        yield counted == left <= terms["max_doses"], f"{terms['id']} allows {terms['max_doses']}, counts {counted}, and {left} left"


def too_soon(r: Record) -> Cases:
    for terms in r.whole("terms"):
        for (one, _), (other, _) in itertools.combinations(r.left(terms["stay"]), 2):
            gap_s = round(abs(r.admitted_s(one) - r.admitted_s(other)), 3)
            yield gap_s >= GAP_S, f"{one['id']} and {other['id']} were admitted {gap_s} s apart"


def none_after_a_stop(r: Record) -> Cases:
    for status in r.of("status"):
        if status["status"] != "active":
            resumed = [other.start_us for other in r.of("status", status["stay"]) if (status["status"], other["status"]) == ("held", "active")]
            late = [dose["id"] for dose, at_us in r.left(status["stay"]) if status.first_us(DONE) < at_us < min(resumed, default=math.inf)]
            yield not late, f"{late} left after {status['door']} said that {status['id']} was {status['status']}"


def none_after_a_discharge(r: Record) -> Cases:
    for discharge in r.of("discharge"):
        late = [dose["id"] for dose, at_us in r.left(discharge["stay"]) if discharge.first_us(DONE) < at_us]
        yield not late, f"{late} left after {discharge['door']} took the discharge"


def statuses_last(r: Record) -> Cases:
    for terms in r.whole("terms"):
        stopped = r.of("discharge", terms["stay"]) or [status for status in r.of("status", terms["stay"]) if status["status"] == "stopped"]
        wanted = "stopped" if stopped else "held" if r.lost and terms.start_us < r.lost["start_us"] else "active"
        yield r.shown(terms).get("status") == wanted, f"{terms['id']} should be {wanted}: {r.shown(terms)}"


def links_share_limits(r: Record) -> Cases:
    for link in r.whole("link"):
        if not r.of("terms", link["stay"]):
            left = r.left(link["stay"])
            yield len(left) < 2 or max(at_us for _, at_us in left) < link.first_us(DONE), f"both ids of {link['stay']} had a dose after their link"


def refusals_have_cause(r: Record) -> Cases:
    for dose in r.whole("dose"):
        if (shown := r.shown(dose)).get("state") != "dispensed":
            left, ended_us = [other for other, _ in r.left(dose["stay"])], dose.first_us(REFUSED)
            earlier = [sent for sent in r.stays[dose["stay"]] if sent.start_us < ended_us]
            ops = {sent["op"] for sent in earlier if sent["status"] != "active"}
            cause = {
                "too_soon": shown and any(abs(r.admitted_s(other) - r.admitted_s(dose)) < GAP_S for other in left),
                "course_complete": any(len(left) == terms["max_doses"] for terms in r.of("terms", dose["stay"])),
                "not_prescribed": ops & {"status", "discharge"}, "cancelled": ops & {"status", "discharge", "movement"},
                "cabinet_unavailable": any(f":{dose['id']}:" in call for call in r.voids),
                "interaction": left and "link" in ops,
                "dose_limit": "link" in ops and dose["drug"] == SCARCE and dose["quantity"] + sum(other["quantity"] for other in left) > SCARCE_LIMIT,
            }
            yield bool(cause.get(shown.get("reason", ""))), f"{dose['id']} is {shown.get('state')} as {shown.get('reason')}: {str(dose.attempts[-1]['body'])[:200]}"


def movements_call_once(r: Record) -> Cases:
    for moved in r.whole("movement"):
        shown, name = r.shown(moved), moved["id"] + "~m"
        bills = [line["request"]["amount_cents"] for line in r.acts.get(("billing", name), [])]
        found = shown.get("state"), shown.get("effect"), bills, len(r.acts.get(("register", name), []))
        if moved["kind"] != "taken":
            came_off = shown.get("effect") == "came_off"
            wanted = "recorded", "came_off" if came_off else "none", [-PRICE_CENTS] * (came_off and moved["kind"] == "returned"), 1
        elif moved["order_id"] and r.left(moved["stay"]):
            wanted = "recorded", "same_dose", [], 0
        else:
            wanted = "recorded", "new_dose", [PRICE_CENTS * moved["quantity"]], 1
        yield found == wanted, f"{name} by {moved['door']} has {found}, and should have {wanted}"


def charts_add_up(r: Record) -> Cases:
    for stay, first in {sent["stay"]: sent for sent in r.whole("dose")}.items():
        wanted = Counter({dose["id"]: dose["quantity"] for dose, _ in r.left(stay)})
        moved = r.of("movement", stay)
        wanted.update({m["id"] + "~m": m["quantity"] for m in moved if m["kind"] == "taken" and m["order_id"] not in wanted})
        if back := [m for m in moved if m["kind"] != "taken"]:
            off, could = sum(r.shown(m).get("effect") == "came_off" for m in back), min(len(back), wanted[back[0]["order_id"]])
            yield off == could, f"{off} items came off {back[0]['order_id']}, which had {could}"
            wanted[back[0]["order_id"]] -= could
        listed = sorted((dose["order_id"], dose["quantity"]) for dose in r.final[f"{first['hospital']}/patients/{stay}/doses"]["doses"])
        yield listed == sorted((+wanted).items()), f"{stay} has had {+wanted}, and the cell lists {listed}"


def ledger_has_each_once(r: Record) -> Cases:
    lines = Counter(line["order_id"] for hospital in HOSPITALS for line in r.final[f"{hospital}/ledger"])
    for dose in r.of("dose"):
        yield lines[dose["id"]] == len(r.acts.get(("cabinet", dose["id"]), [])), f"the ledger has {dose['id']} {lines[dose['id']]} times"
    for moved in r.of("movement"):
        count = lines[moved["id"] + "~m"]
        yield count == bool(r.shown(moved)) or (count, r.shown(moved).get("effect")) == (0, "same_dose"), f"the ledger has {moved['id']} {count} times"
    for line in (line for hospital in HOSPITALS for line in r.final[f"{hospital}/ledger"] if line["kind"] == "released"):
        yield line["remaining"] == r.acts["cabinet", line["order_id"]][0]["reply"]["remaining"], f"the ledger's {line} is not the cabinet's word"


def events_are_whole(r: Record) -> Cases:
    for hospital in HOSPITALS:
        pages = [page for page in r.pages if page["hospital"] == hospital]
        gone = [n for n, page in enumerate(pages) if page["http"] == 410]
        yield len(gone) == bool(r.lost), f"{hospital}'s reader got 410 {len(gone)} times"
        followed = [event for page in pages[max(gone, default=0):] for event in page["events"]]
        ids, afresh = [event["id"] for event in followed], [event["id"] for event in r.final[f"{hospital}/events"]]
        yield list(dict.fromkeys(ids)) == list(dict.fromkeys(afresh)), f"{hospital}'s reader got {len(ids)} events, and a new one {len(afresh)} or another order"
        yield len(ids) == len(set(ids)) or any(fault["fault"] in ("move", "lost") for fault in r.faults), f"{hospital}'s events repeat"
        named = defaultdict(set)
        for event in (event for page in pages for event in page["events"] if event["kind"] != "incident"):
            named[event["order_id"], event["kind"]].add(event["id"])
        yield all(len(ids) == 1 for ids in named.values()), f"an event of {hospital} has two ids"
        kinds = defaultdict(set)
        for event in (event for event in followed if event["kind"] != "incident"):
            kinds[event["order_id"]].add(event["kind"])
        for sent in (sent for sent in r.of("dose") + r.of("movement") if sent["hospital"] == hospital and r.shown(sent)):
            state, name = r.shown(sent)["state"], sent["id"] + "~m" * (sent["op"] == "movement")
            yield kinds[name] == {{"dispensed": "released", "recorded": "movement"}.get(state, state)}, f"{name} is {state}, and has the events {kinds[name]}"


def events_keep_order(r: Record) -> Cases:
    """No order's event comes after that of one which was first sent after it had ended."""
    doses = {dose["id"]: dose for dose in r.whole("dose")}
    for hospital in HOSPITALS:
        latest_us = 0
        for name in dict.fromkeys(event["order_id"] for event in r.final[f"{hospital}/events"] if event["order_id"] in doses and event["kind"] != "incident"):
            yield doses[name].first_us(DONE, REFUSED) > latest_us, f"{name}'s event comes too late"
            latest_us = max(latest_us, doses[name].start_us)


RULES: list[Callable[[Record], Cases]] = [
    at_most_once, answers_are_true, max_doses, too_soon, none_after_a_stop, none_after_a_discharge, statuses_last, links_share_limits,
    refusals_have_cause, movements_call_once, charts_add_up, ledger_has_each_once, events_are_whole, events_keep_order]
