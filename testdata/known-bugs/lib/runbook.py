"""The steps of docs/operating that several scripts take, and the losses that call for them."""
import shutil
import sys
import time
from subprocess import CompletedProcess

from cell import SCRATCH, Cell, no_verdict

CONTROL = "--control" in sys.argv
BACKUPS = f"file://{SCRATCH}/backups"


def said(result: CompletedProcess[str]) -> str:
    """What a command printed, on one line."""
    return " ".join((result.stdout + result.stderr).replace(str(SCRATCH), "").split())


def must(result: CompletedProcess[str]) -> None:
    if result.returncode:
        no_verdict(said(result)[-400:])


def named(cell: Cell, *roles: str) -> list[str]:
    return [name for name, node in cell.nodes.items() if node["role"] in roles]


def await_ready(cell: Cell) -> None:
    if not cell.ready(*named(cell, "replica"), seconds=40):
        no_verdict("the replicas do not serve")


def back_up(cell: Cell) -> None:
    must(cell.cli("backup", "--to", BACKUPS))


def lose_site(cell: Cell) -> None:
    """Stops everything. Only the outside systems keep their disks."""
    cell.kill(*named(cell, "replica", "shim"))
    time.sleep(0.5)
    cell.kill(*named(cell, "standin"))
    for name in named(cell, "replica", "shim"):
        shutil.rmtree(cell.data(name))
    cell.reboot()


def restore(cell: Cell) -> None:
    """Restores the backup, and waits until each cell is fenced and has a leader."""
    must(cell.cli("restore", "--from", BACKUPS))
    cell.start()
    cells = {cell.nodes[name]["cell"] for name in named(cell, "replica")}
    for _ in range(100):
        status = said(cell.cli("status"))
        if all(f"Cell {name} is fenced" in status for name in cells) and status.count("leader") >= len(cells):
            return
        time.sleep(0.3)
    no_verdict(f"a cell is not fenced: {status}")


def unfence(cell: Cell, name: str = "a") -> CompletedProcess[str]:
    """It is given the systems' own logs. It does not wait for the horizon."""
    folders = map(cell.data, named(cell, "standin"))
    return cell.cli("unfence", name, "--why", "restored", "--lost-at=2020-01-01T00:00:00Z", "--despite=lost-at", *[f"--logs={folder}" for folder in folders])
