#!/usr/bin/env python3
"""The five hosts of cell b are lost, and with them a minority of cell a. Cell a's other replicas are stopped while `restore` runs on each new host.
It fills cell a's folders too, which fences that cell.

With --control it is given `--cell b`."""
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import REPLICAS, SCRATCH, Cell, no_verdict, order, verdict
from runbook import BACKUPS, CONTROL, await_ready, back_up, must, named


def start(*names: str) -> None:
    for name in names:
        cells.start(name, home=SCRATCH / "etc" / cells.nodes[name]["host"])


hosts = "".join(f'{{name = "db{i}", address = "127.0.0.{11 + i}", zone = "z{i % 3}", runs = ["replica"]}},\n' for i in range(8))
hosts += '{name = "edge", address = "127.0.0.30", zone = "z0", runs = ["shim", "standin"]}'
(SCRATCH / "hosts.toml").write_text(f"[[region]]\ncells = 2\nhost = [{hosts}]\n")
cells = Cell("--hosts", SCRATCH / "hosts.toml", "--data", SCRATCH / "disks")
must(cells.cli("bundle"))
shutil.copytree(cells.home / "bundles", SCRATCH / "etc")
start(*cells.nodes)
must(cells.cli("found"))
await_ready(cells)
must(cells.cli("move", "h001", "a"))
back_up(cells)
cells.put("before", order("p1"))

replicas = named(cells, "replica")
gone = {cells.nodes[name]["host"] for name in replicas if name not in REPLICAS}
left = [name for name in replicas if cells.nodes[name]["host"] not in gone]
if len(left) not in (3, 4):
    no_verdict(f"cell a keeps {left}")
cells.kill(*replicas)
for name in set(replicas) - set(left):
    shutil.rmtree(cells.data(name))
for host in gone:
    flags = ["--from", BACKUPS, "--key", cells.home / "keys/backup.key", *(["--cell", "b"] if CONTROL else [])]
    must(subprocess.run([cells.unidose, "restore", SCRATCH / "etc" / host, *flags], check=False, capture_output=True, text=True))
start(*replicas)
time.sleep(8)
status, answer = cells.put("after", order("p2"), at=left[0])
verdict(status == 200, f"cell a answers {status}: {answer.get('detail', answer.get('state'))}")
