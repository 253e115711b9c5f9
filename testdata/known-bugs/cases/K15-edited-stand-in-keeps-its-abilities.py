#!/usr/bin/env python3
"""A stand-in's abilities count for no real system, since a false `settle` performs a call twice.

An earlier build lays out a deployment whose stand-ins are on another machine. The cabinet's address is then edited to a real system's.
This build's `upgrade --check` must say that the stand-in's abilities are not used. No node is started, and that address is never dialled.
In the control this build lays it out.
"""
import re
import subprocess

from running import (
    CONTROL,
    PORT,
    SCRATCH,
    binary,
    must,
    no_verdict,
    release,
    said,
    verdict,
)

HOSTS = """
[[region]]
name = "east"
cells = 1
host = [
  {name = "db1", address = "127.0.0.1", zone = "z1", runs = ["replica"]},
  {name = "db2", address = "127.0.0.2", zone = "z2", runs = ["replica"]},
  {name = "db3", address = "127.0.0.3", zone = "z3", runs = ["replica"]},
  {name = "edge", address = "192.0.2.9", zone = "z1", runs = ["shim", "standin"]},
]
"""


def run(*words):
    return subprocess.run(words, capture_output=True, text=True, check=False)


home, hosts, unidose = SCRATCH / "cell", SCRATCH / "hosts.toml", binary()
hosts.write_text(HOSTS)
must(run(unidose if CONTROL else release("3db4aa1d"), "init", home, "--hosts", hosts, "--base-port", str(PORT)))
config = home / "unidose.toml"
text, edits = re.subn(r'(name = "cabinet"\naddress = ")192\.0\.2\.9', r"\g<1>192.0.2.77", config.read_text())
if edits != 1:
    no_verdict("the cabinet's address was not found")
config.write_text(text)
must(run(unidose, "nodes", home))
told = said(run(unidose, "upgrade", home, "--check"))
verdict("abilities are not used" in told, "upgrade --check says: " + " ".join(told.split()))
