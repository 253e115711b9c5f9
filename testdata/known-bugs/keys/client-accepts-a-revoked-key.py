#!/usr/bin/env python3
"""A replica's old machine runs on with its revoked key, and a client that has only ca.pem accepts it.

With --control the machine is given its new key first."""
import shutil
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import SCRATCH, Cell, order, verdict
from runbook import CONTROL, must


def accepted_certificate() -> bytes | None:
    host, port = cell.nodes["a3"]["url"].removeprefix("https://").split(":")
    try:
        with cell.trust.wrap_socket(socket.create_connection((host, port)), server_hostname=host) as link:
            return link.getpeercert(binary_form=True)
    except OSError:
        return None


cell = Cell()
old_machine = shutil.copytree(cell.home, SCRATCH / "old-machine")
cell.start("a3", home=None if CONTROL else old_machine)
cell.up()
revoked = accepted_certificate()
must(cell.cli("keys", "a3"))
must(cell.cli("revoke", "a3", "--why", "its disk was stolen"))
time.sleep(3)
accepted = accepted_certificate() == revoked
status = cell.put("o1", order(), at="a3", wait=3)[0]
verdict(not accepted, f"a client accepts the revoked certificate: {accepted}. An order there gets {status}")
