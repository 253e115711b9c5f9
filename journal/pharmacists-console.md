# A console for the pharmacist

## The problem

The console was an operator's. A pharmacist could open only an order whose id they knew, read `Rejected: dose limit`, and do nothing about it.
One with no other role resolved a call and landed on a 403. Badges counted other hospitals' doubts. A dead replica's banner linked to the front page of all four others, alive or not.

## What the role `pharmacist` may see

| Option | Verdict |
| --- | --- |
| It implies `reading` | One line. But every such token would gain the export, and the manual says that no role implies another. |
| Only records that bear its own name | Built first. A pharmacist could then see an override, but not open the rejected order to make it. One who came second to a colleague saw nothing, since only the first act is kept. |
| By id, a record that can be acted on or has been | Chosen. It is only in the console's route, so `/v1` is as it was. |

## A record is not the whole story

The first plan was to draw lists from `/v1`. But a final record never changes. So today's rejections would have shown an overridden order as undone, and a failed one whose incident proves a dose as failed.
Either invites a second dose. The console's own route adds each row's last override and whether it has incidents, in one more look at the engine for the whole page. Asking for each row from the browser would have been 100 requests.

A list does not refresh by itself, since a row that moves under the pointer opens another patient's order. *Today* is 24 hours, as a dose's limit is, so a night's shift keeps its failures at midnight.

## Which replicas are dead

The health report marks peers that are not heard, and that was the obvious filter. It is wrong just when it is needed: a replica that is cut off hears none of the healthy majority, and a dead one's last report ages.
So the browser asks each peer's `/healthz`, with no token, and the page's policy allows those five addresses. The price is that a browser which does not trust the authority finds none, and the banner says so.

## Refusals from five replicas

Each replica remembers only its own, and a feed usually keeps to one. A page that showed only its own replica's would say "none" four times in five.
The browser could ask all five, but only with CORS and by sending the token to other origins. A message between peers would change the wire for a page that is seldom open.
So the replica asks its peers as a client would, with the caller's token, and names those that did not answer.

## What the screenshots showed

The browser's tests passed before any of these was seen.

- An order behind a cabinet call in doubt said "It waits to call the billing system". A call's stage says whether it is known to be needed, and not that it is next. The sentence now comes from the record's last wait.
- "No dose was released, and none will be" stood beside the button that releases it.
- The same stages made the cabinet's call "not yet known to be needed" and billing's "waiting". Both now say that they are not sent yet.

The tests check at each page that nothing is wider than 375 or 1,180 pixels. `SCREENSHOTS=DIR scripts/interop -run InChromium` saves the pictures.
