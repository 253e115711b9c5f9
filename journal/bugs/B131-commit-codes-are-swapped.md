# B131. CE and CR were the reverse of HL7's

**Showed.** An outage got CR, which our manual said to send again. HL7 (2.9.3.2) keeps CR for a wrong type, version or processing id, so a sender that follows it dropped the order.

| For a message that must be sent again | Who loses an order |
| --- | --- |
| CR, with a warning or a site's setting | A sender that follows HL7, by default. |
| CE | A sender that follows our earlier manual, in which CE is final. And CE would be both final and not, since HL7 gives it to malformed content too. |
| No ACK, and hang up | Nobody, but the sender is not told of `wrong_cell`, or of a bad token. |
| AR | Chosen. Neither reading drops it: it is no CA, and it is HL7's code for a failure that is not the content's. A sender whose MSH-15 is `NE` already got it. |

A wrong type, version or processing id now gets CR. A sender that resends after CR repeats such a message until it is mended, so the changelog has a step. No real interface engine was tried.
