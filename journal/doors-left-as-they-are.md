# What the doors were left to do

An independent model's test of the doors listed these as small faults or leads. Each was weighed by reading the code, and none was played again.

| What | Why it stays |
| --- | --- |
| A bare TQ1-2 of 1 passes beside any quantity. | Senders fill in that default whatever the dose is. The manual now says so. |
| A DC with an ORC-15 in the future stops a dose that is due now. | An order is one release, and nothing else in a cancellation may keep it from being stopped. The ACK says that no dose will leave. |
| An MSH-7 of `-0000` is taken for UTC. | A site's `time_zone` that disagrees gets the message refused, as it does for `+0000`. |
| A strict parser refuses an ERR before 2.5, and MSH-9.3 in 2.3. | ERR-5, ERR-6 and ERR-8 are documented for every version, and senders read them. |
| [N219](bugs/N219-fhir-denies-its-own-id.md): a read by a digest gets 400. | The door could list the hospital's orders until one matches. Each such read would put thousands of patients on the trail, and would still fail in a large hospital. It was later fixed in that way, with the others kept from the trail and no bound on the pages. |
| [N223](bugs/N223-message-for-two-cells.md): a message for two cells gets AR from both. | A final answer needs one cell to pass a sender's token and orders to another, which no door does. |
