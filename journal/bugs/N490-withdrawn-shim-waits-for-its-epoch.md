# N490: an instance that was retired and brought back never got an epoch

**Found** by the simulator's seed 545, among its first 250 runs with instances. No release had it.

A shim asked to open epoch 1 of `billing/east`. An act that retired the instance reached the log first, so the engine ignored that command, and the shim's close of it too.
A shim makes no second attempt until it sees the number of its first one used. When the instance was later given a hospital, the shim waited for ever, and that hospital's bills stayed deferred.

**Fix.** An act that takes an instance from any shim skips one epoch, unless a shim that stays holds one. See `withdraw` in `internal/core/engine/assign.go`.
To have the shim forget its attempt would not do, since it may never hear of a short withdrawal.

**Test.** `TestAnEpochThatAWithdrawnShimMayHaveTriedIsSkipped`, and the seed.
