# F2. Another spelling of MSH-4 skipped the hospital's site, and released a second dose

**Showed.** `padded-facility-skips-its-site.py`. A site takes the order's id from ORC-3. The same order with MSH-4 `h001 ` or `~h001` left again,
under another id.

**Cause.** The site was looked up by the raw first repetition, while the hospital was read with spaces and empty repetitions dropped. So the default
site read the message.

**Fix.** One reading serves both. A site's `facility` is trimmed too, or a padded one could no longer be matched.

**Test.** `TestEverySpellingOfAFacilityFindsItsSite`.

**Cost.** A sender with such a spelling is now read by its site, and may be refused by that site's rules.

## Can a resend be read otherwise than its first sending, across the upgrade?

Yes, but no cell of this build can hold the record of that first sending. The format was raised with this fix, so an older disk is refused, and the
two builds never serve one cell together. A new cell knows none of the old one's orders, however they are spelt, and would take any resend within
`orders.window` for new. So every sender's queue must be drained, and each order have its final answer, before the old cell is stopped. That also
covers this fix and F6.

If the old cell's orders are rebuilt from the action logs instead, one that skipped its site is there under the id that the default site gave it. Its
resend now names the site's id, and would be dispensed. The cell can't link the two, since the logs have only the first id, so the queues must be
drained in that case too. F6 changes no id, and so can release nothing twice.

From this build on, an order keeps a digest of its text (A2). A later change in how times or fields are read then can't turn a resend into another
order. Only a change in where the hospital or the id is read can, and the integration guide warns of that.

**Reviewed.** A second model read how components, subcomponents, repetitions and escapes in MSH-4 reach the site and the hospital, and found none
that names a hospital and skips its facility's site.
