# B31. Backups that could not be read replaced the sound one

**Found** by an independent model's test of what the code assumes of other services. A store kept the `aws-chunked` framing in each object. Three backups exited 0, the sound one was pruned, and `restore` failed.

**Cause.** A store's 200 was taken for proof that it had the bytes.

**Fix.** Every object is read back and compared as it is written, and deleted if it differs. The manifest is written only if the list has every object at its size.
Sizes alone would have caught this store, but not one that changes a byte. Uploads also carry their own SHA-256, so the library does not frame them, and such a store now works.

**Cost.** Each new object is downloaded once, and a backup lists its folder twice more.

**Test.** `TestWhatAStoreSpoilsReplacesNothing`.
