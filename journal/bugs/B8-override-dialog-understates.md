# B8. The override dialog understated the overdose

**Found by** an independent model's test of the console, in a browser.

**Showed.** 5 of a drug whose limit is 4 were rejected, and 4 were then dispensed. The dialog said that overriding the first would bring the total to 5. It made 9.

**Cause.** The dialog showed the rejection's stored facts, which are as of then. So it did for the dose that an interaction named.

**Fix.** Two parts. A `GET` of the override's path says what the checks would find now. The dialog shows that, reads it again when the pharmacist confirms, and asks anew if it has changed. And the override carries what was shown, as `up_to`, into the log. The rules ask `WaivesUpTo`, so a dose that slips in after the last reading gets the override rejected. The order's page now says "at the time", and a dispensed order's shows its total.

**Weighed, or tried and dropped.** Reading the patient's doses from the page needs the role `reading`, which a pharmacist may lack, and would repeat the rules' spelling of drugs in JavaScript. Reading again with no `up_to` leaves a race between two pharmacists who confirm together. `up_to` with no second reading would use up the order's one override whenever a dose left during the dialog. If the doses can't be read, as behind another order's doubt, the dialog says so and consents only to the rejection's own facts.

**Cost.** Three more reads for each override in the console. An override that loses that last race is final, so the dose needs a new order. `up_to` needs version 1 of the library: until `unidose upgrade` the door refuses it, and the console goes by its second reading alone. The command `override` shows no total before it acts, so it is still the plain override.

**Test.** `TestAPharmacistConsentsToTheTotalThatAnOverrideMakesInChromium` and `TestAnOverrideGoesNoFurtherThanItsPharmacistConsented`.
