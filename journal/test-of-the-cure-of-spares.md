# Test of the change to spares

Real processes, on a build with the cure of B175 (cef549aacfa433b6).

## Finds

| | | a0470668 |
| --- | --- | --- |
| N3070 | An idle spare brings another cell's or deployment's `holders`, and stops or fences a healthy cell. | No |
| N3071 | Stale machines form a cell, and doses leave twice, if a true holder is a first machine. The journal admits it. | Yes |
| N3072 | A seated spare's newer disk can't be put back once it has heard a restored cell. | Yes |
| N3073 | A restored cell waits for its spares, which the runbook does not start. | No |
| N3074 | A full machine can't write its second holders, and never erases. Half of the runs. | Not run |

## What held

- 50 random rounds under a light, checked load of 15,000 requests, with two spares: kills, stops, pauses and lost disks of one or two holders or the leader, near `replace_after`, with crashes of the spares, restarts of the shims, and power cuts. 27 rounds followed an `unfence`. The cell always healed, no fault fenced it, every replaced disk was erased, none was set aside, and the checker found nothing. The checker is the earlier testers'.
- The upgrade from a0470668 with two seated spares, under load, and machines that return with unclean disks of format 13. The same for a cell that a0470668 had unfenced. There the checker's one complaint was a read that it had sent to a spare.
- Two cells, names swapped among the first machines, and the spare removed: moves, a backup, `vouch`, `restore --cell`, `unfence`, and restarted shims with two replicas down.
- A full machine that is restarted all through its handover.

## Leads, not tried

- Network partitions, one-way ones above all. No run cut a link.
- A restore on one host that is given up: that machine's stamp would take every name from the live cell's spares, and never go back.
- With no spares: a newer disk that returns after `unfence` takes the stamp into `holders`, and would fence the cell again when it is put back.
- A seated spare from before a restore returns as a spare, and gives no testimony, though `backups.md` says that an old node fences the cell again.
- A crash in the middle of a conversion, and then a handover: a folder with only `upgrade/` may read as having no entry, and be erased with no successor's word.
- `Restored` goes by the host's clock. If that is behind the stamp in the backup's checkpoint, the names may not go back.
- `found` with silent spares, and Kubernetes.
