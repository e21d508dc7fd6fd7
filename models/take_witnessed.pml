/* A design that is not built: the attempts of a named take are entered with a majority of
 * witnesses, in place of one home shard. See journal/open/1009-named-takes-wait-for-the-home.md.
 *
 * take_named.pml needs only that all gateways agree on each attempt: which shard it goes to,
 * or that the name is closed. So this models that one decision, as a round of Paxos. Two
 * gateways want different values, and may crash. Any message may be late, repeated or lost.
 *
 * Broken variants (define one):
 *   IGNORE_VOTES  a gateway proposes its own value although a witness has voted
 *   OLD_DISK      one witness answers from an old or empty disk
 *   OLD_RECORD    the home shard has a record from before the witnesses, and is not asked
 * REACH asserts that no gateway adopts the other's value while a witness is down, so it must fail too.
 */
#ifndef NW
#define NW 3  /* witnesses */
#endif
#define NB 3  /* ballots; gateway b % 2 owns ballot b */
#define OWN(b) ((b) % 2 + 1)
#define BITS(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1))
#define MAJORITY(m) (2 * BITS(m) > NW)

/* On the witnesses' disks. */
byte promised[NW];
byte voted[NW];                  /* a ballot */

/* In the network. */
byte promise[NB * NW];           /* the witness's last vote + 1 */
byte proposal[NB + 1];
byte votes[NB + 1];              /* one bit per witness */

/* For the checks only. */
#ifdef OLD_RECORD
byte entered = 1;
#else
byte entered;
#endif

/* Ballot b's gateway hears promises, proposes once, and acts on a majority of votes. */
active [NB] proctype ballot() {
  byte b = _pid + 1, w, heard, latest;
  do
  :: d_step { !proposal[b] && w < NW -> w++ }
  :: d_step { !proposal[b] && w < NW && promise[(b - 1) * NW + w] ->
       latest = (promise[(b - 1) * NW + w] - 1 > latest -> promise[(b - 1) * NW + w] - 1 : latest);
       heard++; w++ }
  :: d_step { !proposal[b] && 2 * heard > NW ->
#ifdef IGNORE_VOTES
       latest = 0;
#endif
       proposal[b] = (latest -> proposal[latest] : OWN(b));
       w = 0; heard = 0; latest = 0 }
  :: d_step { MAJORITY(votes[b]) ->
       assert(entered == 0 || entered == proposal[b]);   /* one attempt goes to one shard */
#ifdef REACH
       assert(promised[0] || proposal[b] == OWN(b));
#endif
       entered = proposal[b] }
  od
}

active [NB * NW] proctype witness() {
  byte b = (_pid - NB) / NW + 1, w = (_pid - NB) % NW;
  do
  :: d_step { promised[w] < b -> promised[w] = b; promise[(b - 1) * NW + w] = voted[w] + 1 }
  :: d_step { proposal[b] && promised[w] <= b -> promised[w] = b; voted[w] = b; votes[b] = votes[b] | 1 << w }
#ifdef OLD_DISK
  :: d_step { w == 0 -> promised[w] = 0; voted[w] = 0 }
#endif
  od
}
