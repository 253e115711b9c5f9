# N2461. A patient's trail lacked what named only her prescription

**Showed.** A hold that came before its terms was in no patient's trail. Nor was a 401, 403 or 422 at a prescription's URL, whose entry did not even name the prescription.

**Cause.** Such an entry has no patient. One that names only an order is found through the patient's orders, and nothing did that for dockets.

**Fix.** A refusal takes the docket's id from its route. `trail` already asks each cell again for the orders that it lacks, and now asks for each docket that the first answers named.
So it also finds a status that came in one cell before terms in another. One replica's `/v1/trail` still gives those only when it is asked by `ids`.

**Test.** `TestAPatientsTrailHasWhatNamedOnlyHerPrescription`.
