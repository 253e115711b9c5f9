"""A deployment whose outside systems are those of standin.py, each with abilities of its own."""

import json
import random
import sys
from pathlib import Path

from driver.deployment import Deployment
from driver.faults import SYSTEMS

from . import standin
from .relay import BEHIND

FIRST_PORT = 10_380
# A second instance of the cabinet. It has half of the ward's hospitals, of the canaries' and of the load's.
EAST, EAST_NODE = "cabinet/east", "east-cabinet"
EAST_HOSPITALS = [f"h{n:03}" for n in [*range(1, 141, 2), 901, 903]]


def abilities(scenario, seed):
    """Draws each system's abilities from the scenario's choices. There are none if the product's stand-ins are to be used."""
    draw = random.Random(seed)
    drawn = {system: draw.choice(scenario.foreign).split() for system in SYSTEMS if scenario.foreign}
    return drawn if scenario.east is None else drawn | {EAST: [*scenario.east.split(), "for=" + "+".join(EAST_HOSPITALS)]}


def init_flags(abilities_):
    return [word for n, (system, able) in enumerate(abilities_.items())
            for word in ("--outside", ",".join([f"{system}=127.0.0.1:{FIRST_PORT + n}", *able]))]


def add_nodes(deployment, abilities_, is_behind_relays):
    """Lists the systems as nodes, under the names that the product's stand-ins would have, so that every fault finds them."""
    for n, (system, able) in enumerate(abilities_.items()):
        name, port = EAST_NODE if system == EAST else "standin-" + system, FIRST_PORT + n + BEHIND * is_behind_relays
        data = str(deployment.folder / "data" / name)
        deployment.nodes[name] = {"name": name, "role": "foreign", "system": system, "data": data,
                                  "command": [sys.executable, standin.__file__, system.partition("/")[0], str(port), data, *able]}


def add_eastern_log(deployment: Deployment, record: Path) -> None:
    """No bin is in two instances, so a record has both logs in one file."""
    if node := deployment.nodes.get(EAST_NODE):
        with open(record / "cabinet.jsonl", "a") as both:
            both.writelines(json.dumps(json.loads(line) | {"instance": EAST}) + "\n" for line in Path(node["data"], "cabinet.jsonl").open())
