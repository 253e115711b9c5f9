"""The record folder, as the driver writes it. README.md describes its files."""

import itertools
import json
import re
import threading
import time
from collections.abc import Iterator
from pathlib import Path


def now_us():
    return time.time_ns() // 1000


def whole_lines(path: Path) -> Iterator[str]:
    """Ends at a line with no newline. If that is still being written, its rest would pass for the next."""
    with path.open() as file:
        yield from itertools.takewhile(lambda line: line.endswith("\n"), file)


def seconds(duration):
    """Reads a duration of the configuration, such as "1m30s"."""
    units = {"ms": 0.001, "s": 1, "m": 60, "h": 3600}
    return sum(float(count) * units[unit] for count, unit in re.findall(r"([0-9.]+)([a-z]+)", duration))


class Journal:
    """A file of JSON lines that many threads append to."""

    def __init__(self, path):
        self._file = open(path, "a", buffering=1)
        self._lock = threading.Lock()

    def write(self, **line):
        with self._lock:
            self._file.write(json.dumps(line) + "\n")


def write_setup(deployment, folder):
    """Keeps the settings on which the right answers depend."""
    config = deployment.config
    standins = {system["name"]: system.get("standin", {}) for system in config["system"]}
    setup = {
        "ordering": config["ordering"],
        "deadline_s": seconds(config["orders"]["deadline"]),
        "window_s": seconds(config["orders"]["window"]),
        "deferred": config["orders"]["defer"] if config["ordering"] == "lanes" else [],
        "stock": standins["cabinet"].get("stock", 100_000),
        "lossy": [name for name, standin in standins.items() if standin.get("lost_reply_share")],
    }
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "setup.json").write_text(json.dumps(setup) + "\n")


def write_export(deployment, folder):
    """Keeps every record that the cells still hold, which shows what survived."""
    exports = [deployment.command("export", "--cell", cell) for cell in deployment.cells]
    (folder / "export.jsonl").write_text("".join(exports))
