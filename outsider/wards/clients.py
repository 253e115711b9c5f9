"""Senders play short stays, each with patients of its own, whose deeds race. Readers follow each hospital's events."""

import itertools
import queue
import random
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from driver.deployment import Deployment
from driver.record import Journal, now_us

from .messages import AGAIN, Deed, WardDoors

HOSPITALS = ["h001", "h002", "h003"]
DOORS = ["json", "hl7", "fhir"]
# Both are priced. The first is controlled and has a daily limit of 16, and the second has one of 4.
CONTROLLED, SCARCE, SCARCE_LIMIT = "d0003", "d0005", 4
Step = tuple[float, Deed]  # A deed, and the seconds after the step before the race at which it is first sent.


def _course(name: str, draw: random.Random, now: int) -> Iterator[list[Step]]:
    """Doses race with each other, with a hold, and with a stop or a discharge, which may be of a linked id."""
    door = draw.choice(DOORS)
    terms = {"op": "terms", "id": name, "door": door, "drug": CONTROLLED, "quantity": 1, "max_doses": draw.randint(1, 4), "start": now - 60}
    ending = draw.choice(["none", "hold", "stop", "stop", "discharge", "linked"])
    yield [(0, terms), *[(0, {"op": "link", "id": name, "other": name + "b"})] * (ending == "linked")]
    race = [(draw.uniform(0, 7), {"op": "dose", "id": f"{name}-{n}", "prescription": name, "drug": CONTROLLED, "quantity": 1}) for n in range(7)]
    when = draw.choice(race)[0] + draw.uniform(0, 0.3)
    status = terms | {"op": "status", "door": draw.choice([door, "json"])}
    if ending == "hold":
        race += [(when, status | {"status": "held", "at": now + 1}), (when + 2, status | {"status": "active", "at": now + 2})]
    elif ending == "stop":
        race += [(when, status | {"status": "stopped", "at": now + 1}), (when + 1, status | {"status": "active", "at": now + 2})]
    elif ending != "none":
        race.append((when, {"op": "discharge", "id": name, "patient": name + "b" * (ending == "linked"), "at": now + 1}))
    yield race


def _merger(name: str, draw: random.Random, _: int) -> Iterator[list[Step]]:
    """Two ids get doses that one patient may not have together, while they are linked."""
    drugs = draw.choice([(SCARCE, SCARCE), ("d0010", "d0011")])
    doses = [(draw.uniform(0, 0.6), {"op": "dose", "door": "json", "id": f"{name}-{n}", "patient": name + "b" * n, "drug": drug, "quantity": 3})
             for n, drug in enumerate(drugs)]
    yield [*doses, (draw.uniform(0, 1), {"op": "link", "id": name, "other": name + "b"})]


def _reports(name: str, draw: random.Random, _: int) -> Iterator[list[Step]]:
    """A cabinet reports a dose while it is ordered. More than that dose is then returned and wasted."""
    dose = {"drug": CONTROLLED, "quantity": 2, "cabinet": draw.choice(["c1", "c2"])}
    moved = dose | {"op": "movement", "kind": "taken"}
    yield [(0.1, dose | {"op": "dose", "door": "json", "id": name}), (draw.uniform(0, 0.6), moved | {"id": name + "-t", "order_id": name}),
           (0, moved | {"id": name + "-own"})]
    back = moved | {"quantity": 1, "order_id": draw.choice([name, name + "-own~m"]), "witness": "n18"}
    yield [(draw.uniform(0, 0.2), back | {"id": f"{name}-{n}", "kind": draw.choice(["returned", "wasted"]), "door": draw.choice(DOORS[:2])})
           for n in range(3)]


class Clients:
    def __init__(self, deployment: Deployment, record: Path, seed: int, stays_per_s: float) -> None:
        self._deployment, self._seed, self._gap_s = deployment, seed, 1 / stays_per_s
        self._attempts, self._pages = Journal(record / "attempts.jsonl"), Journal(record / "pages.jsonl")
        self._idle: queue.SimpleQueue[WardDoors] = queue.SimpleQueue()
        self._room = threading.Semaphore(60)
        self._admitting = self._reading = True
        self._give_up = float("inf")
        self._stays: list[threading.Thread] = []
        self._opener = _spawn(self._open_stays)
        self._readers = [_spawn(self._follow, hospital) for hospital in HOSPITALS]

    def finish(self, patience_s: float) -> None:
        self._admitting, self._give_up = False, time.monotonic() + patience_s
        self._opener.join()
        for stay in self._stays:
            stay.join()

    def stop_reading(self) -> None:
        self._reading = False
        for reader in self._readers:
            reader.join()

    def _open_stays(self) -> None:
        for number in itertools.count():
            time.sleep(self._gap_s)
            if not self._admitting:
                return
            if self._room.acquire(blocking=False):
                self._stays.append(_spawn(self._play_stay, number))

    def _play_stay(self, number: int) -> None:
        draw, name, now = random.Random(f"{self._seed}/{number}"), f"s{number}", int(time.time())
        common = {"stay": name, "hospital": draw.choice(HOSPITALS), "patient": name, "at": now}
        for race in draw.choice([_course, _course, _merger, _reports])(name, draw, now):
            deeds = [(delay_s, common | {"door": draw.choice(DOORS), "cabinet": draw.choice(["c1", "c2"])} | deed) for delay_s, deed in race]
            resent = [(delay_s + draw.uniform(0, 2), deed) for delay_s, deed in deeds if draw.random() < 0.3]
            for sender in [_spawn(self._send, *step) for step in deeds + resent]:
                sender.join()
        self._room.release()

    def _send(self, delay_s: float, deed: Deed) -> None:
        time.sleep(delay_s)
        try:
            doors = self._idle.get_nowait()
        except queue.Empty:
            doors = WardDoors(self._deployment.tls)
        for tries in itertools.count():
            start_us = now_us()
            outcome, body = doors.tell(random.choice(self._deployment.machines), self._deployment.token, deed)
            self._attempts.write(deed=deed, start_us=start_us, end_us=now_us(), outcome=outcome, body=body)
            if outcome != AGAIN or time.monotonic() > self._give_up:
                break
            time.sleep(min(0.01 * tries**2, 1))
        self._idle.put(doors)

    def _follow(self, hospital: str) -> None:
        """Ends at an empty page that it asked for after it was told to stop."""
        doors, after = WardDoors(self._deployment.tls), ""
        while time.monotonic() < self._give_up + 60:
            is_last, start_us = not self._reading, now_us()
            status, page = doors.ask(random.choice(self._deployment.machines), self._deployment.token, f"/v1/hospitals/{hospital}/events?limit=20{after}")
            if status in (200, 410):
                self._pages.write(hospital=hospital, start_us=start_us, end_us=now_us(), http=status, events=page.get("events", []))
                after = f"&after={page['next']}" if status == 200 else ""
            if status == 200 and is_last and not page["events"]:
                return
            time.sleep(0.05)


def _spawn(work: Callable[..., None], *args: Any) -> threading.Thread:
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread
