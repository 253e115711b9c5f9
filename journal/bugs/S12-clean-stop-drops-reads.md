# S12. A clean stop dropped reads from the trail

**Showed.** `clean-stop-drops-reads-from-the-trail.py`. Over three stops, 20 of 722 reads that got 200 were not in the trail.

**Cause.** The replica flushed its trail, and then let the reads under way finish. A replica that is leaving can store nothing.

**Fix.** The recorder is closed before that flush. A read, a list, or another token's resend that finds it closed gets 503. So does a request whose token would be
refused, or AR at the HL7 door. At first those still got their 401 or 403, and were missing from the trail.

**Test.** `TestAClosedTrailHasStoredEveryReadThatItTookAndTakesNoMore`, `TestAReplicaThatIsLeavingGivesNoRefusalThatItsTrailWouldLack` and
`TestASenderIsNotRefusedWhereTheTrailWouldLackIt`.

**Cost.** A read that is under way when its replica is stopped must be sent again. `Server.NoteRefusal` returns the error to answer with.

**Reviewed.** A second model read each read that the closed recorder refuses, ran no further case, and found nothing.
Another read the later change to refusals, at the guard, the stream and the HL7 door, and found nothing.
