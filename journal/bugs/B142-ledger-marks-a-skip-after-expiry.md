# B142. The ledger reported missing doses after records had expired

An independent test of a0470668 found it, on real processes.

**How it showed.** An order with a bill in doubt outlived the ten records after it. The next release had `skip: 10`.

**Cause.** The release was held against the last line that was still kept.

**Fix.** A scan says up to when records may be gone. No release is held against one that was admitted by then.

**Test.** `TestTheLedgerMarksOnlyWhatItsMovementsDoNotExplain`.
