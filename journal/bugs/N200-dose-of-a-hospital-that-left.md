# N200. A dose that a resumed cell gave to a hospital that had left ends its day early in the new cell

**Showed.** A hospital moved from cell a to cell b in ten hours that both then lost. Both were resumed with their memory. Before it was fenced, cell a released a dose for that hospital, and dated it ten hours early.
After `confirm-time` and `unfence` for both, the dose counted in cell b for 14 hours. This was played with real engines and the real `unfence`, and not with processes.

**Found by** the model that tried to mend [N195](N195-swapped-hospitals-wait-for-each-other.md).

**Cause.** The command passed over every line of a hospital that is no longer the cell's, also when it looked for the lines that show how far behind the cell was. Another hospital's older dose showed no lag, so cell a took its correction back.
Only that correction keeps cell b from copying records that are dated too early.

**Fix.** The calls of such a hospital's ended orders show the lag too (`findWanted` in operator/search.go). They do not make a cut possible by themselves: a cell with no line of a hospital that it still has keeps its correction, as it did.

**Test.** `TestADoseThatACellGaveWhileBehindToAHospitalThatHadLeftDoesNotEndEarlyInItsNewCell` fails without the fix. The traps are `TestAnUnbilledDoseDoesNotEndEarlyIfItsCellHadServedOnlyTheHospitalThatLeft`, which fails if those lines
are enough for a cut, and `TestTheLostTimeAgesADoseThoughItsCellsLastCallWasForAHospitalThatHasLeft`.

**Cost.** The case is now like that of a dose which cell a gave to any other hospital while it was behind. Its earlier doses count for longer by the lag, and `unfence` is refused for cell b until a day after `confirm-time`, unless it is given `--risk-two-owners`.

**Reviewed.** A second model saw the test fail without the fix, and the first trap fail without its guard. No test was replaced. With real engines and the real `unfence`, and not with processes, 15 sequences were played of billed, unbilled and unreleased orders
that cell a took while behind, for the hospital that had left and for one that stayed. Each was played with either cell tried first. The dose ended early only in one, which is the second part, below: it was unbilled, and the only later call was a lookup for the same hospital.

**The second part.** The same dose still counted for 14 hours if its order had not ended when the replay began, as when its bill was out, and no other call showed the lag.
The replay's first step discards such an order and leaves a copy behind ([N90](N90-both-ends-of-a-move-restored.md)), whose calls the cell neither listed nor looked up.

Another model mended that. The command now also sends the releases of hospitals that have left which come after the last call that the cell lists (`keepLastActs` in operator/lag.go), and `measureLag` looks their copies up.
A copy can only add to the lag, so it can keep a correction that would have been cut, and never cut one. The last 1,024 such lines are sent, since an order whose release had no reply yet leaves no copy. The cost is the same as above.

`TestAnUnbilledDoseThatACellGaveWhileBehindToAHospitalThatHadLeftDoesNotEndEarlyInItsNewCell` and `TestAnUnbilledDoseDoesNotEndEarlyThoughALaterReleaseLeftNoCopy` fail without it. This too was played with real engines and the real `unfence`, and not with processes.
To list the copies' calls would have changed what every `reconcile` is sent. To keep the correction whenever an order is discarded would have stopped cell b for a day after nearly every such restore of a busy cell.

**Reviewed.** Another model saw both tests of the second part fail without its change to the engine, and again without its change to the command. With real engines and the real `unfence`, 24 sequences were played: with and without the register's reply,
with either cell tried first or a first run refused, and with 0, 1, 1,023 or 1,024 later releases that left no copy. The dose counted for its day in all but the six with 1,024, where it still ended early.
So the bound of 1,024 lines does not cover every call that may be out, which is up to a quarter of `max_in_flight` ([N249](N249-many-releases-hide-the-lag.md)). No resume with memory was played on real processes. There, both cells were restored from before a move of 1,300 deferred orders
with ids of 64 characters: both were unfenced, and each order was released once and billed once.
