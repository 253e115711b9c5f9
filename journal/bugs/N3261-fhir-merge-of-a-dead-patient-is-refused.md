# N3261. A FHIR merge that tells of a death is refused whole

**Open.** An independent test found it.

**Promise.** The contract's §5: an authorized stop which fits its target is still made beside a refusal. The page on patients: a Patient's `deceased` stops its prescriptions.

**How it shows.** A Patient lists its number and its former one, the latter without `use` `old`, and `replaces` the former. For a living patient that gets 200, and links.
With `deceasedBoolean` it gets 422, "several identifiers that could be the hospital's own". Neither the link nor the death is made, and doses go on. The sender is told, so this is minor.

**a0470668** refuses it too. It is FHIR's twin of N3097.

**Cause.** `readPatient` (`pharmacy/fhir/notice.go`) reads the death with `ownNumber("", true)`, which does not pass over the numbers that its links name. `linkTo` does.

**Fix to try.** Pass over the joining links' other ends, as `readDeath` does with MRG's number.
