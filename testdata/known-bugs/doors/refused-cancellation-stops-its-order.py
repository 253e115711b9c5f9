#!/usr/bin/env python3
"""A cancellation that gets other_order should cancel nothing. THEATRE's comes before its own order, and CPOE has an order with that filler's number.

With --control the fillers' numbers differ. With --unsent there is no cancellation."""
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import PORT, Cell, no_verdict, verdict
from senders import BEGAN, end_of, name_orders_by, tell


def theatre_tells(control: str) -> str:
    """Returns MSA-1, and the reason if there is one."""
    date, acks = time.strftime("%Y%m%d%H%M%S+0000", BEGAN), "AL|AL" if control == "NW" else "|"
    message = (f"MSH|^~\\&|THEATRE|h001|RX||{date}|{cell.token}|RDE^O11|m1|P|2.5.1|||{acks}\r"
               f"PID|1||p1\rPV1|1|I|c1\rORC|{control}|B|F||||||{date}\rRXE||d0002||||||||1\r")
    with cell.trust.wrap_socket(socket.create_connection(("127.0.0.1", PORT + 91), 20), server_hostname="127.0.0.1") as link:
        link.sendall(b"\x0b" + message.encode() + b"\x1c\r")
        ack = link.recv(1 << 16).decode()
    return ack.partition("MSA|")[2][:2] + (" other_order" if "other_order" in ack else "")


cell = Cell()
name_orders_by(cell, '["ORC-2", "ORC-3"]')
cell.up()
cell.kill("standin-formulary")  # Only so that the orders wait.
if tell(cell, "NW", "|G" if "--control" in sys.argv else "|F") != "CA":
    no_verdict("CPOE's order is not admitted")
answer = "no answer" if "--unsent" in sys.argv else theatre_tells("DC")
theatre_tells("NW")
state = end_of(cell, "B")
if state not in ("failed", "dispensed") or answer == "AR":
    no_verdict(f"the cancellation gets {answer}, and its order is {state}")
verdict((answer == "AA") == (state == "failed"), f"THEATRE's early cancellation gets {answer}, and its order ends {state}")
