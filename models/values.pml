/* How a large value is committed and cleaned up.
 *
 * Value 0 is put by a job, and value 1 by a program without a claim. Both have their records on the home H,
 * which is the shard of the job's claim, and a further piece on P. A client may die at any step, and its last
 * request may still arrive at any later time. The claim may end in any way, H may give up an open put, a user may
 * delete a value, and H's leader may change while its drops are on their way.
 *
 * Checked: a stored value has its piece, and a job's value is stored only if its claim was finished. A put that is
 * open is never refused. Once H has forgotten a value, P has no piece of it, and never gets one.
 *
 * Broken variants (define one):
 *   NO_FENCE      a drop only deletes, so P takes a piece that comes later
 *   HIGH_FLOOR    the floor is that of the dropped value, whatever puts are open
 *   EARLY_SEAL    the client seals before its pieces are acknowledged
 *   LATE_SEAL     H seals a put that it has given up
 *   EARLY_FORGET  H forgets a value when it sends the drop
 *   ANY_ENDING    every ending of the claim stores its sealed values
 */
#define N 2
mtype = { unborn, open, sealed, stored, doomed, forgotten };

mtype state[N] = unborn;
byte serial[N], last_serial;
bool claim_held = true, finished;

/* Messages on their way. A drop carries H's floor, which is never 0. */
bool piece_sent[N], piece_acked[N], seal_sent[N], drop_acked[N];
byte drop_sent[N];

/* P refuses the pieces of values below its floor, and of those that it has closed. */
bool piece[N], closed[N];
byte floor;

#define LOWEST_OPEN(i, else_) (state[i] == open && serial[i] < else_ -> serial[i] : else_)
#define FLOOR LOWEST_OPEN(0, LOWEST_OPEN(1, (last_serial + 1)))

active [N] proctype value() {
  byte v = _pid;
  bool has_sent_piece, has_sent_seal;
  do
  /* The client. */
  :: d_step { state[v] == unborn && (v == 1 || claim_held) -> last_serial++; serial[v] = last_serial; state[v] = open }
  :: d_step { state[v] != unborn && !has_sent_piece -> has_sent_piece = true; piece_sent[v] = true }
#ifdef EARLY_SEAL
  :: d_step { has_sent_piece && !has_sent_seal -> has_sent_seal = true; seal_sent[v] = true }
#else
  :: d_step { piece_acked[v] && !has_sent_seal -> has_sent_seal = true; seal_sent[v] = true }
#endif

  /* H. */
  :: d_step { seal_sent[v] -> seal_sent[v] = false;
       if
#ifdef LATE_SEAL
       :: state[v] == open || state[v] == doomed -> state[v] = (v == 0 -> sealed : stored)
#else
       :: state[v] == open -> state[v] = (v == 0 -> sealed : stored)
#endif
       :: else
       fi
     }
  :: d_step { state[v] == open || state[v] == sealed || state[v] == stored -> state[v] = doomed }
  :: d_step { state[v] == doomed && !drop_sent[v] ->
#ifdef HIGH_FLOOR
       drop_sent[v] = serial[v] + 1;
#else
       drop_sent[v] = FLOOR;
#endif
#ifdef EARLY_FORGET
       state[v] = forgotten
#endif
     }
  :: d_step { state[v] == doomed && drop_acked[v] -> state[v] = forgotten }
  :: d_step { drop_acked[v] -> drop_acked[v] = false }      /* the leader changes */
  :: d_step { drop_sent[v] -> drop_sent[v] = 0 }            /* a drop is lost */

  /* P. */
  :: d_step { piece_sent[v] -> piece_sent[v] = false;
       if
       :: serial[v] < floor || closed[v] -> assert(state[v] != open)
       :: else -> piece[v] = true; piece_acked[v] = true
       fi
     }
  :: d_step { drop_sent[v] -> piece[v] = false;
#ifndef NO_FENCE
       floor = (drop_sent[v] > floor -> drop_sent[v] : floor);
       closed[v] = true;
       closed[0] = closed[0] && serial[0] >= floor;
       closed[1] = closed[1] && serial[1] >= floor;
#endif
       drop_sent[v] = 0; drop_acked[v] = true
     }
  od
}

inline end_claim(stores) {
  claim_held = false;
  if
  :: state[0] == sealed && stores -> state[0] = stored
  :: state[0] == sealed && !stores || state[0] == open -> state[0] = doomed
  :: else
  fi
}

active proctype claim() {
  if
  :: d_step { finished = true; end_claim(true) }
#ifdef ANY_ENDING
  :: d_step { end_claim(true) }
#else
  :: d_step { end_claim(false) }
#endif
  fi
}

#define SOUND(v) ((state[v] != stored || piece[v]) && (state[v] != forgotten || !piece[v]))

active proctype audit() {
  d_step {
    assert(SOUND(0) && SOUND(1));
    assert(state[0] != stored || finished);
    assert(claim_held || state[0] != open && state[0] != sealed);
#ifdef REACH
    assert(!(state[0] == stored && state[1] == forgotten && piece_acked[1]))
#endif
  }
}
