# Review of the manual

The [runbook](cutting-the-runbook.md) and the [guides](cutting-the-guides.md) were cut to under half of their length. An independent model, which had cut none of it, then held the pages of commit f6cdbc0d against the new ones.
It left out the performance page, the two generated tables, and the end of the old list of tests.

A statement had to be found again if it still holds, and if its loss could harm a patient, lose data, or strand an operator or an integrator.

## Counts

| What | Checked | Found | Put back | Left out |
| --- | --: | --: | --: | --: |
| "Not covered" lines of the old guarantees | 87 | 81 | 4 | 2 |
| Lines of the plan's list of what must not be lost | 8 | 8 | 3 reasons | 0 |
| Other limits, warnings and steps, on 42 pages | Not counted | Not counted | 41 | Not counted |

The last row was compared paragraph by paragraph, and only the losses were tallied. "Found" includes lines that have lost a detail which changes no act.

The two that stay out are that a killed demo leaves files behind, and that answers just before a `diverged` halt may be wrong, which format 13 ended.

The changelog's section "Library 2" was the unreleased one at ecc3a521. Every upgrade step from there, and from formats 7, 11 and 12, is in the changelog or on the page about upgrades.

## What had been lost

No rule was lost. What went was the second half of a step, or the remedy after a refusal. These mattered most:

- An HL7 order that was overridden still gets AE, and only ERR-8 says that its dose has left. A sender that did not know could order it again.
- An authority that is not the hospital's must not be listed to stop refusals, since its number is another patient's.
- `restore --cell` names the lost cell. The new sentence could be read as naming the survivor.
- How to tell that a cell has served from old disks, which decides whether putting the newer ones back doubles doses.
- A cancellation that gets 429, 503 or no answer must be sent again.
- How to get past a shim that is gone for good, an expired certificate, and a bad reply that stops `reconcile`.
- The steps for systemd lacked `found`, and the example mapping lacked `{by}`.

## What was run

The tutorial, and the examples for JSON, FHIR, HL7, prescriptions and movements, ran on one cell with stand-ins. `forward` pushed that cell's events to small receivers, over MLLP with TLS and over HTTPS. All did as the pages say.

Two examples had been wrong before the cut too. The override named an order that no example had rejected, and the cancellation took the id that the FHIR example then places.

The runbook's procedures were compared, and not run. The new sentences were held against the old ones, and few against the code.
