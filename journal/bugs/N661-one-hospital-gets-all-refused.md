# N661. One hospital's overload got the other hospitals of its cell refused

**Showed** in the first run of the row `big-hospital`. [The page on it](../outgrown-hospital.md) has the causes, the fixes, and what is left on starved cores.

**Tests.** `TestHospitalsThatOutgrowTheirCellGetAllTheRefusals` and `TestWhatWaitsAtTheBrakeTakesNoRoomFromOtherTenants`.

## Shedding nobody else while the brake sheds, tried

`shortenQueue` was made to do nothing while the brake has a limit. In the simulator one hospital sent 12,000 orders a second for 8 s, and sixty others 1,000, to replicas that pay for each byte.

| Cost of a byte | The others' 8,000: refused, and slowest | With the change | With no flood |
| --- | --- | --- | --- |
| 1.6 µs | 0, 1.8 s | 0, 1.8 s | |
| 2.4 µs | 0, 2.2 s | 0, 2.2 s | 0, 0.7 s |
| 2.8 µs | 1,443, 4.7 s | 0, 5.7 s | 400, 1.4 s |

So there the others are refused only once they alone are more than the cell can serve. The change ends that by letting their queue grow for as long as the flood lasts, which is what the controller is there to prevent.
It was not kept, and was not played on real processes.
