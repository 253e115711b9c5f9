# N2420. One order left once through each of two sites

**Showed.** One HL7 site of a hospital took ids from ORC-2, and another from ORC-3. One order that came through both had two ids, and two doses.

**Cause.** Only a facility with no site was held against the hospital's sites.

**Fix.** The rule of [two doors](../one-key.md#two-doors-two-keys) holds between any two ways in. `TestOneOrderThroughTwoSitesOfAHospitalLeavesOnce` has the cases.
