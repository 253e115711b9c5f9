"""Runs a command of unidose-lab, for the bugs that only a long run under load shows."""
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from lib.cell import SCRATCH, no_verdict, verdict


def build(name):
    subprocess.run(["go", "build", "-o", SCRATCH / name, f"./cmd/{name}"], check=True)
    return SCRATCH / name


def lab(cores, *arguments):
    """Returns the exit status and the output of a run on those cores."""
    if not set(cores) <= os.sched_getaffinity(0):
        no_verdict(f"it needs the cores {cores[0]} to {cores[-1]}")
    command = ["taskset", "-c", ",".join(map(str, cores)), build("unidose-lab"), *arguments]
    run = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env={**os.environ, "TMPDIR": str(SCRATCH)})
    return run.returncode, run.stdout
