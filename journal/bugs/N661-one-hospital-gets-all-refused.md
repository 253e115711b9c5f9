# N661. One hospital's overload got the other hospitals of its cell refused

**Showed** in the first run of the row `big-hospital`. [The page on it](../outgrown-hospital.md) has the causes, the fixes, and what is left on starved cores.

**Tests.** `TestHospitalsThatOutgrowTheirCellGetAllTheRefusals` and `TestWhatWaitsAtTheBrakeTakesNoRoomFromOtherTenants`.
