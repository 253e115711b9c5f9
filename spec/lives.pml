/*
 * Five names, some of which are given a new machine while the old one may still run.
 * README.md says what is abstracted and what each flag does.
 */

#define N 5
#define M 7  /* machines, of which the last two are new */
#ifdef TWO_REPEATS
#define REPEATS 2
#else
#define REPEATS 3
#endif

#define BIT(i) (1 << (i))
#define COUNT(set) ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1) + (set >> 3 & 1) + (set >> 4 & 1))
#define KNOWS(m, n) known[(m) * N + (n)]
#define LIFE(m) KNOWS(m, name[m])

byte machines = N;
byte name[M] = {0, 1, 2, 3, 4, 0, 0};
byte known[M * N];   /* the highest life of each name that a machine has heard of, and its own */
byte taken[N];       /* the lives that have been claimed, since chance keeps any two apart */
bool claimed[M], counts[M] = {1, 1, 1, 1, 1, 0, 0};
byte repeated[M];    /* the names that have repeated its claim */
byte backed[M];      /* those of them that were trusted then */
bool replaced[M];    /* a later life of its name counts */

bool one_life_counts = true, never_replaces = true;
hidden byte a, b, c, n;

#define SHUNS(m, other) (KNOWS(m, name[other]) > LIFE(other))
#ifdef NO_LISTS_IN_VOTES
#define SHUNNED(m, x, y) SHUNS(x, m)
#else
#define SHUNNED(m, x, y) (SHUNS(x, m) || SHUNS(y, m))
#endif

/* No three make a quorum if one of them, a, has been replaced. b counts the votes. */
inline check() {
  for (a : 0 .. machines - 1) {
    for (b : 0 .. machines - 1) {
      for (c : 0 .. machines - 1) {
        one_life_counts = !(replaced[a] && counts[a] && counts[b] && counts[c] &&
          name[a] != name[b] && name[a] != name[c] && name[b] != name[c] &&
          !SHUNNED(a, b, c) && !SHUNNED(b, a, c) && !SHUNNED(c, b, a));
        assert(one_life_counts)
      }
    }
  }
  skip
}

#ifdef NO_GOSSIP
#define TAKES(n, from) (n == name[from])
#else
#define TAKES(n, from) true
#endif
#ifdef SUSPECTS_BACK
#define BACKS(from) 1
#else
#define BACKS(from) counts[from]
#endif
#ifdef EARLIER_REPEATS
#define HEEDS(m, from) true
#else
#define HEEDS(m, from) !SHUNS(m, from)
#endif

/* One machine may lose power, and then syncs nothing until it counts again. */
#define HUNG 2
#ifdef EARLY_WORD
#define MAY_REPEAT(m, from) true
#else
#define MAY_REPEAT(m, from) (from != HUNG || counts[from] || COUNT(repeated[m]) == N - 2)
#endif

inline forget(m) {
  for (n : 0 .. N - 1) { KNOWS(m, n) = 0 }
  counts[m] = false; claimed[m] = true; repeated[m] = 0; backed[m] = 0
}

inline hear(m, from) {
  for (n : 0 .. N - 1) {
    if
    :: n != name[m] && TAKES(n, from) && KNOWS(from, n) > KNOWS(m, n) ->
       KNOWS(m, n) = KNOWS(from, n);
#ifndef EARLIER_REPEATS
       repeated[m] = repeated[m] & ~BIT(n); backed[m] = backed[m] & ~BIT(n)
#endif
    :: else
    fi
  }
  if
  :: claimed[m] && KNOWS(from, name[m]) == LIFE(m) && HEEDS(m, from) && MAY_REPEAT(m, from) ->
     repeated[m] = repeated[m] | BIT(name[from]); backed[m] = backed[m] | BACKS(from) << name[from]
  :: else
  fi;
  if
  :: COUNT(backed[m]) >= REPEATS || COUNT(repeated[m]) == N - 1 ->
     for (n : 0 .. machines - 1) { replaced[n] = replaced[n] || name[n] == name[m] && counts[n] && LIFE(n) < LIFE(m) }
     for (n : 0 .. machines - 1) { replaced[m] = replaced[m] || name[n] == name[m] && counts[n] && LIFE(n) > LIFE(m) }
     counts[m] = true; claimed[m] = false; repeated[m] = 0; backed[m] = 0;
#ifdef WITNESS
     never_replaces = !counts[M - 1] || !counts[M - 2]; assert(never_replaces);
#endif
     check()
  :: else
  fi
}

#define CAN_CLAIM(m, life) (!counts[m] && !claimed[m] && !(taken[name[m]] & BIT(life)))

inline claim(m, life) { LIFE(m) = life; taken[name[m]] = taken[name[m]] | BIT(life); claimed[m] = true }

#define me _pid
#define CAN_HEAR(from) (me < machines && from < machines && name[from] != name[me])

active [M] proctype machine() {
end:
  do
  :: d_step { me == machines -> machines++ }
  :: d_step { me == machines && me > N -> name[me] = 1; machines++ }
  :: d_step { me < machines && CAN_CLAIM(me, 1) -> claim(me, 1) }
  :: d_step { me < machines && CAN_CLAIM(me, 2) -> claim(me, 2) }
#ifdef UNSYNCED
  :: d_step { me == HUNG && (!counts[me] || machines == N) -> forget(me) }
#endif
  :: d_step { CAN_HEAR(0) -> hear(me, 0) }
  :: d_step { CAN_HEAR(1) -> hear(me, 1) }
  :: d_step { CAN_HEAR(2) -> hear(me, 2) }
  :: d_step { CAN_HEAR(3) -> hear(me, 3) }
  :: d_step { CAN_HEAR(4) -> hear(me, 4) }
  :: d_step { CAN_HEAR(5) -> hear(me, 5) }
  :: d_step { CAN_HEAR(6) -> hear(me, 6) }
  od
}
