# N3140. A check took the dose of a return for another's task

A fresh seed of visits found it: 22296626328170, with "task o15~m is held up by another's bad reply". It was the check's fault.

**How it showed.** A return named only its prescription, and came off the removal `o8~m`, of the same patient and prescription. That removal's formulary reply was bad, and waited for a person. The return had counted and let go of its claims, and waited for the removal's price, which its credit needs.

**Cause.** The simulator allows that wait for the task that a fact's plan names. Returns that find their own dose are newer, and their plans name none.

**Fix.** It allows the same wait for the one dose that the fact's notes name, and likewise only once the fact holds nothing. The serial run checks those notes.

**Test.** The seed, in `TestSeedsThatOnceFailed`.
