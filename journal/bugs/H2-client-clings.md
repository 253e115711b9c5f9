# H2. The Go client waited at a dead cell that its hospital had left

**Showed.** `client-clings-to-a-dead-cell.py`. A hospital moved while its client was quiet, and its old cell went down. The next order never ended.

**Cause.** A hospital's home was changed only by an answer from that home.

**Fix.** Once a request has failed at its home for about 3 s, by silence or by 503, the client asks the other cells' replicas for the placement, in turn and one at a time. Their word replaces the redirects to that home. The order itself is not sent on a guess, since another cell's 401 would look final.

**Test.** `TestATenantIsFoundThatLeftACellWhichThenStoppedServing`.

**Cost.** While a cell is out, each of its clients connects to the other cells and asks up to ten questions a second.

**Reviewed.** A second model read the case of a third cell whose placement is out of date. The cells are asked in turn, so the client still finds
the home.
