# T8. The simulator's checker misjudged three kinds of run

**Showed.** Seeds 19949825865275, 19949825905114, 19949825866642 and 19949825902391 of 4d6f7d2 failed, though the product had kept its promises.

**Cause.**

1. A restore stranded 120 orders of two patients, whose doubts come one at a time. The simulated operator looked once a second, and had a minute.
2. Three wrong clocks had set a cell's time. Once they were mended, all five probes were sent before a tick had carried the third, and were refused for their dates.
3. The check of probation overlooked the replies to tasks whose clients had dropped them, and so took a system that was replying for a silent one.

**Fix.**

1. The operator looks again after 100 ms whenever there was a doubt.
2. In such a cell the simulator first demands that a tick carries every healed clock. A refusal still counts against the probes.
3. A dropped task's reply counts as being on its way. Dropped tasks count nowhere else in that check.

**Test.** The four seeds, which failed before this change and pass with it. No limit was changed. A seed replays only on one build, so they are not kept as tests.
`TestACellThatWrongClocksMisledIsProbedOnlyOnceATickHasCarriedTheMendedOnes` holds the second change, and `TestASystemIsNotTakenForSilentWhileItsReplyToADroppedOrderIsOnItsWay`
the third. Each fails without it. The first has no test, since it has been removed.

**Cost.** None.

**Reviewed.** A second model read the three changes. The first altered only the simulated operator's pace, and went with the stranded calls (R1). The second adds a demand.
The third excuses a system only while it has truly replied to a call that is still bound.
