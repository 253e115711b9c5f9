# N2740: a rebuilt rejection shares its position with another hospital's order

**Open.** A forgotten rejection whose override released a dose is rebuilt at the last position before that override which no log has. With `unfence --without`, some logs are not read in the same run, and one of them may have that position.
No dose or limit is affected, and each hospital's own orders stay in order. Only `position` is not unique in the cell.

No run can tell a rejection's position from one in a log that it lacks.

**Tried.** The cell remembered its guesses, and a late order that had one took a new position, while a late rejection took a spare one. Positions were unique, but an acknowledged dose changed its position, and the tenant's later ones their count of moves.
The simulator objected in 2 of about 100 runs (seeds 7752 and 9925). A dose's acknowledged record matters more than a position that is a guess in any restore.
