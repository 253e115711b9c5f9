#!/usr/bin/env python3
"""A hospital keeps ordering through a move, `balance` fails no order, and `status` exits with 1 whenever orders are not getting through (P121, P92, P51).

Two hospitals send HL7 to cell a, and resend after AR, as the manual says. The operator follows "Adding a cell", and runs `balance --apply`.
Both hospitals' orders must still get AA 20 s later. With --move the operator moves one by hand. The control only adds the cell.
"""
# also: --move
from known_kit import *

site = Site().up()
last_aa, last_answer = {}, {}


def feed(hospital, line):
    link, n = dial(site), 0
    while True:
        n += 1
        message = frame(hl7(site, f"o{line}-{n}").replace("|EHR|h001|", f"|EHR|{hospital}|").replace("|I|c1", f"|I|c{line}"))
        while True:
            link.sendall(message)
            answer = b""
            while not answer.endswith(b"\x1c\r"):
                answer += link.recv(65536) or sys.exit()
            last_answer[hospital] = " ".join(part for part in answer.decode().split("\r") if part[:3] in ("MSA", "ERR"))
            if b"MSA|AR" not in answer:
                break
            time.sleep(0.5)
        if b"MSA|AA" in answer:
            last_aa[hospital] = time.time()


for line in range(12):
    threading.Thread(target=feed, args=[["h001", "h002"][line % 2], line], daemon=True).start()
must(site.cli("grow"))
site.reread()
site.up()
time.sleep(7)
if len(last_aa) < 2:
    no_verdict(f"the feeds get {last_answer}")
told = "" if CONTROL else said(must(site.cli("move", "h002", "b") if flag("--move") else site.cli("balance", "--apply")))
time.sleep(20)
stuck = [hospital for hospital, at in last_aa.items() if time.time() - at > 15]
status = site.cli("status")
verdict(not stuck, f"the command ended with {told.splitlines()[-1:]}; hospitals with no AA for 15 s: {stuck}, which get {[last_answer[hospital] for hospital in stuck]}; "
        f"status exits with {status.returncode}; refusals {'names' if 'wrong_cell' in said(site.cli('refusals')) else 'does not name'} wrong_cell")
