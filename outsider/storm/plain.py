"""The plain scenarios, which are those of driver/scenarios.py. They only signal processes and change files, so they need no root."""

import json
from dataclasses import dataclass

import checker
from checker import plants, record as records
from driver import scenarios
from driver.record import Journal

from .judge import abridged, read_lines

PREFIX = "plain-"
# The first rules of those promises that only the storm's own records put to the test.
UNJUDGED = ["limits", "members", "stream", "hl7-many", "late-call", "load", "logs", "status"]


@dataclass
class Plain:
    """What the runner needs to know of a scenario: see scenarios.Scenario."""
    cores: int
    seconds: int
    aims: tuple = ()
    build: str = ""


SCENARIOS = {PREFIX + name: Plain(cores=10, seconds=180) if scenario.rate > 1000 or scenario.crowd else Plain(cores=4, seconds=90)
             for name, scenario in scenarios.SCENARIOS.items()}


def play(name, binary, folder, seed):
    record = folder / "record"
    try:
        scenarios.play(scenarios.SCENARIOS[name.removeprefix(PREFIX)], binary, folder, seed)
    except RuntimeError as error:
        Journal(record / "findings.jsonl").write(rule="recovery", sentence=str(error))
    setup = record / "setup.json"
    setup.write_text(json.dumps(json.loads(setup.read_text()) | {"scenario": name, "seed": seed}))
    return record


def judge(folder):
    """Returns a verdict of the same form as judge.judge does."""
    setup = json.loads((folder / "setup.json").read_text())
    verdict = {"scenario": setup["scenario"], "seed": setup["seed"], "orders": 0, "attempts": 0, "faults": 0, "met": [], "unjudged": UNJUDGED}
    if findings := read_lines(folder / "findings.jsonl"):  # The run was cut short, so its record is not whole.
        return verdict | {"unjudged": [*UNJUDGED, *checker.RULES], "broken": abridged({"recovery": [line["sentence"] for line in findings]})}
    recorded = records.read(folder)
    evidence, violations = checker.judge(recorded)
    verdict |= {"orders": len(evidence.ended), "attempts": len(evidence.attempts), "faults": len(evidence.faults),
                "met": ["export"] * evidence.has_export}
    if setup["scenario"] == PREFIX + "minority" and not any(violations.values()):
        violations["plants"] = [f"the checker missed the planted violation {plant}" for plant in plants.missed(recorded)]
    return verdict | {"broken": abridged(violations)}
