/* How large states take turns at a gateway.
 *
 * Three clients each save one state. A client asks for its turn, and may be told to ask again, or it sends its first piece
 * unasked and is told to send that again in its turn. It may die or give up at any step. The gateway lets one state count
 * at a time, and a state stops counting while its client is silent, which may be at any moment.
 *
 * Checked: every client that goes on gets its state stored, whatever the others do. No state begins while another counts, or ahead
 * of an older one that is asking. None loses its turn, so that even the slowest link sends its first piece at most twice.
 *
 * Broken variants (define one):
 *   NO_LAPSE      a silent state keeps counting
 *   FORGET_SILENT a silent state loses its turn
 *   AWAIT_ABSENT  the queue waits for a state whose client is not asking
 *   NO_PLACE      a client that asks again goes to the end of the queue
 */
#define N 3
mtype = { unknown, waits, begun, stored };

mtype state[N] = unknown;
/* place orders the queue, and came is the true order of arrival. */
byte place[N], came[N], last_place, sends[N], ended;
bool is_asking[N], is_silent[N], counts[N], was_told[N];

#define ANY_COUNTS (counts[0] || counts[1] || counts[2])
#define ASKS_BEFORE(i, j, by) (state[i] == waits && is_asking[i] && by[i] < by[j])
#ifdef AWAIT_ABSENT
#define AHEAD(i, j) (state[i] == waits && place[i] < place[j])
#else
#define AHEAD(i, j) ASKS_BEFORE(i, j, place)
#endif
#define IS_NEXT(j) (state[j] == waits && is_asking[j] && !ANY_COUNTS && !AHEAD(0, j) && !AHEAD(1, j) && !AHEAD(2, j))

inline join(c) {
  if
  :: state[c] == unknown -> last_place++; place[c] = last_place; came[c] = last_place; state[c] = waits
#ifdef NO_PLACE
  :: state[c] == waits -> last_place++; place[c] = last_place
#endif
  :: else
  fi;
  is_asking[c] = state[c] == waits; is_silent[c] = false
}

active [N] proctype client() {
  byte c = _pid;
  if
  :: atomic { join(c) };
     do
     :: state[c] != waits -> break
     :: atomic { state[c] == waits && !was_told[c] -> is_asking[c] = false; was_told[c] = true };
        if
        :: atomic { join(c) }
        :: goto gone
        fi
     od
  :: skip
  fi;
  /* The first piece is on its way. */
send:
  is_silent[c] = true;
  if
  :: atomic { sends[c]++; assert(sends[c] <= 2); join(c);
       if
       :: state[c] == begun -> counts[c] = true; goto rest
       :: else
       fi
     };
     state[c] != waits;
     goto send
  :: goto gone
  fi;
rest:
  is_silent[c] = true;
  if
  :: atomic { state[c] = stored; counts[c] = false }
  :: skip
  fi;
gone:
  atomic { is_silent[c] = true; ended++ }
}

active [N] proctype gateway() {
  byte c = _pid - N;
  do
  :: d_step { IS_NEXT(c) ->
       assert(!ASKS_BEFORE(0, c, came) && !ASKS_BEFORE(1, c, came) && !ASKS_BEFORE(2, c, came));
       state[c] = begun; counts[c] = true; is_asking[c] = false
     }
#ifndef NO_LAPSE
  :: d_step { counts[c] && is_silent[c] -> counts[c] = false;
#ifdef FORGET_SILENT
       state[c] = unknown
#endif
     }
#endif
#ifdef REACH
  :: assert(!(state[0] == stored && state[1] == stored && sends[1] == 2 && was_told[0] && state[2] == waits))
#endif
  od
}

active proctype audit() { timeout -> assert(ended == N) }
