# C3. Replies with a mangled call id stopped a shim for good

**Showed.** `stray-replies-stop-a-shim-for-good.py`: the formulary cut call ids short for 10 s, and every later order failed, even after the shim was
restarted. In `stray-reply-loses-its-neighbours.py` such replies put other orders in doubt.

**Cause.** The shim reported any id that began with a cell's name. The replica refused the whole report and never acknowledged it, so the shim resent
and journaled it for ever.

**Fix.** A replica drops only the command that the shim may not give, and commits and acknowledges the rest, even if that is nothing. That frees a
journal that is already stuck. The shim passes on only whole ids of its own system, so an honest one sets off no alert.

**Test.** `TestABadCommandCostsItsReportNothingElse` and `TestAReplyWhoseIDIsNotOfThisSystemIsNotReported`.

**Cost.** None.

**Tests replaced.** `TestASecondReplyGoesToTheCellThatSentTheCall` sent a billing call through the cabinet's shim. Only its id has changed.

**Reviewed.** A second model read the shim's filter and `vet`, also for the ids that [C4](C4-second-mllp-ack.md) now lets in, and found nothing.
