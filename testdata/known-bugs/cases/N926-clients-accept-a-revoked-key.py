#!/usr/bin/env python3
"""A revoked key is of no more use.

a3's old machine runs on with its key, which is then replaced and revoked. A client with the current ca.pem must refuse that machine's
certificate, and so send it no token. In the control the machine is given its new key.
"""
import shutil
import socket
import time

from running import CONTROL, SCRATCH, Deployment, must, no_verdict, order, verdict


def accepted_certificate():
    host, port = d.nodes["a3"]["url"].removeprefix("https://").split(":")
    try:
        with d.trust.wrap_socket(socket.create_connection((host, port)), server_hostname=host) as link:
            return link.getpeercert(binary_form=True)
    except OSError:
        return None


d = Deployment()
old_machine = shutil.copytree(d.home, SCRATCH / "old-machine")
d.start("a3", home=None if CONTROL else old_machine)
d.up()
if not (revoked := accepted_certificate()):
    no_verdict("a3 is not accepted at first")
must(d.cli("keys", "a3"))
must(d.cli("revoke", "a3", "--why", "its disk was stolen"))
time.sleep(3)
d.reread()
accepted = accepted_certificate() == revoked
verdict(not accepted, f"a client accepts the revoked certificate: {accepted}. An order there gets {d.put('o1', order(), at='a3', wait=3)[0]}")
