# B18. An edit of one replica's HL7 site made a resend a second dose

**Showed.** A site was set to read the id from ORC-3, and one replica was restarted. The same bytes got AA there, and a second dose left.

**Found by** an independent model's test of the documents' caveats.

**Cause.** Each replica took the place of the id, and of the hospital, from its own file.

**Fix.** The cell keeps those in its log, and `settings --apply` changes them: see [who names an order](../naming.md).

**Cost.** It waits for `upgrade`. A site that moves the id or the hospital needs a command as well as a restart. Each HL7 order stores five more bytes.

**Test.** `TestAReplicasOwnFileRenamesNoOrder` and `TestAnOrderKeepsItsNameWhenTheCellChangesItsNaming`. Both fail if the cell keeps no naming.
