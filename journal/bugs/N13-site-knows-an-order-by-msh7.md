# N13. A site may read an order's date or id from the header: no bug

**Showed.** Found while looking for other cases of [F1](F1-undated-resend.md). With `fields.ordered_at = ["MSH-7"]`, a message that is sent again with a fresh MSH-7 is refused as
taken, and after retention it is a new order. With `fields.order_id = ["MSH-10"]`, one with a fresh control id is a new order at once.

**Tried.** Such orders were refused for a while, and that was undone. It turned away every sender that repeats its bytes, and for one with no ORC-9 this
setting is the way to go on ordering after F1. The door guesses nothing here: the site has said which field is the id or the date, so a message
with another value there is another order, as it would be with another ORC-2. The guide to integration says what the site vouches for.

**Test.** `TestAFieldOfTheHeaderThatASiteReadsStillTellsDosesApart` holds that such a message never gets the first one's AA.
