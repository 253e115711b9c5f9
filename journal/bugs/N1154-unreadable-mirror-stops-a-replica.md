# N1154. A bad sector in the manifest's mirror kept a sound replica from starting

**Found by** an independent model's test of the fix of [N550](N550-damage-gathers-unseen.md), which caused it.

**Showed.** On btrfs, a replica with one flipped bit in `MANIFEST-*.mirror` exited at every start.

**Cause.** Each start writes the manifests again, and found them by a prefix that their mirrors have too.

**Fix.** One function says what a manifest is. Nothing else lists the folder by a prefix that a mirror has.

**Cost.** None. An earlier build that is gone back to still reads a mirror that was left behind.

**Test.** `TestAnUnreadableMirrorHarmsNoSoundDisk`.
