# N255. A fenced cell answered 429, as if it were full

**Showed.** On real processes. In a restore under `total`, 125 resends got 429 from a cell that had been fenced for 11 s. A backlog of 20,000 orders at a fenced cell got it thousands of times. The contract asks for 503. No dose was affected.

**Found by** the model that tested the promises.

**Cause.** A request is refused for lack of room before anything looks at the halt, and a halted cell fills with resends.

**Fix.** While a replica knows of a halt, it gives that as the reason why an order or an ordinary read found no room (`blameHalt` in replicad/requests.go). What an operator needs in order to end a halt is answered as before.
So is a token that is over its own limits.

**Test.** `TestAHaltedCellThatIsFullOfResendsSaysThatItIsHalted` fails without the fix. In the testing model's script all 102,852 answers were 503.

**Cost.** None.

**Reviewed.** A model that did not write the fix saw its test fail without it. The first case got 429 in 801 answers without the fix, and in none with it. On real processes, a fenced cell that was flooded
gave AR to HL7, and 503 to FHIR and to reads, while it still listed its incidents. `unfence` worked under the flood. After it a backlog got 429 again and no 503, and no order was released twice.
