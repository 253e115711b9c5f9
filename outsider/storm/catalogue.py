"""Every scenario by name, whether plain or of the storm, and how each is played and judged."""

import json

from . import judge as storm_judge, plain, play as storm_play, scenarios

SCENARIOS = scenarios.SCENARIOS | plain.SCENARIOS


def play(name, binary, folder, seed):
    """Leaves a record in folder/record, and returns its path."""
    return (plain if name in plain.SCENARIOS else storm_play).play(name, binary, folder, seed)


def judge(record):
    name = json.loads((record / "setup.json").read_text())["scenario"]
    return (plain if name in plain.SCENARIOS else storm_judge).judge(record)
