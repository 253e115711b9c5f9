# N81. An order that was dated far ahead got its hospital refused after a move

**Showed** in the [check of SECURITY.md](../stolen-secrets.md). An admin may set `ahead` to a year, and an order may then be dated so. A cell with the usual retention took that record in a move. From reading, it would
forget it after a week, and then refuse every order of that hospital as too old until that date. The runbook advises just such a move after a retention was lengthened.

**Cause.** A cell's retention outlasts every date that it admits itself, and nothing held a copied record to that.

**Fix.** The destination refuses a page with an order that is dated beyond its retention. To forget such a record and not its date would let its resend be dispensed again.

**Test.** `TestAnOrderThatIsDatedBeyondTheDestinationsRetentionDoesNotMove`.

**Cost.** Such a hospital stays where it is, and is served there, unless the destination's retention is lengthened.

**Reviewed.** An order that was admitted by clocks 59 minutes ahead moves between cells with the shortest retention. The bound was wrong in two other cases: [N112](N112-wrong-bound-on-a-moved-date.md).
