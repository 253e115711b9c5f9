/*
 * Five Raft replicas, some of which come back with an empty or an old disk.
 * README.md says what is abstracted and what each flag does.
 *
 * Nothing here names a replica: "the candidate has my vote" is kept with the
 * voter, and survives the loss of its disk. So the replicas can be sorted after
 * every step, which makes the search up to 120 times smaller.
 */

#define N 5
#ifndef TERMS
#define TERMS 2      /* term 1 starts with a leader */
#endif
#ifndef PER_TERM
#define PER_TERM 1   /* entries that a leader may write; the last term's writes none */
#endif
#ifndef CAMPAIGNS
#define CAMPAIGNS 2  /* under way at a time; at most 3 */
#endif
#ifndef LOSSES
#define LOSSES 2     /* of disks in all, and never more than two at a time */
#endif
#ifdef ONE_ROUND
#define ROUNDS 1
#else
#define ROUNDS 2
#endif

/*
 * Entries are numbered from 1 by term and then by index. A log is named by its
 * last entry, so Raft's "at least as up to date" is >=.
 */
#define ENTRIES ((TERMS - 1) * PER_TERM)  /* at most 4 */
#define TERM_OF(e) (((e) + PER_TERM - 1) / PER_TERM)
#define BIT(i) (1 << (i))
#define OF_TERM(t) ((BIT(PER_TERM) - 1) << (((t) - 1) * PER_TERM + 1))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HAS(sets, r, k) (sets[r] >> (k) & 1)
#define COUNT(sets, k) (HAS(sets, 0, k) + HAS(sets, 1, k) + HAS(sets, 2, k) + HAS(sets, 3, k) + HAS(sets, 4, k))
#define me _pid

byte holds[5];            /* the entries of each log; 0 if not yet written */
byte committed;           /* entries */
byte elected;             /* terms */
byte lacked[TERMS + 1];   /* the earlier terms' entries that each term's leader lacked */
byte asked_term[4], asked_last[4];  /* the vote request of each campaign under way, from 1 */
byte losses;

/* Each replica's disk. */
byte term[N] = 1, last[N];
bool voted[N];

/* Its memory. */
bool leads[N], stands[N];
byte lost[N];             /* 0 if trusted, else which of the two lost disks it has */

/* What it has sent, which outlives both. */
byte campaign[N];         /* its own */
byte backed[N];           /* campaigns */
byte acked[N];            /* entries whose leader still counts */
byte owes[N];             /* polls that it has yet to answer */
byte skipped[N];          /* polls that leave it out, under THREE_PEERS */

/* Under LEARNER, one replica counts its peers' syncs, and needs no commit notice. */
bool learner[N];
byte told[N];             /* entries whose sync it has told the learner of, which outlives its disk */

/* The memory of the replica with lost disk 1 or 2. */
byte rejoins[3];          /* entries that carry its nonce */
byte rounds[3];           /* of its poll, begun */
bool floored[3];
byte floor_term[3], floor_last[3];
#define mine lost[me]

bool committed_kept = true, one_leader_a_term = true, never_recovers = true;
byte i, j, spare;  /* scratch, cleared by sort */

#define KEY(r) (lost[r] << 29 | learner[r] << 28 | told[r] << 23 | \
  leads[r] << 23 | stands[r] << 22 | campaign[r] << 20 | term[r] << 18 | last[r] << 15 | \
  voted[r] << 14 | backed[r] << 10 | acked[r] << 5 | owes[r] << 2 | skipped[r] >> 1)
#define SWAP(field) spare = field[j]; field[j] = field[j + 1]; field[j + 1] = spare

inline sort() {
  j = 0;
  do
  :: j == N - 1 -> break
  :: j < N - 1 && KEY(j) <= KEY(j + 1) -> j++
  :: else ->
     SWAP(term); SWAP(last); SWAP(voted); SWAP(leads); SWAP(stands); SWAP(lost);
     SWAP(campaign); SWAP(backed); SWAP(acked); SWAP(owes); SWAP(skipped); SWAP(learner); SWAP(told);
     j = MAX(j, 1) - 1
  od;
  i = 0; j = 0; spare = 0
}

inline check_committed() {
  for (j : 2 .. TERMS) { committed_kept = !(committed & lacked[j]); assert(committed_kept) }
}

inline stop_counting(entries) {
  for (j : 0 .. N - 1) { acked[j] = acked[j] & ~(entries) }
}

/*
 * A vote counts only for the run of the process that asked for it. Otherwise a
 * candidate that lost its disk, and stands in the same term again, can be elected
 * with a vote that the voter has forgotten too, and has since given to another.
 */
inline end_campaign(r) {
#ifndef STALE_VOTES
  for (j : 0 .. N - 1) { backed[j] = backed[j] & ~BIT(campaign[r]) }
  asked_term[campaign[r]] = 0; asked_last[campaign[r]] = 0; campaign[r] = 0;
#endif
  stands[r] = false
}

inline step_down() {
  if
  :: leads[me] -> stop_counting(OF_TERM(term[me]))
  :: else
  fi;
  leads[me] = false; end_campaign(me)
}

inline adopt(t) {
  if
  :: t > term[me] -> step_down(); term[me] = t; voted[me] = false
  :: else
  fi
}

#if defined(OLD_DISK_VOTES)
#define MAY_BACK(t, log) true
#elif defined(NO_LOG_FLOOR)
#define MAY_BACK(t, log) (!mine || floored[mine] && t > floor_term[mine])
#else
#define MAY_BACK(t, log) (!mine || floored[mine] && t > floor_term[mine] && log >= floor_last[mine])
#endif

#define FREE_CAMPAIGN (!asked_term[1] -> 1 : (!asked_term[2] -> 2 : (!asked_term[3] -> 3 : 4)))
#define CAN_STAND (elected && term[me] < TERMS && FREE_CAMPAIGN <= CAMPAIGNS && MAY_BACK(term[me] + 1, last[me]))

inline stand() {
  step_down(); term[me]++; voted[me] = true; stands[me] = true;
  campaign[me] = (asked_term[campaign[me]] == term[me] -> campaign[me] : FREE_CAMPAIGN);
  asked_term[campaign[me]] = term[me]; asked_last[campaign[me]] = last[me];
  back(campaign[me])
}

#define CAN_VOTE(c) ((asked_term[c] > term[me] || asked_term[c] == term[me] && !voted[me]) && \
  asked_last[c] >= last[me] && MAY_BACK(asked_term[c], asked_last[c]))

inline vote(c) { adopt(asked_term[c]); voted[me] = true; back(c) }

inline back(c) {
  backed[me] = backed[me] | BIT(c);
  for (i : 0 .. N - 1) {
    if
    :: stands[i] && COUNT(backed, campaign[i]) >= 3 -> win(i)
    :: else
    fi
  }
}

inline win(r) {
#ifndef WEAKENED
  one_leader_a_term = !(elected & BIT(term[r])); assert(one_leader_a_term);
#endif
  end_campaign(r); leads[r] = true; elected = elected | BIT(term[r]);
  lacked[term[r]] = lacked[term[r]] | (BIT((term[r] - 1) * PER_TERM + 1) - 2) & ~holds[last[r]];
  check_committed()
}

#define NEXT_ENTRY (TERM_OF(last[me]) == term[me] -> last[me] + 1 : (term[me] - 1) * PER_TERM + 1)
#define CAN_WRITE (leads[me] && term[me] < TERMS && TERM_OF(NEXT_ENTRY) == term[me])

/* A trusted replica tells the learner of each sync, if its log then ends in its own term. */
inline tell() {
#ifdef LEARNER
  told[me] = (mine -> told[me] : told[me] | holds[last[me]] & OF_TERM(term[me]))
#else
  skip
#endif
}

#define CAN_LEARN(e) (learner[me] && !mine && TERM_OF(e) == term[me] && HAS(told, me, e) && holds[last[me]] & BIT(e) && \
  COUNT(told, e) >= 3 && !(committed & BIT(e)))

inline learn(e) { committed = committed | holds[e]; check_committed() }

/* Every entry serves as the rejoin entry of whoever has lost a disk by then. */
inline write() {
  i = NEXT_ENTRY; holds[i] = holds[last[me]] | BIT(i); last[me] = i; acked[me] = acked[me] | BIT(i); tell();
  for (j : 0 .. N - 1) { rejoins[lost[j]] = (lost[j] -> rejoins[lost[j]] | BIT(i) : 0) }
}

/* A suspect acknowledges only what is committed already, which counts for nothing. */
#ifdef SUSPECT_ACKS
#define ACKS true
#else
#define ACKS (!mine || floored[mine])
#endif

/* An append may arrive at any time, even after its leader is gone. */
#define CAN_APPEND(e) (holds[e] && TERM_OF(e) >= term[me])

inline append(e) {
  adopt(TERM_OF(e)); end_campaign(me); voted[me] = false; last[me] = MAX(last[me], e); tell();
  for (i : 1 .. e) {
    acked[me] = (ACKS && TERM_OF(i) == term[me] && COUNT(acked, i) -> acked[me] | BIT(i) : acked[me]);
    if
    :: COUNT(acked, i) == 3 -> stop_counting(BIT(i)); committed = committed | holds[i]
    :: else
    fi
  }
  check_committed()
}

/* A suspect with a floor may be relayed entries that follow its last, at any later time. It acknowledges none. */
#define EXTENDS(e) (!last[me] || holds[e] & BIT(last[me]))
#define CAN_TAKE(e) (holds[e] && e != last[me] && TERM_OF(e) <= term[me] && mine && floored[mine] && !leads[me] && EXTENDS(e))

inline take_relayed(e) { end_campaign(me); last[me] = e }

/* Once the learner has answered a poll, it counts nothing that the asker sent before its loss. */
inline report(r, poll) {
#if defined(LEARNER) && !defined(STALE_SYNCS)
  d_step { for (j : 0 .. N - 1) { told[j] = (learner[r] && lost[j] == poll -> 0 : told[j]) } j = 0 }
#endif
  floor_term[poll] = MAX(floor_term[poll], term[r]); floor_last[poll] = MAX(floor_last[poll], last[r])
}

inline forget_poll() {
  rejoins[mine] = 0; rounds[mine] = 0; floored[mine] = false; floor_term[mine] = 0; floor_last[mine] = 0;
  for (j : 0 .. N - 1) { owes[j] = owes[j] & ~BIT(mine); skipped[j] = skipped[j] & ~BIT(mine) }
}

/* Sorting puts the lost disks last. */
#define CAN_LOSE (elected && losses < LOSSES && (mine || !lost[N - 2]))

/* The disk goes back to log e, or is empty if e is 0. */
inline lose_disk(e) {
  losses++; mine = (mine -> mine : (lost[N - 1] == 1 -> 2 : 1));
  d_step { step_down(); forget_poll(); last[me] = e; term[me] = MAX(1, TERM_OF(e)); voted[me] = false }
  for (i : 1 .. 2) {
    if
    :: HAS(owes, me, i) -> report(me, i); owes[me] = owes[me] & ~BIT(i)
    :: !HAS(owes, me, i) || losses < LOSSES
    fi
  }
  skip
}

#define OWES_AS_LEARNER(r, poll) (learner[r] & HAS(owes, r, poll))
#define LEARNER_OWES(p) (OWES_AS_LEARNER(0, p) + OWES_AS_LEARNER(1, p) + OWES_AS_LEARNER(2, p) + OWES_AS_LEARNER(3, p) + OWES_AS_LEARNER(4, p))

/*
 * What a peer would report only grows until it loses its disk, and a lower floor
 * only allows more. So a round begins as early as it can, and a peer answers
 * either at once or just after a later loss: no other timing can do worse.
 * But the learner gives something up by answering, so it may answer at any time.
 */
inline begin_round(r) {
  for (peer : 0 .. N - 1) {
    if
    :: HAS(skipped, peer, lost[r])
    :: !HAS(skipped, peer, lost[r]) -> report(peer, lost[r])
    :: peer != r && (learner[peer] || COUNT(owes, lost[r]) - LEARNER_OWES(lost[r]) < LOSSES - losses) ->
       owes[peer] = owes[peer] | BIT(lost[r])
#ifdef THREE_PEERS
    :: peer != r && !rounds[lost[r]] && !COUNT(skipped, lost[r]) -> skipped[peer] = skipped[peer] | BIT(lost[r])
#endif
    fi
  }
  peer = 0; rounds[lost[r]]++
}

#define ROUND_DUE(r) (lost[r] && rounds[lost[r]] < ROUNDS && !COUNT(owes, lost[r]))
#define POLLED (mine && !floored[mine] && rounds[mine] == ROUNDS && !COUNT(owes, mine))

inline poll() {
  do
  :: ROUND_DUE(N - 1) -> begin_round(N - 1)
  :: !ROUND_DUE(N - 1) && ROUND_DUE(N - 2) -> begin_round(N - 2)
  :: else -> break
  od
}

inline answer_late(p) { report(me, p); owes[me] = owes[me] & ~BIT(p); poll(); skip; d_step { skip; sort() } }

inline take_floor() { adopt(floor_term[mine]); floored[mine] = true }

inline become_trusted() {
#ifdef WITNESS
  never_recovers = !(floored[mine] && lost[N - 2]); assert(never_recovers);
#endif
  forget_poll(); mine = 0
}

active [N] proctype replica() {
  byte peer, old;
end:
  do
#ifdef LEARNER
  :: d_step { me >= N - 2 && !elected -> elected = BIT(1); leads[N - 1] = true; learner[me] = true; sort() }
  :: d_step { CAN_LEARN(1) -> learn(1); sort() }
  :: d_step { CAN_LEARN(2) -> learn(2); sort() }
  :: d_step { CAN_LEARN(3) -> learn(3); sort() }
  :: d_step { CAN_LEARN(4) -> learn(4); sort() }
  :: atomic { OWES_AS_LEARNER(me, 1) -> answer_late(1) }
  :: atomic { OWES_AS_LEARNER(me, 2) -> answer_late(2) }
#else
  :: d_step { me == N - 1 && !elected -> elected = BIT(1); leads[me] = true }
#endif
  :: d_step { CAN_STAND -> stand(); sort() }
  :: d_step { CAN_VOTE(1) -> vote(1); sort() }
  :: d_step { CAN_VOTE(2) -> vote(2); sort() }
  :: d_step { CAN_VOTE(3) -> vote(3); sort() }
  :: d_step { CAN_WRITE -> write(); sort() }
  :: d_step { CAN_APPEND(1) -> append(1); sort() }
  :: d_step { CAN_APPEND(2) -> append(2); sort() }
  :: d_step { CAN_APPEND(3) -> append(3); sort() }
  :: d_step { CAN_APPEND(4) -> append(4); sort() }
  :: d_step { CAN_TAKE(1) -> take_relayed(1); sort() }
  :: d_step { CAN_TAKE(2) -> take_relayed(2); sort() }
  :: d_step { CAN_TAKE(3) -> take_relayed(3); sort() }
  :: d_step { CAN_TAKE(4) -> take_relayed(4); sort() }
  :: atomic { CAN_LOSE ->
       do
       :: old < last[me] -> old++
       :: old == 0 || holds[old] -> break
       od;
       lose_disk(old); d_step { old = 0; sort() }; poll(); skip; d_step { skip; sort() } }
  :: d_step { POLLED -> take_floor(); sort() }
  :: d_step { mine && rejoins[mine] & committed & holds[last[me]] -> become_trusted(); sort() }
  od
}
