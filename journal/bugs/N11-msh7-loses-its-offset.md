# N11. An MSH-7 after an empty repetition lost its offset

**Showed.** Found while looking for other cases of F2. With MSH-7 `~20270104083100-0500`, the message's other times were read as UTC, five hours off.

**Cause.** The allow-list passed over the empty repetition, while the times were read by the raw first one.

**Fix.** MSH-7 is read as every other field is.

**Test.** `TestAnEmptyRepetitionDoesNotHideTheMessagesOffset`.

**Cost.** None.

**Reviewed.** A second model read each reading of MSH-7, ran no further case, and found nothing.

A third model sent a real cell three such spellings of MSH-7. With each, a dose for now left once, and one for three hours later was not due.
