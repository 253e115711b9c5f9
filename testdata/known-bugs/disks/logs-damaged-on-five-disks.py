#!/usr/bin/env python3
"""What is sound on some disk should be mended on the others, with no person.

All replicas are killed, and another part of each one's log is zeroed. With --control only two are damaged.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from lib.cell import REPLICAS, Cell, no_verdict, order, verdict

cell, body = Cell().up(), order()
if cell.put("o1", body)[0] != 200:
    no_verdict("the order is not answered")
cell.kill(*REPLICAS)
for place, name in enumerate(REPLICAS[:2 if "--control" in sys.argv else 5]):
    for log in (cell.data(name) / "log").iterdir():
        written = bytearray(log.read_bytes())
        written[1000 * place:1000 * place + 1000] = bytes(1000)
        log.write_bytes(written)
cell.start()
cell.ready(seconds=20)
status = cell.put("o1", body, at="a5")[0]
verdict(status == 200, f"the resend got {status}")
