# B18. An edit of one replica's HL7 site made a resend a second dose

**Showed.** A site was set to read the id from ORC-3, and one replica was restarted. The same bytes got AA there, and a second dose left.

**Found by** an independent model's test of the documents' caveats.

**Cause.** Each replica took the place of the id, and of the hospital, from its own file.

**Fix.** The cell keeps those in its log, and `settings --apply` changes them: see [who names an order](../naming.md).

**Cost.** It waits for `upgrade`. A site that moves the id or the hospital needs a command as well as a restart. Each HL7 order stores five more bytes.

**Test.** `TestAReplicasOwnFileRenamesNoOrder` and `TestAnOrderKeepsItsNameWhenTheCellChangesItsNaming`. Both fail if the cell keeps no naming.

## What the first fix left

**An early cancellation from before the change** did not meet its order, since the door looked under the former name only for a record. It now asks for a cancellation there too, and places the order under that name, where it fails.
I first meant to make the former name one of the order's aliases. That misses a change of `hospital`, and would refuse a next dose that shares its placer's number, which is why a site moves its ids to ORC-3.
It costs one more read for each order, for a retention after a change. `TestACancellationFindsItsOwnOrderAcrossAChangeOfNaming` has the case.

**A hospital that moved to a younger cell** lost its former naming. A move's last page now brings the source's texts, from library 2 on. `TestAHospitalBringsTheTextsThatNamedItsOrders` shows it.
