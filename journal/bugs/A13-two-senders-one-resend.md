# A13. Two senders' orders both passed for the resend of one

**Showed.** `two-senders-pass-for-one-resend.py`. Order 7 came as JSON. `7^EPIC` and `7^ORSYS` then both got AA, for one release.

**Cause.** Each resend was compared only with the first sending, which had no namespace. The same went for a sender, a filler's number and a start.

**Fix.** A task keeps the first resend that comes through each other door. A later one through that door is held to it, and one through a third door
to them all. Its digest is kept too, so A2 holds for it. A slot never changes, so a finished record is filed again with the resend, as a copy that is
not exported. What a client is shown stays the same. We passed over a key beside the record, because a move that had already copied the record would
miss it. A new slot moves and expires as any other does.

**Test.** The tests in `internal/core/engine/resend_test.go`.

**Cost.** A task has a new field. A finished order takes one more slot for each further door, and that copy is kept until a retention after the
resend. The first resend through another door gets 503 or AR while its hospital is frozen for a move, or during the whole move if the order is parked.
Two applications that resend one order through one door, with no namespace, are now told apart, as they were if one of them had sent it first.

**Reviewed.** A second model read the copy that a resend files against a move under way, a move back, pages sent again, parked and left-behind
orders, expiry, the export and the trail, and found nothing.
