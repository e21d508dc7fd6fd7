/* Readers that watch one shard, whose bag has two priorities.
 *
 * A bag numbers its tuples, and never uses a number twice. A reader's position is the numbers that it has seen in
 * each bag that has tuples, and how many moves it has followed. The shard keeps nothing for readers but a record of
 * each move. A leader answers a position with a page and the next position, at one instant, so its loss changes nothing.
 * A gateway keeps its last answer, for any reader with the same position. It may take the shard for one that is
 * not in the bag's span. A reader may stop before the page's tuple, and go on from its cursor.
 *
 * Checked: a reader gets no tuple twice, and none that was taken before it began. When a leader has nothing
 * for it, it has got every tuple that is there. A put-back take, a returned job, a due tuple and an update's result are outs.
 *
 *   LOSS          the shard may go back in time once, and its next leader checks each reader's last instant
 * Broken variants:
 *   NO_MOVES      a leader does not follow the moves
 *   SKIP_MOVED    it takes every moved tuple for seen
 *   PRUNE_FIRST   it forgets an empty bag before it follows the moves
 *   ANY_ANSWER    a reader takes an answer that is older than its own last one
 *   NO_GREETING   a new reader does not first ask for the shard's instant
 *   FORGET_PART   a gateway drops the position on a shard that is not in its span
 *   ANY_PAST      with LOSS, that check always passes
 */
#define TUPLES 2
#define MOVES  2
#define SEQS   4
#ifndef READERS
#define READERS 2
#endif
#define BAG(b)     (15 << 4 * (b))
#define PLACE(b, s) (1 << 4 * (b) + (s))

/* The shard. A place is a bit, and a tuple that is not there has none. */
byte place[TUPLES], tail[2], appended, written, moves, moved_from[MOVES], moved_to[MOVES], instant = 1;
/* A disk has kept the state of one instant. The era is the leader's tenure, and changes when the shard goes back to that. */
byte kept_at, kept[7];
bit era;
#define LIVE (place[0] | place[1])

typedef Position { byte seen; byte moves; bit era };
Position position[READERS];
byte heard_at[READERS];

/* The gateway's answer. Its tuple is TUPLES if it has none. */
Position asked, next;
byte answer_at, answer_tuple, answer_place;

/* For the checks only. */
byte got[READERS], taken, taken_before[READERS];
bool began[READERS], refused[READERS], shared;
byte asker;
hidden byte i;

inline append(t, b) {
  if
  :: !(LIVE & BAG(b)) -> tail[b] = appended
  :: else
  fi;
  place[t] = PLACE(b, tail[b]); tail[b]++; appended++; instant++
}

inline move(t) {
  i = (place[t] & BAG(0) -> 1 : 0);
  moved_from[moves] = place[t]; place[t] = 0;
  append(t, i);
  moved_to[moves] = place[t]; moves++
}

inline take(t) { place[t] = 0; taken = taken | 1 << t; instant++ }

active proctype shard() {
  do
  :: d_step { written < TUPLES -> append(written, 0); written++ }
  :: d_step { written < TUPLES -> append(written, 1); written++ }
  :: d_step { place[0] && moves < MOVES -> move(0) }
  :: d_step { place[1] && moves < MOVES -> move(1) }
  :: d_step { place[0] -> take(0) }
  :: d_step { place[1] -> take(1) }
#ifdef LOSS
  :: d_step { !kept_at ->
       kept_at = instant; kept[0] = place[0]; kept[1] = place[1]; kept[2] = tail[0]; kept[3] = tail[1];
       kept[4] = appended; kept[5] = moves; kept[6] = taken
     }
  :: d_step { kept_at && !era ->
       era = 1; place[0] = kept[0]; place[1] = kept[1]; tail[0] = kept[2]; tail[1] = kept[3];
       appended = kept[4]; moves = kept[5]; taken = kept[6]; instant++;
       taken_before[0] = taken_before[0] & taken; taken_before[READERS - 1] = taken_before[READERS - 1] & taken
     }
#endif
  od
}

inline prune() {
  next.seen = next.seen & ((LIVE & BAG(0) -> BAG(0) : 0) | (LIVE & BAG(1) -> BAG(1) : 0))
}

inline serve() {
  next.seen = asked.seen;
#ifdef PRUNE_FIRST
  prune();
#endif
#ifndef NO_MOVES
  i = asked.moves;
  do
  :: i < moves ->
     if
#ifdef SKIP_MOVED
     :: true
#else
     :: next.seen & moved_from[i]
#endif
        -> next.seen = next.seen | moved_to[i]
     :: else
     fi;
     i++
  :: else -> break
  od;
#endif
  answer_tuple = TUPLES; answer_place = 0; i = 0;
  do
  :: i < 2 * SEQS && !answer_place ->
     if
     :: i % SEQS < tail[i / SEQS] ->
        answer_place = LIVE & ~next.seen & 1 << i;
        next.seen = next.seen | 1 << i
     :: else
     fi;
     i++
  :: else -> break
  od;
  if
  :: answer_place -> answer_tuple = (place[0] == answer_place -> 0 : 1)
  :: else
  fi;
  prune();
  next.moves = (next.seen -> moves : 0); next.era = era; answer_at = instant
}

#define P position[r]
#ifdef ANY_PAST
#define IS_LOST false
#else
#define IS_LOST (P.era != era && heard_at[r] > kept_at)
#endif
#ifdef ANY_ANSWER
#define IS_FRESH true
#else
#define IS_FRESH (answer_at >= heard_at[r])
#endif
#define FITS (heard_at[r] && answer_at && IS_FRESH && asked.seen == P.seen && asked.moves == P.moves && asked.era == P.era)

inline advance(unread) { P.seen = next.seen & ~unread; P.moves = next.moves; P.era = next.era; heard_at[r] = answer_at }

active [READERS] proctype reader() {
  byte r = _pid - 1;
  d_step { began[r] = true; taken_before[r] = taken }
#ifdef NO_GREETING
  heard_at[r] = 1;
#else
  d_step { heard_at[r] = instant; P.era = era }
#endif
  do
  :: IS_LOST -> refused[r] = true; break
  :: d_step { P.era != era && !IS_LOST -> P.era = era; heard_at[r] = instant }
  :: d_step { P.era == era ->
       asked.seen = P.seen; asked.moves = P.moves; asked.era = P.era; asker = r;
       serve();
       assert(answer_place || (!place[0] || got[r] & 1) && (!place[1] || got[r] & 2))
     }
  :: d_step { FITS ->
       advance(0);
       if
       :: answer_place ->
          assert(!((got[r] | taken_before[r]) & 1 << answer_tuple));
          got[r] = got[r] | 1 << answer_tuple
       :: else
       fi;
#ifdef REACH
       shared = shared || asker != r && answer_place;
       assert(!(shared && moves == MOVES && got[r] == 3))
#endif
     }
  :: d_step { FITS -> advance(answer_place) }
#ifdef FORGET_PART
  :: d_step { true -> P.seen = 0; P.moves = 0; P.era = era; heard_at[r] = instant }
#else
  /* A taken tuple that a loss has brought back is new to a reader that has let go of the shard. */
  :: d_step { !P.seen -> got[r] = (IS_LOST -> 0 : got[r]); P.moves = 0; P.era = era; heard_at[r] = instant }
#endif
  od
}
