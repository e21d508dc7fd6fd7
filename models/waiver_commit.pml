/* A follower learns that a waiver is committed, a round trip before its leader could say so. Not built yet:
 * journal/requests/one-round-finish.md has the design.
 *
 * This is one place in a Raft group's log. Node 0, as a leader, proposes the waiver there, and tells node 1 once it has
 * synced it. That notice may arrive at any later time. Node 1 trusts the waiver if its own replica has synced the same
 * entry, and is still in that term. Other leaders propose other entries. Any node may crash and lose what it has
 * not synced, and a deposed leader need not know. A leader sends an entry before it has synced it.
 *
 * Checked: every later leader has a trusted waiver, and there was no later leader when it was proposed. So its
 * leader compared the version with all that had been acknowledged.
 *
 * Broken variants (define one):
 *   LEADER_ALONE     node 1 does not look at its own replica
 *   LEADER_UNSYNCED  the notice leaves before the leader's sync
 *   OWN_UNSYNCED     node 1 does not wait for its own
 *   ANY_ENTRY        it does not compare the entry's term
 *   ANY_TERM         it may have the entry from a later leader
 *   N=5              the group has five voters
 * REACH asserts that a good ending cannot happen, so it must fail too.
 */
#ifndef N
#define N 3
#endif
#ifndef TERMS
#define TERMS 5
#endif
#define HAS(set, i) ((set) >> (i) & 1)

/* An entry is known by its term, and 0 is none. */
byte term[N], entry[N], synced[N];
bool leads[N];

byte waiver, notice;
bool trusted;

/* For the checks only. */
byte latest_term;
bool was_deposed, lacked;

#define VOTES(v) (!HAS(voters, v) || v < N && term[v % N] <= latest_term && entry[v % N] == synced[v % N] && synced[v % N] <= synced[n])
#define SIZE(s)  (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4))
#define APPEND_FROM(l) d_step { l < N && l != n && leads[l % N] && term[l % N] >= term[n] && entry[l % N] -> \
                                term[n] = term[l % N]; leads[n] = false; entry[n] = entry[l % N] }
#define HEAR_FROM(l)   d_step { l < N && term[l % N] > term[n] -> term[n] = term[l % N]; leads[n] = false }

active [N] proctype node() {
  byte n = _pid, voters, i;
  do
  :: atomic { latest_term < TERMS ->
       select(voters : 1 .. (1 << N) - 1);
       if
       :: HAS(voters, n) && 2 * SIZE(voters) > N && VOTES(0) && VOTES(1) && VOTES(2) && VOTES(3) && VOTES(4) ->
          latest_term++;
          for (i : 0 .. N - 1) {
            if :: HAS(voters, i) -> term[i] = latest_term; leads[i] = i == n :: else fi
          };
          lacked = lacked || waiver && entry[n] != waiver
       :: else
       fi;
       voters = 0; i = 0 }
  :: d_step { leads[n] && !entry[n] -> entry[n] = term[n] }
  :: d_step { leads[n] && !entry[n] && n == 0 && !waiver ->
       entry[n] = term[n]; waiver = term[n]; was_deposed = latest_term > term[n] }
  :: APPEND_FROM(0) :: APPEND_FROM(1) :: APPEND_FROM(2) :: APPEND_FROM(3) :: APPEND_FROM(4)
  :: HEAR_FROM(0) :: HEAR_FROM(1) :: HEAR_FROM(2) :: HEAR_FROM(3) :: HEAR_FROM(4)
  :: d_step { synced[n] = entry[n] }
  :: d_step { entry[n] = synced[n]; leads[n] = false }      /* a crash */
  od
}

#ifdef LEADER_UNSYNCED
#define LEADER_HAS_IT (entry[0] == waiver)
#else
#define LEADER_HAS_IT (synced[0] == waiver)
#endif
#if defined(LEADER_ALONE)
#define FOLLOWER_HAS_IT true
#elif defined(OWN_UNSYNCED)
#define FOLLOWER_HAS_IT (term[1] == notice && entry[1] == notice)
#elif defined(ANY_ENTRY)
#define FOLLOWER_HAS_IT (term[1] == notice && synced[1])
#elif defined(ANY_TERM)
#define FOLLOWER_HAS_IT (synced[1] == notice)
#else
#define FOLLOWER_HAS_IT (term[1] == notice && synced[1] == notice)
#endif

active proctype caller() {
  do
  :: d_step { waiver && leads[0] && term[0] == waiver && LEADER_HAS_IT -> notice = waiver }
  :: d_step { notice && FOLLOWER_HAS_IT -> trusted = true }
  :: trusted && (was_deposed || lacked) -> assert(false)
#ifdef REACH
  :: trusted && waiver > 1 && leads[2] && term[2] > waiver -> assert(false)
#endif
  od
}
