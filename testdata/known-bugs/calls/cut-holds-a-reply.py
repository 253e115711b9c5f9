#!/usr/bin/env python3
"""A cut of 14.5 s holds the reply of a cabinet without settle until second 28, and the orders behind it fail. The control is 12.

It needs root and nft, and plays in a network of its own."""
import collections
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import PORT, Cell, no_verdict, order, verdict

if os.geteuid() != 0 or not shutil.which("nft"):
    no_verdict("it needs root and nft")
if "IN_OWN_NETWORK" not in os.environ:
    os.environ["IN_OWN_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


cell = Cell(settle=False)
cell.config.write_text(cell.config.read_text().replace("ordered = true", "ordered = false"))
cell.up()
orders = {f"o{n}": order(patient=f"p{n}") for n in range(60)}
cabinet_port = PORT + 22
nft(f"table ip cut {{\nchain input {{ type filter hook input priority 0\ntcp sport {cabinet_port} drop\n}}\n}}\n")
with ThreadPoolExecutor(len(orders)) as pool:
    answers = [pool.submit(cell.put, name, body, wait=1) for name, body in orders.items()]
    time.sleep(float((sys.argv[1:] or [14.5])[0]))
    nft("delete table ip cut\n")
if any(answer.result()[0] != 202 for answer in answers):
    no_verdict("the orders did not all wait for the cabinet")
ends = collections.Counter(cell.put(name, body, wait=30)[0] for name, body in orders.items())
verdict(ends[200] == len(orders), f"{ends[424]} of {len(orders)} orders failed")
