#!/usr/bin/env python3
"""A revoked token does not work again after a restore, unless a person has said that the tokens are checked.

After the last backup the deployment's first token is replaced and revoked. The site and the folder are lost, and the operator
puts back the old copy of `token`.
  --control   that copy is not put back
"""
import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cell import SCRATCH, Cell, no_verdict, order, verdict
from runbook import BACKUPS, CONTROL, back_up, lose_site, must, restore, said, unfence

cell = Cell().up()


def token(command: str, *words: str) -> str:
    result = subprocess.run([cell.unidose, "token", command, cell.home, *words], check=False, capture_output=True, text=True)
    must(result)
    return result.stdout


def old_token_is_taken() -> bool:
    return bool(cell.http("GET", "/v1/hospitals/h001/orders/o1")[0] == 200)


first_name = cell.put("o1", order("p1", "d0003"))[1]["placed_by"]
back_up(cell)
kept = {name: (cell.home / name).read_bytes() for name in ["keys/ca.key", "keys/backup.key"] + ["token"] * (not CONTROL)}
(cell.home / "token").write_text(token("issue", "second", "--hospital", "*", "--role", "admin,reading"))
token("revoke", first_name)
if old_token_is_taken():
    no_verdict("the revocation has no effect")
lose_site(cell)
(cell.home / "data").rename(SCRATCH / "outside")
shutil.rmtree(cell.home)
(cell.home / "keys").mkdir(parents=True)
for name, text in kept.items():
    (cell.home / name).write_bytes(text)
must(cell.cli("restore", "--from", BACKUPS, "--configuration"))
(SCRATCH / "outside").rename(cell.data("standin-cabinet").parent)
restore(cell)
lifted = unfence(cell)
if lifted.returncode:
    verdict("--tokens-checked" in said(lifted), f"unfence refuses: {said(lifted)[-200:]}")
cell.ready()
verdict(not old_token_is_taken(), "unfence named no token, and the revoked one was tried again")
