# F6. HL7 refused due doses for good when the clocks went back

**Showed.** `clockchange_test.go`. In Berlin's and London's repeated hour, a dose for now was an hour ahead. The resend of an order from the evening
before got AE.

**Cause.** Go takes the later of two readings in those zones. And MSH-7's offset was compared with the site's at the field's time, not at its own.

**Fix.** `er7.ParseTime` always takes the earlier reading, so the special case for an end is gone. If MSH-7's offset is the site's at that moment,
times are read in the site's zone. Near a change, a start is compared with MSH-7 on the wall, even if MSH-7 has an offset.
[F2](F2-facility-skips-its-site.md) says what this means for a resend across the upgrade.

**Test.** The tests in `pharmacy/hl7/clockchange_test.go`.

**Cost.** In the second pass, an order whose end has no offset and lies in the repeated hour is refused as expired, even if MSH-7 has the later
offset. It may have been written in the first pass and sent again with a fresh MSH-7, so the later reading could release a dose after its end.

**Reviewed.** A second model worked through a start, an end and a date in the skipped hour and in both passes of the repeated one, with and without
MSH-7's offset, by reading, and found nothing.
