# N1623. An interrupted `restore --configuration` could not be run again

**Found** by an independent model's test of the operator's tools, which killed the command as it began the bundles.

**Showed.** The second run refused the folder as not empty, and there were no bundles.

**Cause.** The configuration marks the folder as finished, and the bundles come after it.

**Fix.** In a folder that came from a backup, and whose cell has yet to be unfenced, the command writes the bundles again, and says that the configuration stays.

**Cost.** None.

**Test.** `TestARestoreOfTheConfigurationThatDiedBeforeItsBundlesIsRunAgain`. The tester's script passes too.
