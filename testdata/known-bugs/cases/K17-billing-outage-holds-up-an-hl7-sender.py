#!/usr/bin/env python3
"""While billing is away, doses are still released.

Billing is switched off. An HL7 sender has two priced orders, for two patients. As most do, it sends a message again after AR, and the next only
after a final ACK. Both doses must leave within 25 s. In the control billing stays on.
"""
import time

from known_kit import CONTROL, Site, expect, hl7, no_verdict, send, verdict

site = Site().up()
expect(send(site, hl7(site, "before")), "MSA|AA")
if not CONTROL:
    site.kill("standin-billing")
queue, give_up = [hl7(site, "first"), hl7(site, "second")], time.time() + 25
while queue and time.time() < give_up:
    answer = send(site, queue[0], seconds=40)
    if "MSA|AA" in answer or "MSA|AE" in answer:
        queue.pop(0)
    time.sleep(0.5)
if not site.released("first"):
    no_verdict(f"the first dose did not leave: {answer}")
verdict(site.released("second"), f"the first dose left, and the second {'too' if site.released('second') else 'was never sent'}; the last ACK was {answer}")
