/* Adds of ints and floats to one sum, while its bag of ints and its bag of floats widen and narrow. journal/requests/ints-and-floats.md has the design.
 *
 * Both bags have their home on shard 0, and a cell is one bag on one shard. An add without a match at the home is pending,
 * and a round searches the spans of both bags. A sum that becomes a float stays on its shard, so the home first lists that shard
 * for the floats. Others write and take such tuples at any time, and a reader probes for the float. wide_update.pml has
 * the order of several updates, cancels and repeated calls, so there is one add at a time here.
 *
 * Checked: an add starts a sum only at an instant when neither bag had one, the reader's "none" has an instant that
 * agrees with that, and every tuple is in its bag's span.
 *
 * Broken variants (define one):
 *   OWN_BAG       a round searches only the bag of the add's own type
 *   OWN_GROWTH    only a new shard of that bag voids its "none"
 *   WIDE_ONLY     it has no watch on the home for a bag without parts
 *   UNLISTED      a part makes a float although it is not in the span of the floats
 *   LONE_NONE     the reader is held back only if its own bag has parts
 * REACH asserts that a good ending cannot happen, so it must fail too.
 */
#ifndef NS
#define NS 2
#endif
#define TUPLES 2
#define INTS   0
#define FLOATS 1

#define BIT(i)      (1 << (i))
#define HAS(set, i) ((set) >> (i) & 1)
#define CELL(b, s)  ((b) * NS + (s))
#define CELLS_OF(b) ((BIT(NS) - 1) << (b) * NS)
#define ON_SHARD(s) (BIT(CELL(INTS, s)) | BIT(CELL(FLOATS, s)))
#define HOME        ON_SHARD(0)

/* The cells that hold a tuple, and those that are in a span. */
byte held, listed = HOME;

/* The add, and the part that it has been sent to. */
bool is_pending;
bit type;
byte sent_to;

/* The leader's memory. */
byte asked, dry, clean, confirmed;
bool has_grown, may_create;

/* For the checks only. `orders` has a bit for each way to explain the history so far: whether the add has
 * created a tuple that is not stored yet, and whether the reader has had its instant. */
#define ORDER(has_created, has_read) BIT(2 * (has_created) + (has_read))
#define NOT_CREATED (ORDER(0, 0) | ORDER(0, 1))
#define WITHOUT_FLOAT (ORDER(0, 0) | (type == INTS -> ORDER(1, 0) : 0))
byte orders = ORDER(0, 0), tuples;
bool is_reading, saw_none, converted_on_part;

inline observe() {
  if :: is_reading && !(held & CELLS_OF(FLOATS)) -> saw_none = true; orders = orders | (orders & WITHOUT_FLOAT) << 1 :: else fi;
  if :: is_pending && held == 0 -> orders = orders | (orders & NOT_CREATED) << 2 :: else fi
}

inline store(at) {
  assert(HAS(listed, at));
  tuples = tuples + 1 - HAS(held, at); held = held | BIT(at); clean = clean & ~BIT(at);
  saw_none = saw_none && at != CELL(FLOATS, 0)
}

inline remove(at) { tuples--; held = held & ~BIT(at); observe() }
inline end_round() { asked = 0; dry = 0; clean = 0; confirmed = 0; has_grown = false; may_create = false }
inline end_add() { assert(orders); is_pending = false; type = INTS; sent_to = 0 }

#define CONVERTS(s) (type == FLOATS && HAS(held, CELL(INTS, s)))

inline add_on(s) {
  if :: CONVERTS(s) -> store(CELL(FLOATS, s)); remove(CELL(INTS, s)) :: else fi;
  orders = orders & NOT_CREATED; end_add()
}

#ifdef OWN_BAG
#define SEARCHED (listed & CELLS_OF(type))
#elif defined(WIDE_ONLY)
#define IF_WIDE(b) ((listed & CELLS_OF(b) & ~HOME) -> CELLS_OF(b) : 0)
#define SEARCHED   (listed & (CELLS_OF(type) | IF_WIDE(INTS) | IF_WIDE(FLOATS)))
#else
#define SEARCHED listed
#endif
#ifdef OWN_GROWTH
#define VOIDS(c) HAS(CELLS_OF(type), c)
#else
#define VOIDS(c) true
#endif
#ifdef UNLISTED
#define MAY_STORE(c) true
#else
#define MAY_STORE(c) HAS(listed, c)
#endif
#ifdef LONE_NONE
#define DEFERS (may_create && (listed & CELLS_OF(FLOATS) & ~HOME))
#else
#define DEFERS may_create
#endif

active [2 * NS] proctype cell() {
  byte c = _pid;
  do
  :: d_step { HAS(listed & ~held, c) && tuples < TUPLES -> store(c) }
  :: d_step { HAS(held, c) -> remove(c) }
  :: d_step { !HAS(listed, c) -> listed = listed | BIT(c); has_grown = has_grown || asked && VOIDS(c) }
  :: d_step { HAS(listed & ~held & ~HOME, c) -> listed = listed & ~BIT(c) }
  :: d_step { HAS(asked & ~dry & ~held, c) -> dry = dry | BIT(c); clean = clean | BIT(c) }
  :: d_step { may_create && HAS(clean & ~confirmed, c) -> confirmed = confirmed | BIT(c) }
  od
}

active proctype adds() {
  do
  :: d_step { !is_pending -> is_pending = true; observe() }
  :: d_step { !is_pending -> is_pending = true; type = FLOATS; observe() }

  :: d_step { is_pending && !sent_to && (held & HOME) -> add_on(0); end_round() }
  :: d_step { is_pending && !sent_to && !asked -> asked = SEARCHED }
  /* The leader confirms its own watches at once, when all shards are dry. */
  :: d_step { asked && dry == asked && !may_create && !(asked & HOME & ~clean) -> may_create = true; confirmed = asked & HOME }
  :: d_step { asked && confirmed == asked && !has_grown && !(held & HOME) ->
       orders = orders >> 2; store(CELL(type, 0)); end_add(); end_round() }
  :: d_step { asked -> sent_to = 1; end_round() }
  :: d_step { asked -> sent_to = NS - 1; end_round() }
  :: d_step { asked -> end_round() }      /* a new leader */

  /* A part that may not store the float has itself listed, which `cell` does. */
  :: d_step { sent_to && (held & ON_SHARD(sent_to)) && (!CONVERTS(sent_to) || MAY_STORE(CELL(FLOATS, sent_to))) ->
#ifdef REACH
       converted_on_part = CONVERTS(sent_to);
#endif
       add_on(sent_to) }
  :: d_step { sent_to && !(held & ON_SHARD(sent_to)) -> sent_to = 0 }
  od
}

/* wide_update.pml shows that a probe finds an instant with no stored match. Its last answer is the home's. */
active proctype reader() {
  d_step { is_reading = true; observe() };
  d_step { saw_none && !DEFERS ->
    orders = orders & (ORDER(0, 1) | ORDER(1, 1)); assert(orders);
    assert(!converted_on_part);
    is_reading = false }
}
