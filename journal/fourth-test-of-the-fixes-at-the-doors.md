# A test of the fixes at the doors, to probation and to the test kit

Each find ran on real processes, or through `go test` for the kit, and has a control. The builds ran from d0ac33cf to d4ce1a33, and were compared with 36f677ca.

## Found

| | What | Regression | State at d4ce1a33 |
| --- | --- | --- | --- |
| 1 | N1660's yield. A register drops every call, and a second hospital orders from an empty bin. 8 controlled doses left with no entry in 50 s, where 36f677ca releases 1. | Yes | Undone. A rerun releases 1. |
| 2 | N1581's digest left out the assigner, the OID and the type. So a cancellation for another clinic's patient with the same digits stopped the order. | Yes | Fixed, and rerun. |
| 3 | N1581 still showed if both messages had `Patient/ID/_history/2`. | No | Fixed, and rerun. |
| 4 | N1662's yield. With a hung register and an empty bin, 12 or 13 doses went out in 40 s, where 36f677ca sends 3. | Yes | Undone. A rerun sends 3. |
| 5 | The kit refused three honest programs of thirteen. | Yes | Fixed, and rerun. |
| 6 | B59's older yield has the same hole as 1 and 4. With a hung register, a silent controller and another hospital's empty bin, 12 or 13 controlled calls go out in 40 s. With stock it is 2. | No: 6b4191c7 has it too | **Open.** It breaks P28. |

By reading, 1, 4 and 6 have one cause. An order takes a yielded turn, ends `out_of_stock`, and leaves the turn free with no wait.

## What held

- 52 sequences of orders and cancellations ran through HL7 and FHIR, on two new builds and the old. They covered a patient's other numbers in both orders of arrival, successors after an empty bin, and N1307's collisions. Apart from 2 and 3, each ended as the manual says. A successor with another drug, patient or sender was never stopped.
- The first scripts of N1581 to N1584 pass. N1584's dispensed all 1,625 orders.
- N219: two long ids were each read in four ways by their digests, and not through another hospital. A served resource with a digest could be cancelled.
- A cell of 6b4191c7 was rolled and raised under 760 such sequences. No replica stopped, and no watched order had two doses, or one after its cancellation got AA.
- The register was killed, then frozen, and then its shim was killed. With the yields of N1660 and N1662 in, each outage released at most one dose on probation, failed none of 25 orders, and cleared in 0.4 to 0.7 s. So it did on 36f677ca.

Two costs are documented, and did show. N1307's honest early cancellation is refused, and its dose then leaves. Since fb1a6362, a cancellation that gives `REG` where its order gave `REG&1.2.3&ISO` is refused again, as on 36f677ca.

## The changed tests, by reading

I object to none.

- **N978.** The old check was wrong, and the claim holds. At 3db4aa1d, `shortenMemory(1s)` set a deadline of 0.5 s, and the engine let an order use the further 0.5 s for lag. After N212 it has 0.5 s, and the fair deadline gives back 1 s. The new check is a little looser in two ways. A cell below library 2 gets 1.5 s. And any failure that is no refusal lengthens the deadline, whatever its reason. There are still five tries.
- **`reportFailure` in every sweep.** It excuses only a listed seed's exact words, and the list was empty.
- **`putTrueDisksBack`.** The old test asserted N530's bug. The new one is stricter: it adds the position and the daily limit.
- **`TestOrdersKeepTheirOrderThough…`.** It is stricter. The fake was wrong to answer for b with a's list.
- **The rival move.** The refusal is still asserted, with a real tie. The old steps now expect success, which follows from a change of behaviour, and the old test was not wrong for its code. The new test of those steps checks the owner, disputes and positions.
- **The planted bug** only changed its file.
- **b7ac7e81.** The old simulated shell lost a recall after its system's crash. The new one ends that question, and no assertion or limit changed.

## Not checked

- N1584 with a slow or absent provider, or with several instances.
- N219 under a narrow token, or in a large hospital.
- Cancellations amid moves or restores, and N1582 beyond its first script.
- I did not run the changed tests.

## Leads

- B60's yields after a refusal may have the hole of find 6. So may a taker that is cancelled or rejected.
- Two early cancellations of one order, the first with only its `Patient/ID` and the second with the MRN too, get 200 and then 422. The first still stops the order. 36f677ca refuses the second too.
