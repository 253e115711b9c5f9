# S8. A thief's token worked and was not in `token list`

**Showed.** `token-hidden-from-the-list.py`, and its variant `expired`. One cell had a dead token, and another a live one with the same secret. The list showed only the dead one, and `revoke` said that there was no other.

**Cause.** The list was a union of the cells' lists, which keeps only the first token of each name or secret.

**Fix.** The list has a row for each form in which any cell or the file holds a token, with `only_in` where not all do. `revoke` takes a name that any one store has. Every command that merges the lists complains of a live token that is not the same everywhere.

**Test.** `TestATokenThatOneCellHoldsOtherwiseIsListedAndDisputed`.

**Cost.** `token list` has a new column and a new JSON field, and may show one name twice.

**Reviewed.** A second model read the list and the dispute, ran no further case, and found nothing.
