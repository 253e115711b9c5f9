# N3026. A stopped course went on once the order with its number had dispensed

**Fixed.** An independent test of a0470668 found it, on real processes.

**Showed.** The stop was told that it was too late, and every later dose of the course left.

**Cause.** A later dose looked for the cancellation in the record of the course's id, and a record that has dispensed takes none.

**Fix.** A late cancellation is kept in the entries of the course's names, and its answer says that later doses are stopped. See [what a number names](../what-a-number-names.md).

**Test.** `TestACourseIsStoppedByAnyOfItsNamesWhateverBecameOfItsOwnOrder`.
