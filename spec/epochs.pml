/*
 * One lane of calls, on its way through shims to an outside system that never
 * drops a duplicate. README.md says what is abstracted and what each flag does.
 *
 * Every message is a fact that stays true, and may be acted on at any later time
 * or never. That covers loss, delay, repetition, reordering, pauses and crashes.
 */

#ifndef CALLS
#define CALLS 2      /* in the lane, in position order */
#endif
#ifndef SESSIONS
#define SESSIONS 3   /* a session is one shim process on one connection */
#endif
#define ATTEMPTS 2   /* for each call */
#define IDS (CALLS * ATTEMPTS)
#define BIT(i) (1 << (i))
#define EACH_CALL(test) (test(0) && test(1) && (CALLS < 3 || test(2 % CALLS)))

/* The engine: the state that the log's entries lead to. */
mtype = { unbound, bound, doubted, answered };
mtype state[CALLS] = unbound;
byte attempt[CALLS], epoch_of[CALLS], number_of[CALLS];
byte epoch;                   /* the last one */
bool open;
byte nonce[SESSIONS + 1];     /* of each epoch, which here is its session */
byte numbers[SESSIONS + 1];   /* how many calls each epoch has bound */
byte votes[(SESSIONS + 1) * IDS];
byte settles;                 /* ids for which one was asked */
#define ID(c) ((c) * ATTEMPTS + attempt[c])
#define VOTE(e, n) votes[(e) * IDS + (n)]
#define UNANSWERED(c) (state[c] == bound || state[c] == doubted)

/* The shims, and the bytes that they have sent. */
byte claimed[SESSIONS];       /* the epoch that it asks for; 0 until it connects */
byte forwarded[SESSIONS];
bool closing[SESSIONS];
byte taken[SESSIONS];         /* which of those the system has read, by number */

/* The outside system, and its operator. */
byte performed, voided;       /* ids */
byte done;                    /* calls performed */
bool cut[SESSIONS];           /* the connection ended with a restart */
byte listed, attested;        /* ids: the doubts, before and after a restart */

bool at_most_once = true, lane_order = true, never_finishes = true;

inline unbind(c) {
  state[c] = unbound; attempt[c]++; epoch_of[c] = 0; number_of[c] = 0
}

inline close_epoch() {
  open = false;
  for (i : 0 .. CALLS - 1) {
    if
#ifdef CLOSE_VOIDS
    :: UNANSWERED(i) -> unbind(i)
#else
    :: state[i] == bound -> state[i] = doubted
#endif
    :: else
    fi
  }
  i = 0
}

/* Close{epoch, nonce, forwarded} reaches the log. */
inline apply_close(s) {
  if
  :: claimed[s] == epoch + 1 ->  /* it overtook its Open */
     close_epoch(); epoch++; nonce[epoch] = s
#ifdef CLOSE_BY_ANYONE
  :: claimed[s] <= epoch ->
#else
  :: claimed[s] <= epoch && nonce[claimed[s]] == s ->
#endif
     for (i : 0 .. CALLS - 1) {
       if
       :: UNANSWERED(i) && epoch_of[i] == claimed[s] && number_of[i] > forwarded[s] -> unbind(i)
       :: else
       fi
     }
     i = 0;
     if
     :: claimed[s] == epoch -> close_epoch()
     :: else
     fi
  :: else
  fi
}

inline arrive(s, n) {
  taken[s] = taken[s] | BIT(n);
  i = VOTE(claimed[s], n);
  if
  :: voided & BIT(i)
  :: else ->
     at_most_once = (i / ATTEMPTS >= done); assert(at_most_once);
     lane_order = (i / ATTEMPTS <= done); assert(lane_order);
     performed = performed | BIT(i);
     done = (i / ATTEMPTS == done -> done + 1 : done)
  fi;
  i = 0
}

#ifdef NO_NONCE
#define OWNS(s) true
#else
#define OWNS(s) (nonce[claimed[s]] == s)
#endif

#ifdef UNORDERED
#define CAN_ARRIVE(n) (n < forwarded[me] && !cut[me] && !(taken[me] & BIT(n)))
#else
#define CAN_ARRIVE(n) (n < forwarded[me] && !cut[me] && taken[me] == BIT(n) - 1)
#endif

active [SESSIONS] proctype shim() {
#define me _pid
  byte i;
  /* It connects, and asks for the epoch after one that it has heard of. */
end_unborn:
  atomic { me == 0 || claimed[(me + SESSIONS - 1) % SESSIONS] -> select(i : 0 .. epoch); claimed[me] = i + 1; i = 0 }
end:
  do
  :: d_step { claimed[me] == epoch + 1 ->  /* its Open wins the compare-and-swap */
       close_epoch(); epoch++; nonce[epoch] = me; open = true }
  :: d_step { OWNS(me) && !closing[me] && forwarded[me] < numbers[claimed[me]] -> forwarded[me]++ }
  :: closing[me] = true
  :: d_step { closing[me] -> apply_close(me) }
#ifdef FORWARD_AFTER_CLOSE
  :: closing[me] = false
#endif
#ifdef RESUME_FROM_DISK
  :: d_step { forwarded[me] > 0 -> forwarded[me] = 0; taken[me] = 0 }
#endif
#ifdef RECONNECT_IN_EPOCH
  :: cut[me] = false
#endif
  /* Its bytes arrive, whether or not it still lives. */
  :: d_step { CAN_ARRIVE(0) -> arrive(me, 0) }
  :: d_step { CAN_ARRIVE(1) -> arrive(me, 1) }
  :: d_step { CAN_ARRIVE(2) -> arrive(me, 2) }
  :: d_step { CAN_ARRIVE(3) -> arrive(me, 3) }
  :: d_step { CAN_ARRIVE(4) -> arrive(me, 4) }
  :: d_step { CAN_ARRIVE(5) -> arrive(me, 5) }
  od
}

#define this (_pid - SESSIONS)

#if defined(UNORDERED) && !defined(PIPELINE_UNORDERED)
#define WENT_FIRST(c) (c >= this || state[c] == answered)
#else
#define WENT_FIRST(c) (c >= this || state[c] != unbound)
#endif

/* Closing an epoch puts its calls in doubt, so this also covers older epochs. */
#if defined(BIND_ACROSS_EPOCHS)
#define CLEAR(c) (state[c] != doubted || epoch_of[c] != epoch)
#elif defined(BIND_PAST_DOUBT)
#define CLEAR(c) (!UNANSWERED(c) || epoch_of[c] == epoch)
#else
#define CLEAR(c) (state[c] != doubted)
#endif

#define NOT_LATER_UNANSWERED(c) (c <= this || !UNANSWERED(c))
#define NOT_LATER_PERFORMED(c) (c <= this || state[c] != answered)
#ifdef SETTLE_IN_ANY_ORDER
#define MAY_SETTLE true
#else
#define MAY_SETTLE (EACH_CALL(NOT_LATER_UNANSWERED) || !EACH_CALL(NOT_LATER_PERFORMED))
#endif

active [CALLS] proctype call() {
end:
  do
  :: d_step { state[this] == unbound && attempt[this] < ATTEMPTS && open && EACH_CALL(WENT_FIRST) && EACH_CALL(CLEAR) ->
       VOTE(epoch, numbers[epoch]) = ID(this); numbers[epoch]++;
       state[this] = bound; epoch_of[this] = epoch; number_of[this] = numbers[epoch] }
  :: d_step { state[this] == bound -> state[this] = doubted }  /* its time is up */
  /* A reply, by way of the shim, a settle or the action log. */
  :: d_step { UNANSWERED(this) && performed & BIT(ID(this)) ->
       state[this] = answered; epoch_of[this] = 0; number_of[this] = 0 }
#ifdef RECONCILE
  :: d_step { state[this] == doubted && attested & ~performed & BIT(ID(this)) -> unbind(this) }
#else
  :: d_step { state[this] == doubted && MAY_SETTLE -> settles = settles | BIT(ID(this)) }
  :: d_step { UNANSWERED(this) && voided & BIT(ID(this)) -> unbind(this) }
  /* The system takes a settle, however old. */
  :: d_step { settles & ~performed & BIT(this * ATTEMPTS) -> voided = voided | BIT(this * ATTEMPTS) }
  :: d_step { settles & ~performed & BIT(this * ATTEMPTS + 1) -> voided = voided | BIT(this * ATTEMPTS + 1) }
#endif
#ifdef WITNESS
  :: d_step { this == CALLS - 1 && state[this] == answered && attempt[0] > 0 && epoch > 1 ->
       never_finishes = false; assert(never_finishes) }
#endif
  od
}

active proctype leader() {
  byte i;
end:
  do
  :: d_step { open -> close_epoch() }
  od
}

#ifdef RECONCILE
/* Lists the doubts, restarts the system, and only then reads its log. */
active proctype operator() {
  byte i;
  d_step {
    for (i : 0 .. CALLS - 1) { listed = (state[i] == doubted -> listed | BIT(ID(i)) : listed) }
    i = 0
  }
  d_step {
#ifndef NO_RESTART
    for (i : 0 .. SESSIONS - 1) { cut[i] = (claimed[i] != 0) }
#endif
    i = 0; attested = listed; listed = 0
  }
}
#endif
