# B183. A restore invented the override of an interaction

**Found** by an independent test of a0470668.

**Showed** when the lost time had a return and an override of `dose_limit`. The rejection came back as `interaction`, the prescription accepted that drug for good, and a later dose left beside a new one.

**Cause** The replay ran the rules again to find the rejection's reason, on a chart that lacked the return.

**Fix** `findReason` is gone. A rebuilt rejection has the reason `unknown` and no notes, so its override accepts nothing.

**Cost** After a restore, a true override of an interaction must be given again for the prescription's next dose.

**Test** `TestARebuiltOverrideAcceptsNoInteractionForItsCourse`. Two older tests had pinned the guessed reason, and now pin `unknown`.
