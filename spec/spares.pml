/*
 * Two names are handed from machine to machine, while every node may go by holders that are out of date.
 * README.md says what is abstracted and what each flag does.
 */

#define NAMES 2
#define M 4        /* machines, of which the last two begin as spares */
#define VERSIONS 5
#define NONE 9

#define HOLDER(v, n) holder[(v) * NAMES + (n)]
#define SETTLED(v, n) settled[(v) * NAMES + (n)]
#define NAME(v, m) (HOLDER(v, 0) == (m) -> 0 : (HOLDER(v, 1) == (m) -> 1 : NONE))

/* The holders in each entry. The one after the last that is committed may be proposed, and then be lost. */
byte holder[VERSIONS * NAMES] = {0, 1};
bool settled[VERSIONS * NAMES] = {1, 1};
byte committed;
bool proposed;

byte view[M];                          /* the version in a machine's file, which says what it runs as */
byte disk[M] = {0, 1, NONE, NONE};     /* the name whose disk it has */
bool caught_up[M] = {1, 1, 0, 0};      /* on that disk */
bool given[M] = {1, 1, 0, 0};          /* a committed entry has given it a name */

byte shims_view;
byte voter[NAMES] = {NONE, NONE};      /* the machine that the shim counts under each name, for one call */
byte voted_as[NAMES];                  /* the name that it ran under */

/* The other three names are in the zones 1, 2 and 2. */
byte zone[M] = {0, 0, 1, 1};

bool two_votes_are_two = true, data_needs_a_name = true, a_disk_is_kept = true, no_third_in_a_zone = true, never_hands_back = true;
hidden byte i, copies;

#ifdef UNCOMMITTED
#define LATEST (committed + proposed)
#else
#define LATEST committed
#endif
#ifdef ERASE_AT_ONCE
#define MAY_ERASE(m) (HOLDER(view[m], disk[m]) != m)
#else
#define MAY_ERASE(m) (HOLDER(view[m], disk[m]) != m && SETTLED(view[m], disk[m]))
#endif
#ifdef ANY_ZONE
#define FITS(m, n) true
#else
#define FITS(m, n) (zone[m] == 0 || zone[HOLDER(committed, 1 - n)] == 0)
#endif
#ifdef NO_ALIAS
#define ADMITS(m) (NAME(shims_view, m) != NONE)
#else
#define ADMITS(m) (NAME(shims_view, m) == NAME(view[m], m))
#endif

#define MAY_PROPOSE (!proposed && committed + 1 < VERSIONS)
#define OFFERS(m, n) (view[m] == committed && NAME(view[m], m) == NONE && (disk[m] == NONE || disk[m] == n && !SETTLED(view[m], n)))
#define RUNS(m) (NAME(view[m], m) != NONE)

inline propose(n, m, done) {
  HOLDER(committed + 1, 1 - n) = HOLDER(committed, 1 - n); SETTLED(committed + 1, 1 - n) = SETTLED(committed, 1 - n);
  HOLDER(committed + 1, n) = m; SETTLED(committed + 1, n) = done; proposed = true
}

inline count(m) {
  voter[NAME(shims_view, m)] = m; voted_as[NAME(shims_view, m)] = NAME(view[m], m);
  two_votes_are_two = voter[0] == NONE || voter[1] == NONE || voter[0] != voter[1] && voted_as[0] != voted_as[1];
  assert(two_votes_are_two)
}

#define me _pid

active [M] proctype machine() {
end:
  do
  /* The leader may find any name silent. */
  :: d_step { MAY_PROPOSE && OFFERS(me, 0) && FITS(me, 0) -> propose(0, me, false) }
  :: d_step { MAY_PROPOSE && OFFERS(me, 1) && FITS(me, 1) -> propose(1, me, false) }
  :: d_step { MAY_PROPOSE && RUNS(me) && caught_up[me] && NAME(committed, me) == NAME(view[me], me) && !SETTLED(committed, NAME(view[me], me)) ->
       i = NAME(view[me], me); propose(i, me, true) }
  :: d_step { view[me] < LATEST -> view[me]++ }
  :: d_step { view[me] < LATEST -> view[me] = LATEST }
  :: d_step { RUNS(me) && !caught_up[me] && NAME(LATEST, me) == NAME(view[me], me) ->
       data_needs_a_name = given[me]; assert(data_needs_a_name);
       disk[me] = NAME(view[me], me); caught_up[me] = true }
  :: d_step { disk[me] != NONE && MAY_ERASE(me) ->
       copies = 0;
       for (i : 0 .. M - 1) { copies = copies + (i != me && disk[i] == disk[me] && caught_up[i]) }
       a_disk_is_kept = copies > 0; assert(a_disk_is_kept);
       disk[me] = NONE; caught_up[me] = false }
  :: d_step { RUNS(me) && caught_up[me] && ADMITS(me) -> count(me) }
  od
}

inline shim_takes(v) {
#ifndef VOTES_STAY
  for (i : 0 .. NAMES - 1) { voter[i] = (HOLDER(v, i) == HOLDER(shims_view, i) -> voter[i] : NONE) }
#endif
  shims_view = v
}

active proctype others() {
end:
  do
  :: d_step { proposed -> proposed = false; for (i : 0 .. NAMES - 1) { HOLDER(committed + 1, i) = 0; SETTLED(committed + 1, i) = false } }
  :: d_step { proposed -> proposed = false; committed++;
       given[HOLDER(committed, 0)] = true; given[HOLDER(committed, 1)] = true;
#ifdef WITNESS
       never_hands_back = HOLDER(committed, 1) != 0; assert(never_hands_back);
#endif
       no_third_in_a_zone = zone[HOLDER(committed, 0)] + zone[HOLDER(committed, 1)] < 2; assert(no_third_in_a_zone) }
  :: d_step { shims_view < committed -> shim_takes(committed) }
  :: d_step { shims_view > 0 -> copies = shims_view - 1; shim_takes(copies) }
  od
}
