# N2280. The disk that `other-rules` kept stopped as diverged

**Found** by `outsider/run other-rules`, twice, on an overloaded machine. Three plain runs at a load of 120 held. It broke at once when the kept disk was made that of a miscounting replica.

**Cause.** The check was wrong. It halts a cell, keeps the leader's disk, empties the rest, and mends the rules by a dial, so the build stays the same. The log is then whole, and the four blank replicas take no snapshot.
They decide every entry again, rightly. If load had moved the lead to a miscounting replica, they outvote it, and it stops. No wrong call or answer left.
On another build, as the runbook has it, the four copy the kept disk. We played that with a miscounting leader, and it held.

**Fix.** The scenario now demands that a kept replica which miscounted stops, and replaces it. `other-rules-wrong-leader` plays that case every time. The runbook says so too.
