"""What the typed families of faults use of Storm, and of each other."""

import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

from driver.faults import Faults

from ..network import Network
from ..relay import Relays


class Family(Faults):
    # Storm has these.
    _network: Network
    _relays: Relays
    _shims: list[str]
    _try: Callable[..., str]
    _ask: Callable[..., int]
    _found: Callable[[str, str], None]
    _log: Callable[[str], Path]
    _status: Callable[[str], dict[str, Any]]
    _meanwhile: Callable[..., None]
    _sparing: Callable[..., AbstractContextManager[None]]
    _surge: Callable[..., None]
    _https: Callable[..., tuple[int, str]]

    def _trial(self, rule: str, what: str, due: object, got: object) -> None:
        """Notes what a document says must come of something, and what did. The rule of that name compares them."""
        self._line.setdefault("trials", []).append({"rule": rule, "what": what, "due": due, "got": got})


def comes_true(condition: Callable[[], object], within_s: float) -> bool:
    until = time.monotonic() + within_s
    while not condition():
        if time.monotonic() > until:
            return False
        time.sleep(0.2)
    return True
