"""A deployment whose outside systems are those of standin.py, each with abilities of its own."""

import random
import sys

from driver.faults import SYSTEMS

from . import standin
from .relay import BEHIND

FIRST_PORT = 10_380


def abilities(scenario, seed):
    """Draws each system's abilities from the scenario's choices. There are none if the product's stand-ins are to be used."""
    draw = random.Random(seed)
    return {system: draw.choice(scenario.foreign).split() for system in SYSTEMS if scenario.foreign}


def init_flags(abilities_):
    return [word for n, (system, able) in enumerate(abilities_.items())
            for word in ("--outside", ",".join([f"{system}=127.0.0.1:{FIRST_PORT + n}", *able]))]


def add_nodes(deployment, abilities_, is_behind_relays):
    """Lists the systems as nodes, under the names that the product's stand-ins would have, so that every fault finds them."""
    for n, (system, able) in enumerate(abilities_.items()):
        name, port = "standin-" + system, FIRST_PORT + n + BEHIND * is_behind_relays
        data = str(deployment.folder / "data" / name)
        deployment.nodes[name] = {"name": name, "role": "foreign", "system": system, "data": data,
                                  "command": [sys.executable, standin.__file__, system, str(port), data, *able]}
