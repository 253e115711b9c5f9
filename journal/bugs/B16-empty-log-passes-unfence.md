# B16. An empty log passed `unfence`

**Found** by an independent model's test of the limits that the documents admit. After the loss of five disks, one log's copy failed and left 0 bytes. Ten of ten doses, bills or entries were made again, with no incident.

**Cause.** `unfence` asked only that a file was named. A cell on blank disks knows of no call that it could miss there.

**Fix.** A log must have the calls that its shims saw performed. With no such shim, an empty log is refused if a forgotten order may have called it. [The options](../whole-logs.md).
A lookup of an unlisted drug is no such sign, which takes the new `Recovery.Ends`: an idle cabinet's hospital may well have had a rejected order.

**Cost.** If the shims' disks are lost too, a copy of a log that is rightly empty needs `--despite` when an order was waiting for that system, or was rejected for its dose just before it.

**Tests.** `TestAnEmptyLogIsRefusedIfItsSystemMayHaveBeenCalled` fails without the fix. `TestALogThatIsRightlyEmptyPasses` has the honest cases.
