# Small faults and leads at the doors

Independent models listed these with no id. Each was followed by reading today's code and its tests, unless a bug is named. [Earlier verdicts](doors-left-as-they-are.md) stand, as do those on [the JSON door](leads-front.md).

| Lead | Result |
| --- | --- |
| A NUL or Ctrl-Z after a cancellation | Fixed: [N1304](bugs/N1304-padding-defeats-a-cancellation.md). |
| A cancellation by the filler's number from another MSH-3 gets AA | Fixed: [N1301](bugs/N1301-contradicted-cancellation-gets-aa.md). |
| A refused amendment bars its sender's cancellation | Fixed: [N974](bugs/N974-taken-order-bars-a-cancellation.md). |
| A deliver-to location, two declared codes, a type in lower case, a crumb of a tablet, a dose after its end | Gone: N860 to N863, and B43. |
| PATCH and DELETE get 404, `_total` gives one long page, a refused PUT has no id, a rejection denies its override, a malformed DC lets its NW through | Gone. |
| `Place` takes "no instance" as final | Gone. A 422 with a cause leaves the order's fate open. |
| A stored cancellation gets 401 if its token ends | Gone. It gets 503. |
| The console cancels an order that has failed meanwhile | It says that the order is cancelled and no dose left, which is true. |
| Closing a call that has two incidents | It closes both, and the dialog says so first. |
| What the next user of a tab inherits | The page's address, and the last hospital that was searched. Each is read again under her own token. Dialogs go with the page. |
| After a second PID, a cancellation is held against the first patient | Left. HL7's grammar gives these messages one patient, and the refusal is true. |
| An ACK as a connection's first message is a refusal | Left. It has no token, and a stranger must not keep a connection so. |
| A JWT whose `jti` is a number gets 401 | No bug: RFC 7519 makes it a string. |
| A cancellation whose id is the second number of 16 orders gets `other_order` | Left. Older bearers are forgotten, so AA might be false. |
| A cancellation that has met a held order does not stop a replacement that is still on its way | It does if the two share an id and are the same dose. Otherwise [no rule can tell](what-a-cancellation-means.md). |
| A cancellation by a filler's number holds that id against a later placer's number | Left, as in [N1011](bugs/N1011-spent-cancellation-stops-later-doses.md). Moves and restores rely on a cancelled id having no dose. |
| A name's entry may expire before the record of an order that waited long for billing | So it may, a retention after admission. A resend is then too old. A cancellation by the second number alone would get AA, as it does once the record has gone. Not played. |
| An `order_id` in two segments is not sought in the second | That is meant, and the message is refused. The manual now says so. |
| `A` alone is dispensed, after `F` was and a message with both was refused | Left. The two orders share no number, and only a refused message tied them. Its sender was told to read the record. |
| An early cancellation with a wrong patient gets the corrected one refused | Left. The refusal is true, and once the order has come the corrected one stops it. |
| An `up_to` of -1 uses up an override | Left. Any bound that is too low does, and no dose leaves. |
| The budgets of reads and of the port, together | Not played. |
