# Reconciling one instance

To hold five lines against the cell, `reconcile` read every record: 0.1 MB in an empty cell, and 17 MB after 99,000 orders of other hospitals (B121).
It reads them to find calls that the log lacks, which show that it was cut. So the log's own lines can't say what to read.

| Option | Verdict |
| --- | --- |
| Look up each line's order | It finds contradictions, and never a missing line. `--void-absent` would lose its main check. |
| An index of records by instance | Every order would pay for it, and old disks lack it. |
| The hospitals that the instance has now | A hospital that was given to another instance yesterday may hold the only sign that the log was cut. |
| **The hospitals that it has ever had, and those in the log** | Chosen. The archive's index by hospital, which `move` uses, finds their records. |

The cell notes an instance's hospitals at each act that changes them, and never forgets one, since a record may be deferred for any time.
The log's own hospitals are added so that another instance's log is still known for what it is. They also cover a change from before the upgrade, of which the cell has no note.
Such a hospital's calls are missed only if the log has none of them.

An instance that has served all the rest, or over 512 hospitals, is held against every record as before.

Each run also reads the configuration, which takes 0.3 s of CPU with 6,100 instances: half an hour for them all. So `--logs` takes every instance in one process.

The five lines now cost the replicas 0.4 MB, in an empty cell and after 99,632 orders of others. With 15,273 orders stored, `--logs` took 147 s for 6,100 instances, on a machine with a load average over 200.
It has not been timed with 14 million.
