# N867. An old `upgrade` command raised a cell with no agreed naming

**Showed.** All nodes ran the new build, and `upgrade` was given with 3db4aa1d's executable. No later command gave the cell a naming, so an edit of one replica's site still doubled a dose.

**Found by** an independent model's test of upgrades.

**Cause.** The command put the text into the raise. The old one raises to the nodes' newest version, but knows of no text.

**Fix.** The replica that proposes a raise adds the text from its own file, as it does at a founding. That is also the text that a door has in fact gone by, which the operator's copy of the file need not be.

**Weighed.** To decline such a raise. That would stop an operator for something that the replica knows.

**Cost.** None. The replicas' files must agree at the raise, as they had to until then.

**Test.** `TestARaiseIsProposedWithItsReplicasAgreedText` fails without it.
