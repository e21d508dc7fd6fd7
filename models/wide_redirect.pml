/* A named out that passes over full shards. journal/wide/wide-bags.md has the design.
 *
 * The name's home enters each attempt that goes to a part. After a miss there, a gateway either enters another, or makes
 * the next one at the home without entering it. So an entry also bars the home from the attempts up to its own.
 * The home may refuse an attempt for lack of room. That ends the copies with one library ID, and leaves the name open.
 *
 * Copies 0 and 1 are of one request, and copy 2 is another process's. Copy 0 may be of version 4, whose only entry is the first.
 * A call that arrives late is a copy that runs late, and a crash is a copy that runs no further.
 *
 * Checked: the name is stored at most once, and a refused request stores nothing unless the other process has begun.
 *
 * Broken variants (define one):
 *   NO_BAR         the home makes an attempt that has been entered for a part
 *   BLIND_ENTRY    the home enters an attempt although it has stored the tuples
 *   AFTER_REFUSAL  the home enters an attempt for a request that it has refused
 * REACH asserts that a good ending cannot happen, so it must fail too.
 */
#define NA 3  /* attempts that can be entered */
#define ID (_pid / 2)

mtype = { missed, stored, entering, at_part, at_home, ended };

/* In the logs. */
byte in_force;
bool is_at_home, refused[2];
mtype outcome[NA + 1];

/* For the checks only. */
byte stores;
bool has_twin;

#ifdef NO_BAR
#define IS_BARRED (n == 0 && in_force > 0)
#else
#define IS_BARRED (n <= in_force && in_force > 0)
#endif
#ifdef BLIND_ENTRY
#define SEES_OUTCOME false
#else
#define SEES_OUTCOME is_at_home
#endif
#ifdef AFTER_REFUSAL
#define SEES_REFUSAL false
#else
#define SEES_REFUSAL refused[ID]
#endif

inline store() { stores++; assert(stores == 1 && (has_twin || !refused[0])) }
inline succeed() { assert(stores == 1); state = ended }
inline follow() { n = in_force; state = at_part }

active [3] proctype copy() {
  byte n;
  mtype state;
  atomic {
    has_twin = has_twin || ID == 1;
    if :: state = entering :: state = at_home fi
  }
  do
  :: d_step { state == entering ->
       if
       :: SEES_OUTCOME -> succeed()
       :: !SEES_OUTCOME && in_force != n -> follow()
       :: !SEES_OUTCOME && in_force == n && SEES_REFUSAL -> state = ended
       :: else -> in_force++; follow()
       fi }
  :: d_step { state == at_part && !outcome[n] -> outcome[n] = missed }
  :: d_step { state == at_part && !outcome[n] -> outcome[n] = stored; store() }
  :: d_step { state == at_part && outcome[n] == stored -> succeed() }
  :: d_step { state == at_part && outcome[n] == missed -> n++; state = at_home }
  :: d_step { state == at_part && outcome[n] == missed && n < NA -> state = entering }
  :: atomic { state == at_home ->
       if
       :: is_at_home -> succeed()
       :: !is_at_home && IS_BARRED -> follow()
       :: !is_at_home && !IS_BARRED -> assert(stores == 0); refused[ID] = true; state = ended
       :: !is_at_home && !IS_BARRED && !refused[ID] -> is_at_home = true; store(); succeed()
       fi }
#ifdef REACH
  :: state == ended -> assert(!(refused[0] && outcome[NA] == stored))
#endif
  od
}
