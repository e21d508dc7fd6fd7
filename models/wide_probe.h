/* Changing spans and the probes over them, for wide_wait.pml, wide_move.pml and wide_update.pml.
 *
 * A cell is one bag on one shard, and bag b has its home on shard b. This keeps only what wide_span.pml shows: a
 * listed shard may or may not accept a tuple, and it is unlisted only when it may close. Spans change any number
 * of times. Epochs never repeat, so one bit says whether a shard has joined since a prober's. Probers begin with any earlier span.
 *
 * The model defines NB bags, NS shards, NP probers, SCOPE(p) as a set of bags, IS_DRY(p, c) and MAY_CLOSE(c).
 * Broken variants of all three models:
 *   NO_EPOCH     round two does not compare epochs
 *   TRUST_CACHE  neither round does
 */
#define CELLS       (NB * NS)
#define BIT(i)      (1 << (i))
#define HAS(set, i) ((set) >> (i) & 1)
#define CELL(b, s)  ((b) * NS + (s))
#define BAG(c)      ((c) / NS)
#define SHARD(c)    ((c) % NS)
#define HOME(b)     CELL(b, b)
#define HOMES       (BIT(HOME(0)) | (NB > 1) << HOME(1))
#define CELLS_OF(bags) (HAS(bags, 0) * (BIT(NS) - 1) | HAS(bags, 1) * (BIT(NS) - 1) << NS)

byte listed = HOMES;

/* Each prober's cached spans, the bags that have grown since, and its probe. */
byte cached[NP] = HOMES, stale[NP];
bool probing[NP];
byte dry[NP], clean[NP], confirmed[NP];

#define ASKED(p)      (cached[p] & CELLS_OF(SCOPE(p)))
#define FOUND_NONE(p) (probing[p] && dry[p] == ASKED(p) && ((dry[p] & dry[p] - 1) == 0 || confirmed[p] == dry[p]))

#if defined(IS_CURRENT)
#elif defined(TRUST_CACHE)
#define IS_CURRENT(p, c) true
#else
#define IS_CURRENT(p, c) (!HAS(HOMES, c) || !HAS(stale[p], BAG(c)))
#endif
#if defined(STILL_CURRENT)
#elif defined(NO_EPOCH)
#define STILL_CURRENT(p, c) true
#else
#define STILL_CURRENT(p, c) IS_CURRENT(p, c)
#endif

#ifndef MAY_REFRESH
#define MAY_REFRESH(p) true
#define ON_REFRESH(p)  skip
#define ON_LISTING(c)  skip
#endif

inline trip(prober, cell) { clean[prober] = clean[prober] & ~BIT(cell) }
inline restart(prober)    { dry[prober] = 0; clean[prober] = 0; confirmed[prober] = 0 }
inline stop(whose)        { probing[whose] = false; restart(whose) }

active [CELLS] proctype span() {
  byte c = _pid % CELLS, p;
  do
  :: d_step { !HAS(HOMES, c) && (!HAS(listed, c) || MAY_CLOSE(c)) ->
       listed = listed ^ BIT(c); ON_LISTING(c);
       for (p : 0 .. NP - 1) { stale[p] = stale[p] | HAS(listed, c) << BAG(c) & SCOPE(p) };
       p = 0 }
  od
}

active [NP * CELLS] proctype probe() {
  byte p = _pid / CELLS % NP, c = _pid % CELLS;
  do
  :: d_step { probing[p] && HAS(ASKED(p) & ~dry[p], c) && IS_DRY(p, c) && IS_CURRENT(p, c) ->
       dry[p] = dry[p] | BIT(c); clean[p] = clean[p] | BIT(c) }
  :: d_step { dry[p] == ASKED(p) && HAS(clean[p], c) && STILL_CURRENT(p, c) ->
       confirmed[p] = confirmed[p] | BIT(c); trip(p, c) }
  :: d_step { HAS(clean[p], c) -> trip(p, c) }      /* a new leader */
  :: d_step { c == 0 && MAY_REFRESH(p) -> cached[p] = HOMES | listed & CELLS_OF(SCOPE(p)); stale[p] = 0; ON_REFRESH(p); restart(p) }
  od
}
