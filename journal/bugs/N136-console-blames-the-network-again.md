# N136. The console blamed the network for slow disks, and for a cell that waited for a vouch

**Showed.** In other cases of [F11](F11-console-blames-network.md), played by giving the page's scripts a report. A replica that heard its peers was called "cut off from a majority of its cell".
The page said so of any trusted replica that did not serve: if its own disk crawled, if most disks were stuck, or if most replicas were recovering. In the last two it added that the cell might be working, though it could not be.

**Cause.** To be cut off was the banner's default, and it did not look at whom the replica heard.

**Fix.** The banner names each of those causes, and says "cut off" only if the replica hears no majority.

**Test.** `TestTheBannerBlamesTheNetworkOnlyIfTheReplicaHearsNoMajority`.

**Cost.** The console's own report has one more field, `stuck`.

**Reviewed.** A second model read the banner's cases against the replica's reasons not to serve, and ran the test. Nothing was found.
