# N1387. `unfence` from a bundle skipped the check of tokens

**Found** by an independent model that read the code, as a lead of [the test of the operator's tools](../second-test-of-the-operators-tools.md). It was shown by a Go test, and not on real processes.

**Showed.** A folder that came from a backup knows of no later revocation, so `unfence` demands `--tokens-checked` there. Its bundles know no more, and did not.

**Cause.** The folder's mark was in no bundle.

**Fix.** Bundles have it for as long as their folder does.

**Cost.** A bundle that was handed out meanwhile keeps the mark, so the first `unfence` from that copy asks too.

**Test.** `TestTheBundlesOfARecreatedFolderMayLackRevocationsToo`.
