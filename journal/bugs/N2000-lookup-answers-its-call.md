# N2000. A lookup that found nothing was read as its call's reply

**Found** by an independent model's [test](../test-of-outside-systems.md), behind a gateway that crosses responses.

**Showed.** With `echo`, a lookup and `idempotency`, 16 of 300 orders were `dispensed` with no dose. The lookup's 200 repeated the id, and so matched the redelivery's reply.
By reading, there were two more ways. A lookup's response, its 429 too, could reach the first socket of a call that still waited. And the call's own refusal could match a lookup whose `when` had only the id.

**Cause.** A call and its follow-ups have one id, and the contract has `echo` repeat just that.

| Option | Verdict |
| --- | --- |
| Refuse such a mapping | No mapping says how a miss is answered, so none can be shown safe. All with a 200 would go. |
| Remember the lookups' bodies | The lookup may never see its own response. |
| Look up only once redeliveries end | The first socket can still be crossed, and a bill would wait for hours. |
| **Believe a response only if it is true whichever request it was for** | Chosen. |

**Fix.** Once a call has been followed up, each response to it is read as a redelivery's, which voids nothing. If the call has a lookup, only 201 and 409 count, since a lookup creates nothing and conflicts with nothing.
A lookup with only ids in its `when` does not match what the call would read otherwise. A shim can't know of its standby's lookups, so the cell then ignores that shim's reply and refusal. The check in `try` is gone.

**Cost.** Only with `echo`. A redelivery that gets 200 waits for the next lookup. One that is turned down with another status than 409, such as 422, needs a person. So does a call whose 429 comes after its lookup left.

**What rests on the operator's word:** a response that matches a lookup's `when`, and that no reply of the call contradicts, shows that the call was performed.

**Tests.** `connector/followedup_test.go`, and `TestAShimIsNotBelievedOnceItsStandbyHasFollowedTheCallUp`.
