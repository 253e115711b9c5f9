# N1661. One ward's dead cabinet holds up its hospital's other wards

**Open.**

**Found by** an independent model's check of clients' records under faults.

**Shows.** One controller serves two wards of a hospital, and is silent about one, which orders a dose a second. The other begins to order after 20 s. Its orders wait for up to 31 s, and the first one or two of 20 fail as `cabinet_unavailable`.
None waits if that ward orders from the start. Another hospital's ward waits for 3 s at most.

**Cause.** Three seconds with only the dead ward's calls begin a probation. The instance then takes one call at a time, oldest first, and each of the dead ward's holds that place for `timing.call`. `leavePlaceToOthers` passes the place on only to another hospital.

**Why it is open.** The engine knows hospitals and lanes, and no wards. Each of the dead ward's orders has a lane of its own, so it looks just like the well ward's. These options were weighed, and none was built:

| Option | Why not |
| --- | --- |
| Pass the place to another lane | The next oldest order is in one already. |
| Give it to the youngest order | That is a guess, which is right only as often as the well wards order. It also needs a choice among the waiting orders, which [N1106](N1106-one-facilitys-errors-stop-all.md) found unsafe: `runWoken` must take the oldest, so that a restored replica decides as its peers do. |
| Hold the orders that are older than the lost call for half a second | That can be saved, but the oldest of the rest is most likely the dead ward's again. |
| Allow more calls on probation | Without `settle`, each is one more dose in doubt at a controller that hangs. |

A real fix has the rules name the part of an instance that a call is for, and keeps refusals by that name as well as by hospital. That changes the library's interface and the saved state.

**Test.** `testdata/known-bugs/run N1661`, which is expected to fail.

**Closed** in format 13 by [each hospital's own credit](../credit.md). `TestAWardIsServedWhileItsControllerIsSilentAboutAnother` took the place of the reproduction.
