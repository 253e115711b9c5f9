"""One serial order: position order gives the same results, respects real time, and shows in the logs."""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator

from .evidence import CLOCK_US, Order, rank

# A dose may count for this much longer than the window (P93).
LONGER_US = 45 * 10**6


class OneMachine:
    """The serial specification, with the cabinet and the register beside it."""

    def __init__(self, stock, window_us):
        self._window_us = window_us
        self._stock = defaultdict(lambda: stock)
        self._entries = Counter()
        self._doses = defaultdict(list)

    def take(self, order: Order, listing: dict, told: dict) -> dict:
        """Returns what the order's record must say, given the formulary's reply. That is what it told, if it may."""
        results = (self._result(order, listing, recent) for recent in self._recent_doses(order))
        result = next(results)
        if not says(told, result):
            result = next((other for other in results if says(told, other)), result)
        if result.get("released"):
            self._stock[order.bin] = result["remaining"]
            self._entries[order.bin] += "entry" in result
            self._doses[order.patient].append(order)
        return result

    def _recent_doses(self, order: Order) -> Iterator[list[dict]]:
        """Yields those in the window, and then those with each choice of the ones that may still count.

        Each cell ages by its own time the doses that it dated. So of one stay's, the older end first.
        """
        recent, stays = [], defaultdict(list)
        for dose in self._doses[order.patient]:
            over_us = order.counts_from_us - dose.counts_from_us - self._window_us
            if over_us < 0:
                recent.append(dose.record)
            elif over_us <= LONGER_US:
                stays[dose.record.get("moves", 0)].append((over_us, dose.record))
        choices = [[[], *([dose for over_us, dose in stay if over_us <= most_us] for most_us, _ in stay)] for stay in stays.values()]
        for further in itertools.product(*choices):
            yield list(itertools.chain(recent, *further))

    def _result(self, order: Order, listing: dict, recent: list[dict]) -> dict:
        drug, quantity = order.record["drug"], order.record["quantity"]
        if not listing.get("listed"):
            return {"state": "rejected", "reason": "not_on_formulary"}
        if any(dose["drug"] in listing["interacts"] for dose in recent) and "interaction" not in order.waived:
            return {"state": "rejected", "reason": "interaction"}
        total = quantity + sum(dose["quantity"] for dose in recent if dose["drug"] == drug)
        if total > listing["max_daily"] and "dose_limit" not in order.waived:
            return {"state": "rejected", "reason": "dose_limit"}
        if self._stock[order.bin] < quantity:
            return {"state": "rejected", "reason": "out_of_stock", "daily_total": total,
                    "released": False, "remaining": self._stock[order.bin]}
        result = {"state": "dispensed", "daily_total": total, "released": True, "remaining": self._stock[order.bin] - quantity}
        if listing["controlled"]:
            result["entry"] = self._entries[order.bin] + 1
        return result


def says(told: dict, result: dict) -> bool:
    return all(told.get(name) == value for name, value in result.items())


def replay(evidence):
    places = Counter((order.record["cell"], order.record["position"]) for order in evidence.ended)
    yield from (f"{count} orders share position {place}" for place, count in places.items() if count > 1)
    machine = OneMachine(evidence.setup["stock"], evidence.window_us)
    for order in evidence.ended:
        if order.record["state"] != "failed":
            replies = order.record.get("replies", {})
            told = order.record | replies.get("cabinet", {}) | replies.get("register", {})
            due = machine.take(order, replies.get("formulary", {}), told)
            if not says(told, due):
                yield f"{order}: one machine gives {due}, but the record is {order.record}"


def admission(evidence):
    """Doses count from admitted_at, so it must lie between the order's sending and the first sign of it."""
    slack_us = CLOCK_US + evidence.skew_us
    for order in evidence.ended:
        if not order.sent_us - slack_us <= order.counts_from_us <= order.heard_us + slack_us:
            yield f"{order}: sent at {order.sent_us} and first heard of at {order.heard_us}, but the record is {order.record}"


class Frontier:
    """Of (time, value) pairs, the greatest value before a given time."""

    def __init__(self, pairs):
        pairs = sorted(pairs)
        self._times = [time for time, _ in pairs]
        self._greatest = list(itertools.accumulate((value for _, value in pairs), max))

    def before(self, time, default=None):
        count = bisect.bisect_left(self._times, time)
        return self._greatest[count - 1] if count else default


def real_time(evidence):
    """What ended before something else began comes first: in its cell, and across moves in its hospital."""
    spans = defaultdict(list)

    def add(name, hospital, body, start_us, end_us, is_read):
        spans["cell", body["cell"]].append((name, start_us, end_us, (body["position"], is_read)))
        spans["hospital", hospital].append((name, start_us, end_us, (*rank(body), is_read)))

    for order in evidence.ended:
        add(order, order.key[0], order.record, order.sent_us, order.ended_us, False)
    for read in evidence.dose_reads:
        if "position" in read["body"]:
            add(read, read["request"]["hospital"], read["body"], read["start_us"], read["end_us"], True)
    for scope, members in spans.items():
        ended = Frontier((end_us, place) for _, _, end_us, place in members)
        for name, start_us, _, place in members:
            if (earlier := ended.before(start_us - evidence.skew_us, place)) > place:
                yield f"in {scope}, {earlier} had ended before this began at {place}: {name}"


def log_order(evidence):
    """The cabinet and the register are in position order by bin; under total, every log is, as a whole."""
    for system, log in evidence.logs.items():
        last = {}
        for line in log:
            order = evidence.order(line["request"]) if "request" in line else None
            if not order or not order.record or order.record["state"] == "failed":
                continue
            places = {order.bin: rank(order.record)} if system in ("cabinet", "register") else {}
            if evidence.setup["ordering"] == "total":
                places[order.record["cell"]] = order.record["position"]
            for lane, place in places.items():
                if place < last.get(lane, place):
                    yield f"{order}: {system} acted on {place} after {last[lane]}, in {lane}"
                last[lane] = place
