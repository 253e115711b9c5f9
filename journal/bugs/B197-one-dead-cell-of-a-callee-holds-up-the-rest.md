# B197. One dead cell of a callee holds up its other cells' calls

**Found** by an independent test of a0470668.

**Showed** at 16 purchases a second for a dead cell. Most of a healthy shop's then took over 5 s.

**Cause** Each repeated question was a new function that could last 30 s. Those filled all the places, and new calls were refused.

**Fix** Questions have places of their own, and a repeated one waits for the one that is under way. A tenant may hold only as many places as are free.

**Test** `TestOneTenantsStuckFunctionsLeaveRoomForAnothers`.
