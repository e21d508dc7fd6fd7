/* Two finishes whose losing keep-bests are confirmed beside their commits. Not built yet: journal/requests/one-round-finish.md
 * has the design.
 *
 * The jobs are on shard J and the best tuple on B. Anyone may lower or raise it at any time, and B never waits for J.
 * A gateway's copy of the tuple may be of any age. J logs each keep-best as a message with a ticket, and as it proposes
 * that, its leader asks B to waive the ticket. B's leader compares the copy's version when it proposes the waiver. Either
 * proposal may be lost with its leader, and a deposed leader may still answer. A call that was sent may arrive at any later
 * time, and nobody retries a finish. The first finish also claims a job that reads the best tuple at any time after its proposal.
 *
 * Checked: a committed keep-best takes effect once, between its finish's start and its acknowledgement.
 * One that is not committed has no effect. The claim's read comes after its own finish's keep-best.
 *
 * Broken variants (define one):
 *   TRUST_COPY       J acknowledges without a waiver
 *   NO_VERSION       B waives without comparing the version
 *   BY_VALUE         B waives whatever loses to the tuple that it has now
 *   UNLOGGED         B's leader keeps waivers in its memory, and logs them ahead of the next change to the tuple
 *   ON_PROPOSAL      J trusts a waiver that B has only proposed
 *   BY_POSITION      a ticket is the place in the outbox that its message is expected to get
 *   PRUNE_UNSKIPPED  B forgets the waivers of dropped messages without moving its count past them
 *   PRUNE_BY_TERM    a new leader of J has B forget all earlier waivers
 *   DELIVERY_AHEAD   B's leader proposes a waiver behind a delivery of its message
 *   KEEP_EARLY_READ  the claim's early read is used although the keep-best was not waived
 * REACH asserts that a good ending cannot happen, so it must fail too.
 */
#define NF 2
#ifndef WRITES
#define WRITES 3
#endif
#define BIT(i)      (1 << (i))
#define HAS(set, i) ((set) >> (i) & 1)

mtype = { proposed, committed, lost };

/* In B's log. A finish's score beats the tuple only while that is low. */
bool low;
byte version, received, waived;

/* In J's log. Messages are numbered from 1, and those up to `dropped` have left the outbox. */
mtype entry[NF];
byte ticket[NF], number[NF], loses_at[NF], posted, dropped;

/* In the leaders' memory: `own` and `judged` are sets of finishes, and `remembered` is one of tickets. */
byte own, arrived;                /* J's */
byte judged, remembered;          /* B's */

/* In the network. */
byte delivery_sent, grant_sent, prune_tickets, prune_through;

/* In the gateway. */
byte copy;
bool has_read;

/* For the checks, and to bound the search. */
byte started, acknowledged, applied, could_lose, writes, elections;
bool read_is_good;

inline change(to) {
  low = to; version++; waived = waived | remembered;
  could_lose = could_lose | (low -> 0 : started & ~acknowledged)
}

#define TOOK_EFFECT HAS(applied | could_lose, f)
#define IS_SETTLED(f) (entry[f] == lost || entry[f] == committed && number[f] <= dropped)
#ifdef PRUNE_BY_TERM
#define PRUNED(f) ((IS_SETTLED(f) || entry[f] && !HAS(own, f)) << ticket[f])
#else
#define PRUNED(f) (IS_SETTLED(f) << ticket[f])
#endif

active proctype world() {
  do
  :: d_step { writes < WRITES -> writes++; change(!low) }
  :: d_step { !low -> copy = version }
  :: d_step { judged = 0; remembered = 0 }                                  /* B has a new leader. */
  :: d_step { elections == 0 -> elections++; own = 0; arrived = dropped }  /* So has J. */
  :: d_step { received > arrived -> arrived = received }
  :: d_step { arrived > received -> received = arrived }                    /* J has B skip those that it did not send. */
  :: d_step { dropped = arrived }
  :: d_step { prune_tickets = PRUNED(0) | PRUNED(1); prune_through = dropped }
  :: d_step { waived = waived & ~prune_tickets;
#ifndef PRUNE_UNSKIPPED
       received = (prune_through > received -> prune_through : received)
#endif
     }
  od
}

#if defined(NO_VERSION)
#define MAY_WAIVE true
#elif defined(BY_VALUE)
#define MAY_WAIVE (!low)
#else
#define MAY_WAIVE (version == loses_at[f])
#endif
#if defined(TRUST_COPY)
#define IS_GRANTED true
#elif defined(ON_PROPOSAL)
#define IS_GRANTED HAS(grant_sent | judged, f)
#else
#define IS_GRANTED HAS(grant_sent, f)
#endif
#ifdef DELIVERY_AHEAD
#define IS_BEHIND_WAIVER false
#else
#define IS_BEHIND_WAIVER HAS(judged, f)
#endif
#ifdef KEEP_EARLY_READ
#define USES_EARLY_READ has_read
#else
#define USES_EARLY_READ (has_read && IS_GRANTED)
#endif

active [NF] proctype finish() {
  byte f = _pid - 1;
  /* A new leader proposes nothing until the old one's entries are decided. */
  d_step { f == 0 || entry[0] && (entry[0] != proposed || HAS(own, 0)) ->
    started = started | BIT(f); could_lose = could_lose | !low << f;
    entry[f] = proposed; own = own | BIT(f); loses_at[f] = copy;
#ifdef BY_POSITION
    ticket[f] = (f == 1 && entry[0] != lost)
#else
    ticket[f] = f
#endif
  };
  do
  /* On J. */
  :: d_step { entry[f] == proposed && (f == 0 || entry[0] != proposed) -> entry[f] = committed; posted++; number[f] = posted }
  :: d_step { entry[f] == proposed && !HAS(own, f) -> entry[f] = lost }
  :: d_step { number[f] > dropped -> delivery_sent = delivery_sent | BIT(f) }
  :: d_step { IS_GRANTED && number[f] == arrived + 1 -> arrived++ }     /* It need not be sent. */
  :: d_step { entry[f] == committed && !HAS(acknowledged, f) && (IS_GRANTED || number[f] <= received) ->
       assert(TOOK_EFFECT);
       assert(f > 0 || !USES_EARLY_READ || read_is_good);
       acknowledged = acknowledged | BIT(f) }
  :: entry[f] == committed && (number[f] <= dropped || number[f] <= received) && !TOOK_EFFECT -> assert(false)

  /* On B. */
  :: d_step { MAY_WAIVE -> judged = judged | BIT(f) }
  :: d_step { HAS(judged, f) -> judged = judged & ~BIT(f); grant_sent = grant_sent | BIT(f);
#ifdef UNLOGGED
       remembered = remembered | BIT(ticket[f])
#else
       waived = waived | BIT(ticket[f])
#endif
     }
  :: d_step { HAS(delivery_sent, f) && number[f] == received + 1 && !IS_BEHIND_WAIVER -> received++;
       if
       :: !HAS(waived | remembered, ticket[f]) && low ->
          assert(!HAS(acknowledged | applied, f));
          applied = applied | BIT(f); change(false); read_is_good = read_is_good && f > 0
       :: else
       fi }
  :: d_step { f == 0 && !has_read && !HAS(acknowledged, f) -> has_read = true; read_is_good = TOOK_EFFECT }
#ifdef REACH
  /* The first finish had one round and no delivery. The second had the same stale copy, and has won. */
  :: acknowledged == 3 && has_read && !HAS(delivery_sent, 0) && applied == 2 && loses_at[1] == 0 -> assert(false)
#endif
  od
}
