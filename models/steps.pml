/* One named step of a move, cancel or requeue on two shards, and two callers that send it under its name.
 *
 * Each shard records its part under the name. A cancel or a full disk ends only one caller's part, and leaves the
 * name open there. Calls reach the shards at any time, also after their caller has been answered.
 * A gateway that is about to answer with a count first closes the name wherever its part has failed.
 *
 * Broken variants:
 *   LEAVE_OPEN     it answers without that, so a repeat counts more
 *   FAIL_EARLY     it passes on the first failure, although another shard may have taken a batch
 *   CANCEL_UNSENT  it gives up a part without a word from that shard's log
 * REACH asserts that no step ever answers with only one shard's batch, so it must fail too.
 */
#define OPEN    0
#define MOVED   1
#define NOTHING 2
#define FAILED  3
#define AT(caller, shard) (2 * (caller) + (shard))

byte named[2];                    /* each shard's record of the name */
bool failed[4];                   /* its record of a caller's library ID */
bool step_sent[4], cancel_sent[4], close_sent[4];
byte moved_by[2];                 /* batches that each caller's own calls have taken */
byte counted[2];
bool has_count[2], told_nothing[2];

#define OUTCOME(c, s) (named[s] != OPEN -> named[s] : (failed[AT(c, s)] -> FAILED : OPEN))
#define COUNT ((part[0] == MOVED) + (part[1] == MOVED))

inline ask(s) {
  step_sent[AT(c, s)] = true
}

inline hear(s) {
  if
  :: skip
  :: cancel_sent[AT(c, s)] = true
  fi;
  if
  :: d_step { OUTCOME(c, s) != OPEN -> part[s] = OUTCOME(c, s) }
#ifdef CANCEL_UNSENT
  :: part[s] = FAILED
#endif
  fi
}

inline close_name(s) {
  if
  :: part[s] == FAILED -> close_sent[AT(c, s)] = true; named[s] != OPEN; part[s] = named[s]
  :: else
  fi
}

active [2] proctype gateway() {
  byte c = _pid, part[2];
  ask(0); ask(1);
  hear(0);
#ifdef FAIL_EARLY
  if
  :: part[0] == FAILED -> told_nothing[c] = true; goto end
  :: else
  fi;
#endif
  hear(1);
  if
  :: COUNT == 0 && (part[0] == FAILED || part[1] == FAILED) -> told_nothing[c] = true
  :: else ->
#ifndef LEAVE_OPEN
     close_name(0); close_name(1);
#endif
     d_step { counted[c] = COUNT; has_count[c] = true }
  fi;
end:
  skip
}

#define SERVE(c) \
  :: d_step { step_sent[AT(c, s)] && OUTCOME(c, s) == OPEN -> named[s] = MOVED; moved_by[c]++ } \
  :: d_step { step_sent[AT(c, s)] && OUTCOME(c, s) == OPEN -> named[s] = NOTHING } \
  :: d_step { (step_sent[AT(c, s)] || cancel_sent[AT(c, s)]) && OUTCOME(c, s) == OPEN -> failed[AT(c, s)] = true } \
  :: d_step { close_sent[AT(c, s)] && named[s] == OPEN -> named[s] = NOTHING }

active [2] proctype shard() {
  byte s = _pid - 2;
end:
  do
  SERVE(0)
  SERVE(1)
  od
}

#define IS_RIGHT(c) ((!has_count[c] || counted[c] == moved_by[0] + moved_by[1]) && (!told_nothing[c] || moved_by[c] == 0))

active proctype monitor() {
#ifdef REACH
  assert(!(has_count[0] && counted[0] == 1));
#endif
  assert(IS_RIGHT(0) && IS_RIGHT(1))
}
