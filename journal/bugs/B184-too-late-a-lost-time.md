# B184. `unfence` named too late a lost time

**Found** by an independent test of a0470668.

**Showed** when old disks ended an order before a witness returned, or when an heir was restored from before `retire`. A sender resent what was asked, a link stayed lost, and a patient got twice the limit.

**Cause** The lost time began at the newest record, which may be from after the loss. Hospitals that a replay takes over with nothing were not named at all.

**Fix** The roll call keeps the log's end as it was at the earliest start that some witness missed. The lost time begins there, or at the cell's beginning if the witness's point does not lie after it. The hospitals of a lost retired cell are named, from the beginning.

**Test** `TestTheLostTimeBeginsAtTheEarliestStartThatAWitnessMissed`, and `TestTheFoundingCellRetiresUnderLoadAndItsHeirIsThenRecovered` on real processes.
