# N800. A second of lost replies can cost four

**Showed** in `unidose-lab bench lost-replies`: about 4.2 s in eleven of twelve runs beside [the speed work](../speed-work.md), on 15bb5326 too. The other took 1.3 s. The target is 1.4.

**Likely cause,** from the code and not from a trace. The shim gives up a busy connection after 1 s of silence, and asks again on a new one.
If that answer is lost too, the new connection has too few calls for `hasGoneSilent` to judge it early. So it waits a call's whole 3 s.

**Not fixed.** The orders are late, and the audits were clean.
