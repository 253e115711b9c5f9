# Bugs

## A forgotten vote can elect a second leader in one term

Found by `spec/rejoin.pml`, in the design (variant `STALE_VOTES`). C stands in term 2 and M votes for it. Both lose
their disks while the vote is on its way, so no poll hears of term 2. C stands in term 2 again and counts the old
vote, while M gives a new one to D, and each finds a third. The rule that closes it: a vote counts only for the life
of the candidate that *asked* for it, not for whichever life the voter has heard from last.
