# B69. An outage under load takes the replicas past 1 GiB (open)

**Found by** an independent model's test of storage.

**Showed.** At 6,000 orders a second, with the cabinet's shim stopped for 24 s, all five reached 1.6 GiB. With 16 KB replies from the formulary, 700 a second were enough.

**Cause.** Admission counts orders and not bytes. By the code, each checkpoint copies all that is in flight four times, and the collector then allows one and a half times the live heap as garbage. This was not profiled.

**Tried, and not yet merged.** [Two changes](../B69-attempt.patch), which need no version. A replica's quota answers 429 while its latest checkpoint is over a limit. And a large heap gets only 192 MiB, or a third of itself, for garbage. Each figure is one run, on a busy machine.

| Limit | Usual replies | 16 KB replies |
| --- | --- | --- |
| 48 MiB | 851 to 923 MiB | 1,176 to 1,529 MiB |
| 32 MiB | 770 to 777 MiB | 797 to 808 MiB |

**Why it is not enough.** It refuses every hospital, so one instance's outage with long replies would get the others 429. The checkpoint also has the incidents, which could then keep an idle cell full.
And what the smaller room for garbage costs at high rates was not measured. The next attempt should count only tasks' bytes, and give each instance a share of them, as `engine/places.go` does with their number.
