# B126. A renamed facility was nobody's refusal

**Showed.** An EHR began to write MSH-4 as `ST MARYS`. Its orders were refused under no hospital, so no alert fired and its list was empty. The ACK blamed PID-3.

**Cause.** A name that can be no id was dropped, and the alert passes over a count with no hospital, as a stranger's has. The patient was read first, by the vocabulary of a hospital that does not exist.

**Fix.** At every door, such a refusal is its token's, if that has one hospital. Any other of a valid token counts under `?`, as do those beyond the limit on counts, which were as silent. The HL7 door judges the hospital first.
A valid id that the token lacks still counts under that id: it may be another hospital's.
