# The operator's tools and upgrades, at 36f677ca

All of this ran on the released programs, as separate processes, for about an hour on a busy machine. No replica stopped or diverged, no dose left twice because of a roll or a restore, and no disk or backup of an earlier build failed to open.

## Found

Each has a script and a control that passes. Each showed in two runs of two.

1. **`unfence` takes an empty billing log, and orders are billed twice.** It asks the system to `settle` attempts 1 and 2, and lets the voids outweigh the sign that an order owed the call. But calls that follow an earlier restore have attempts over 100, and a blank spare voids anything. Ten orders got twenty bills in both ways. This is B16 again, and 6b4191c7 refuses such a log. It takes lost shims, a backup from before billing's first call, and a wrong copy.
2. **A revoked key works again after the folder is restored.** If the operator's kept token is the only one listed, `unfence` skips its refusal and says nothing of revocations. A replica with the revoked key then joins and is sent the records. In one further run a revoked admin token came back too. The runbook says that `unfence` refuses.
3. **`unfence` refuses whole logs from a standing mirror.** A tool that passes over unchanged files leaves an idle system's copy alone, and that gets `register:early`. Copying again changes nothing. This was shown with `cp -pu`; the runbook names `rsync -t`.
4. **At library 0, the new build refuses a repeated early cancellation** that comes through the other door, or with other numbers. The old build and a raised cell answer 200. No dose leaves.
5. **A killed `restore --configuration` can refuse its second run,** and leave no bundles. `unidose bundle` mends it.

## What was run, and held

- **Six rolls of two loaded cells,** three from each earlier release: forward, back, forward and `upgrade`. They had 52,618 orders, with cancellations, overrides, lost replies, killed movers and backups. Nodes were killed, paused, cut off, emptied and rolled back. Some used total ordering, standbys, reassignments, no `settle` or a short retention. The checker objected only to things that a cell of library 0 or its old build is known to do: B46, B96, and a FHIR `next` link from the other build.
- **Seven runs of cells with mixed builds,** under HL7, FHIR and JSON traffic. The commands of both builds resolved doubts at random, reconciled spoilt logs, closed incidents, changed settings and revoked keys. These were judged only for exits and divergence.
- **23 stops of a whole cell** that came back on either build or a mixture: crashes, reboots, two lost disks, vouches and restores.
- **Two large cells,** one from each release, which grew to 197,088 records. Exports were equal across the rolls. Backups that both builds had added to were restored whole, and so were those of the old build alone, with 60,000 orders replayed.
- **34 recoveries of one to three cells under load,** from backups, old disks and blank disks, with moves in the lost time. `restore` and `unfence` were killed in many. No call but the formulary's was made twice, no cancelled dose left, nothing owed was missed, and no incident was raised.
- **Three restores over five hosts' bundles,** with the folder lost: with new addresses, beside a surviving cell, and from a backup taken amid a rotation.
- **About 4,300 pairs of an order and a cancellation or resend,** across doors and the stages of an upgrade.
- **48 cases of doses in doubt through a roll and a raise,** followed by the same, a blank or a stale controller. None doubled, and the same controller needed nobody.
- Three rotations of the authority with steps killed, expiry and renewal of all certificates, the guards of `revoke` and `vouch`, two unfinished foundings, and `confirm-time` on sound clocks.

## Not checked

Wrong clocks, backups over an hour old, S3, sealed segments, disks of formats 7 and 11, REST vendors, `reconcile --guided`, `--risk-two-owners`, and the expiry of the authority itself.

## Leads

- A cancellation that overtakes its order before `upgrade` is known only by its id afterwards. An order that then comes under its other number is dispensed, though the cancellation got AA. N1014 speaks only of older orders.
- An order that was held before `upgrade` can't be placed anew afterwards with a gained number, though it can on either side of the raise.
- Once, a rebuilt first order came back rejected for `interaction` in place of `dose_limit`, and cited a later dose. It probably had two overrides.
- By the code, `unfence` raises an added cell of library 0 that never served, if it is given the systems' own logs. That would end the rollback.
- Once, `upgrade` said that a cell "is at" the version which it had just raised it to.
- With expired certificates, `backup` says only "no follower is serving", and `status` that the cell "has no leader".
