#!/usr/bin/env python3
"""A backup that succeeds can be restored.

A cell is backed up 30 times, with an order before each, which leaves many pieces. One byte of one piece then rots. If the next backup exits
with 0, `backup --verify` must too. A backup reads a few pieces, so up to three are tried in turn. In the control nothing rots.
"""
from known_kit import CONTROL, SCRATCH, URL, Site, expect, no_verdict, said, verdict

site = Site().up()
ward = site.ward()
for n in range(30):
    expect(ward.order(f"o{n}", f"p{n}"), "dispensed")
    site.back_up()
pieces = sorted((SCRATCH / "backups").rglob("*.piece"))
if len(pieces) < 24:
    no_verdict(f"there are only {len(pieces)} pieces")
for piece in pieces[5:8]:
    if not CONTROL and piece.exists():
        content = bytearray(piece.read_bytes())
        content[len(content) // 2] ^= 1
        piece.write_bytes(content)
    taken, verified = site.cli("backup", "--to", URL), site.cli("backup", "--to", URL, "--verify")
    if not taken.returncode and verified.returncode:
        verdict(False, f"with one of {len(pieces)} pieces rotted, a backup exits with 0, and --verify then says: {' '.join(said(verified).split())[-300:]}")
verdict(True, f"every backup of {len(pieces)} pieces that succeeded was sound")
