/*
 * How seven machines hear who holds five names, through lost disks, a restore and an upgrade.
 * README.md says what is abstracted and what each flag does.
 */

#define M 7          /* machines, of which the last two begin as spares */
#define STAMP 3      /* added to the holders that an operator has stamped, which so outrank the others */

/* Holders are a number. Without the stamp it counts the handovers: the first name to machine 5, and then the second to 6. */
#define HOLDS(m, h) ((m) < 2 -> (h) % STAMP <= (m) : ((m) < 5 || (h) % STAMP > (m) - 5))
#define EACH(i) for (i : 0 .. M - 1)

#define BLANK 0
#define OLD 1        /* a disk that lacks the one order */
#define NEW 2

byte view[M];                          /* the holders in each machine's file */
byte disk[M] = {OLD, OLD, OLD, OLD, OLD, BLANK, BLANK};
byte log_holders;                      /* the live cell's */
byte log_disk = OLD;
bool ordered, restored, fenced, lifted, format_13;

bool only_forward = true, keeps_its_name = true, nothing_needed_is_erased = true, three_serve = true;
bool no_second_cell = true, fenced_hands_over_nothing = true, never_recovers = true;
hidden byte i, j, count, blank, unheard, next, next_disk;

#ifdef ONLY_KNOWN_HOLDERS
#define BELIEVES(m, from) HOLDS(from, view[m])
#else
#define BELIEVES(m, from) true
#endif
#ifdef ERASE_ON_HEARSAY
#define PROVED(m) true
#else
#define PROVED(m) (!fenced && view[(m) + 5] == view[m] && HOLDS((m) + 5, log_holders) && disk[(m) + 5] >= disk[m] && log_disk >= disk[m])
#endif
#ifdef HANDS_OVER_FENCED
#define MAY_HAND_OVER true
#else
#define MAY_HAND_OVER !fenced
#endif

#define WHOLE(m) (HOLDS(m, log_holders) && disk[m] != BLANK)

inline count_whole() { count = 0; EACH(i) { count = count + WHOLE(i) } }

inline take(m, h) {
  only_forward = h > view[m]; assert(only_forward);
  keeps_its_name = !lifted || format_13 || !HOLDS(m, log_holders) || HOLDS(m, h) || h <= log_holders; assert(keeps_its_name);
  view[m] = h
}

/* An entry reaches every whole holder but the last of the first five, which may lag. Three must have it. */
inline commit(lags, h) {
  count = 0;
  EACH(i) { count = count + (WHOLE(i) && HOLDS(i, h) && view[i] <= log_holders && !(lags && i == 4)) }
  if
  :: count >= 3 ->
     EACH(i) { if :: WHOLE(i) && HOLDS(i, h) && view[i] <= log_holders && !(lags && i == 4) -> view[i] = h; disk[i] = next_disk :: else fi }
     log_holders = h; log_disk = next_disk
  :: else
  fi
}

inline order(lags) { next_disk = NEW; next = log_holders; commit(lags, next); ordered = log_disk == NEW }

inline hand_over(lags) {
  next_disk = log_disk; next = log_holders + 1; commit(lags, next);
  fenced_hands_over_nothing = !fenced || log_holders != next; assert(fenced_hands_over_nothing)
}

inline stamp() {
  next_disk = log_disk; next = log_holders + STAMP; commit(false, next)
}

/* Five machines that agree on the holders h, and hear each other, form a cell whatever their disks lack. */
inline form(h) {
  count = 0; blank = 0; unheard = 0;
  EACH(i) {
    if
    :: HOLDS(i, h) && view[i] == h -> count++; blank = blank + (disk[i] == BLANK)
    :: !HOLDS(i, h) && i >= 5 && view[i] != h -> unheard++
    :: else
    fi
  }
#ifndef AWAITS_NO_SPARE
  count = (blank >= 3 && unheard > 1 -> 0 : count);
#endif
  no_second_cell = count < 5 || h == log_holders || restored; assert(no_second_cell)
}

#define me _pid

active [M] proctype machine() {
end:
  do
  :: d_step { view[0] > view[me] && BELIEVES(me, 0) -> take(me, view[0]) }
  :: d_step { view[2] > view[me] && BELIEVES(me, 2) -> take(me, view[2]) }
  :: d_step { view[4] > view[me] && BELIEVES(me, 4) -> take(me, view[4]) }
  :: d_step { view[5] > view[me] && BELIEVES(me, 5) -> take(me, view[5]) }
  :: d_step { view[6] > view[me] && BELIEVES(me, 6) -> take(me, view[6]) }
#ifdef GOES_BACK
  :: d_step { view[me] > 0 && view[0] + view[1] + view[2] + view[3] + view[4] == 0 -> take(me, 0) }
#endif
  /* It catches up. */
  :: d_step { HOLDS(me, log_holders) && view[me] == log_holders && disk[me] < log_disk ->
       count_whole(); disk[me] = (count >= 3 -> log_disk : disk[me]) }
  /* It loses its disk. Two holders may lack theirs, and any number of other machines. */
  :: d_step { !restored && disk[me] != BLANK ->
       count_whole(); if :: count > 3 || !HOLDS(me, log_holders) -> disk[me] = BLANK; view[me] = 0 :: else fi }
  :: d_step { me < 2 && !HOLDS(me, view[me]) && disk[me] != BLANK && PROVED(me) ->
       nothing_needed_is_erased = disk[me] <= log_disk; assert(nothing_needed_is_erased); disk[me] = BLANK }
  /* A whole holder that is behind must be able to hear of that from any other. */
  :: d_step { !restored && WHOLE(me) && view[me] < log_holders ->
       count = 0; EACH(j) { count = count + (WHOLE(j) && view[j] == log_holders && !BELIEVES(me, j)) }
       three_serve = count < 2; assert(three_serve) }
  od
}

/* The last three of the first five are vouched for on old disks. The other machines keep what they have, and may speak at any time. */
inline restore(witnessed) {
  for (i : 2 .. 4) { disk[i] = OLD; view[i] = 0 }
  restored = true; fenced = witnessed; log_holders = 0; log_disk = OLD
}

active proctype cell() {
end:
  do
  :: d_step { !ordered && !restored -> order(false) }
  :: d_step { !ordered && !restored -> order(true) }
  :: d_step { log_holders % STAMP < 2 && MAY_HAND_OVER -> hand_over(false) }
  :: d_step { log_holders % STAMP < 2 && MAY_HAND_OVER -> hand_over(true) }
  :: d_step { form(0) }
  :: d_step { ordered && !restored -> restore(true) }
  :: d_step { ordered && !restored -> restore(false) }
  /* A cell goes by later holders that it hears of, and is fenced by them. */
  :: d_step { restored && !format_13 && view[2] > log_holders -> log_holders = view[2]; fenced = true; lifted = false }
  :: d_step { fenced && log_holders < STAMP && view[2] + view[3] + view[4] == 3 * log_holders ->
#ifdef NO_STAMP
       fenced = false; lifted = true
#else
       stamp(); fenced = log_holders < STAMP; lifted = !fenced
#endif
     }
  /* Format 13 lifted a fence with no stamp. The first entry after the upgrade gives it. */
  :: d_step { fenced && log_holders == 0 -> fenced = false; lifted = true; format_13 = true }
  :: d_step { format_13 && view[2] + view[3] + view[4] == 3 * log_holders ->
#ifdef NO_STAMP_AT_UPGRADE
       format_13 = false
#else
       stamp(); format_13 = log_holders < STAMP
#endif
     }
#ifdef WITNESS
  :: d_step { lifted && log_holders == STAMP + 1 && disk[0] == BLANK -> never_recovers = false; assert(never_recovers) }
#endif
  od
}
