#!/usr/bin/env python3
"""After unfence, new HL7 orders are refused if ORC-9 is in Chicago's time with no offset, or is to the minute. Both forms were served before.

The minute's refusal shows only within the minute of the unfence. --control sends only seconds with an offset."""
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import PORT, Cell, no_verdict, verdict
from runbook import CONTROL, await_ready, back_up, lose_site, must, restore, unfence

FORMS = {"exact": ("%Y%m%d%H%M%S+0000", 0)}
if not CONTROL:
    FORMS |= {"local": ("%Y%m%d%H%M%S", -6), "minute": ("%Y%m%d%H%M+0000", 0)}


def is_dispensed(order_id: str, layout: str, hours_east: int) -> bool:
    date = time.strftime(layout, time.gmtime(time.time() + 3600 * hours_east))
    message = (f"MSH|^~\\&|EHR|h001|RX||{date}|{cell.token}|RDE^O11|{order_id}|P|2.5.1\r"
               f"PID|1||p-{order_id}||TEST^PAT\rPV1|1|I|c1\rORC|NW|{order_id}|||||||{date}\rRXE||d0001||||||||1\r")
    with cell.trust.wrap_socket(socket.create_connection(("127.0.0.1", PORT + 91), timeout=60), server_hostname="127.0.0.1") as link:
        link.sendall(b"\x0b" + message.encode() + b"\x1c\r")
        link.recv(65536)
    return cell.performed("cabinet")[order_id] > 0


def served_forms(prefix: str) -> set[str]:
    return {name for name, form in FORMS.items() if is_dispensed(prefix + name, *form)}


cell = Cell().up()
if served_forms("before") != set(FORMS):
    no_verdict("the door does not serve every form")
back_up(cell)
lose_site(cell)
restore(cell)
must(unfence(cell))
await_ready(cell)
refused = sorted(set(FORMS) - served_forms("after"))
verdict(not refused, f"served before the restore and refused after it: {refused}")
