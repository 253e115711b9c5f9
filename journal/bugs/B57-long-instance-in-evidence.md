# B57. Evidence with a long `instance` filled the replicas' memory

**Found by** an independent model's test of the JSON door.

**Showed.** 32 pieces of evidence with an `instance` of 60,000 characters made each list of incidents 184 MB. Three replicas passed 2 GiB.

**Cause.** The door bounded the replies but not `instance`, which each of 16 incidents keeps.

**Fix.** Evidence and resolutions are refused unless `instance` is empty or a name. The other members were looked at: the engine bounds `call`, and keeps only what the rules rebuild from `request`.

**Cost.** None. It is done at the door, so it needs no version.

**Test.** `TestWhatAnIncidentWouldKeepIsBoundedAtTheDoor`.
