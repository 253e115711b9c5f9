# S12. A clean stop dropped reads from the trail

**Showed.** `clean-stop-drops-reads-from-the-trail.py`. Over three stops, 20 of 722 reads that got 200 were not in the trail.

**Cause.** The replica flushed its trail, and then let the reads under way finish. A replica that is leaving can store nothing.

**Fix.** The recorder is closed before that flush. A read, a list, or another token's resend that finds it closed gets 503.

**Test.** `TestAClosedTrailHasStoredEveryReadThatItTookAndTakesNoMore`.

**Cost.** A read that is under way when its replica is stopped must be sent again.

**Reviewed.** A second engineer read each read that the closed recorder refuses, ran no further case, and found nothing.
