# B139. `/doses` showed a link, but not a dose from before it

An independent test of a0470668 found it, on real processes.

**How it showed.** A read of A waited. A removal for B was answered, and then the ids were linked. The read listed B's older dose and not the removal.

**Cause.** A read took its position as it began, and its links as it ended.

**Fix.** A read moves up to the position of its subject's last change. That moment lies within the read, so real time holds, and the read keeps no state. An override's outlook is still made of up to three reads, each of which is right.

**Test.** `TestAReadThatTakesALinkHasTheDosesBeforeThat`.
