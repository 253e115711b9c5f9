# B160. A later change lost by a rough time, with AA

**Found** by an independent test of a0470668.

**Showed.** An XO that was dated to the minute, or with no zone, was dropped. So was a hold in the hour that the clocks repeat.

**Cause.** The door looked for this only in holds, after the write, and did not know that hour.

**Fix.** The last moment that a message's time can mean goes to the cell with it. A change that loses, says something else and may be the later is refused before any write. A link that loses to an unlink is answered alike.

**Test.** `TestAMessageThatLosesOnlyByARoughTimeIsRefused`.
