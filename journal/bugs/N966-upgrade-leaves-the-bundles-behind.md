# N966. `upgrade` left the bundles at the old version

**Found** by an independent model's second test of the operator's tools.

**Showed.** After a raise, the deployment's folder had the new `version.json` and its bundles did not. A recovery on blank disks would have begun at the old version.

**Cause.** The fix of B82 wrote only the one file.

**Fix.** The version is written into each bundle that is there, and last into the folder, so a command that is interrupted does it all again. We first had `upgrade` write whole bundles, but that needs the nodes' keys, which an operator's copy may lack.

**Cost.** None.

**Test.** `TestARaiseReachesTheBundles`, which fails without the fix.
