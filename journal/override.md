# Overrides

## The problem

A dose limit was final, even in an emergency. Such a dose went round the system, and was never counted. A pharmacist must be able to repeat a rejected order without its check.
But one order must still be one release: when two pharmacists click at once, when a cancellation races them, after a move, and after a restore that has forgotten all of it.

## One id does most of the work

The override's id is the first order's and `~o`. So admission's own rule, one task for each id, gives one override. The id is in each call's id, so the action logs name both orders.

It is a command of its own, and no field of an admission. The engine admits it by the usual function and marks it afterwards, so an ordinary order pays for one comparison with nil where it is filed.
A field would have let the replica's watchers answer it, but would have been in the format of every order. Its sender waits by a read, as a canceller does, and then asks again.

A cancellation goes to the last override of the chain, and only there. The first plan was to mark every order in it. That needs a slot for each, which a frozen hospital can't give, so a running
override could not have been stopped. The earlier ones need no mark: each is rejected, and its one override is taken.

## Keeping the first order as long as its override

| Option | Verdict |
| --- | --- |
| Look at each record as it expires, and file it again if its override lives | A store that expires by a watermark looks at none. |
| Have each admission look for `ID~o` too | A second read of the disk for every order. |
| File the first again when its override is admitted, parked and ended | An override can be parked or in doubt for longer than the retention. |
| File it again whenever the override is filed, and have the override carry its record meanwhile | Chosen. |

Only the last was built. A read that finds nothing looks for an override, which costs a 404 up to four more reads. Admission does not, so another order can take the id while an override has been unfinished
for a whole retention. That order's own override then gets 422, and never the old one's record.

## After a restore

A forgotten rejection is new when it is resent. If its override has released a dose and earlier doses have since aged, it would release a second. So `unfence` rebuilds it.

- **Its reason** is in no log. The rules are run once with its own line of the formulary, and say it. If they no longer reject it, it is rejected all the same, for the first reason that can be overridden.
- **Its position** is in no log either. Giving it the next would push its override, and every order after that, out of the position that clients have seen. After the last would put it behind its own override.
  So the command gives it a turn of its own, at the last position before its override's that the logs skip. There always is one, since it had one, so long as none goes to an order that needs none ([N530](bugs/N530-kept-order-takes-a-free-position.md)). It may have been another forgotten order's. A replay that lacks a log [takes one that the override skipped](bugs/N2740-rebuilt-rejection-shares-a-position.md).
- **Who and why** are lost. They could have gone in the cabinet's request, but that is the outside system's format.

## A cancellation that names a patient

An HL7 or FHIR message says whose order it means. The engine compares those *particulars* with every sending of the order, and refuses if they differ.

The hard case is a cancellation that comes first, and then an order of another patient under that id.

| Option | Verdict |
| --- | --- |
| Let the order go on | The canceller was told that nothing will leave under that id. |
| Fail it as cancelled | Its sender believes that a prescriber stopped it, and does not order again. A dose is lost. |
| Refuse it as taken | Chosen. It is what that order would get had the cancelled one arrived first. |

## How it is checked

Half of the simulator's runs that cancel, and one in eight of the others, override each rejected order, from up to three senders at once. As with cancellations, no seed that had ever failed is among them.
The first 300 such runs passed. They saw 1,749 answers that an override was dispensed, and rebuilt 102 first orders after restores or found them kept. Four planted bugs are caught.

Three scenarios of the checker, with real processes, held over 12,682 orders and 284 overrides. Their first run was broken by the driver, which sent overrides with a token that is no pharmacist's.

`BenchmarkAnOrder` makes 27 allocations of 3.2 kB for an order, both before and after.
