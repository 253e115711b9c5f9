# B195. A name with eight silent IPv6 addresses is never reached

**Found** by an independent test of a0470668.

**Showed** with a dual-stack name, and an IPv6 route that dropped packets. The IPv4 address never got a connection.

**Cause** Addresses were tried in order, 250 ms apart, for 2 s, and losers were put last only after a success.

**Fix** The families alternate, and a dial that fails puts last the addresses that it has tried.

**Test** `TestManySilentAddressesDoNotHideAGoodOne`.
