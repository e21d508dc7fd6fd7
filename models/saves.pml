/* Saved progress and second copies of one job, which is a member of a group.
 *
 * The job's shard is a log. A job has at most two claims: its holder, and a copy that began later from the job's save.
 * Each run works at its own speed, saves twice as large values, puts one value as a result, and may then finish, fail
 * or be released. A claim may run out at any time, and its run goes on without knowing. Saves arrive late, twice and out
 * of order. The leader's choice of a straggler is only in its memory, and may be logged long afterwards, by a deposed leader's entry.
 *
 * The rules:
 *   1. Only the youngest claim in force may save, and only with a higher serial than it has used.
 *   2. A copy that ends after it has saved takes the holder with it, since the holder does not descend from that save.
 *   3. The entry that accepts a save dooms the one before. The entry that ends the job dooms the last one, and ends both claims.
 *   4. A job is handed back, parked or counted for its group only when its last claim ends.
 *   5. A copy may be made to yield. Until it has saved, its holder may then save too, which ends the copy.
 *   6. A new copy may replace the present one. If that has saved, it becomes the holder. A worker that holds the job
 *      and gets its new copy keeps only that.
 *   7. A run may read its state at any time after its claim. If a copy has replaced that, the read ends the claim, at no cost.
 *
 * Checked: the stored state never goes back, is whole, and is at least every confirmed one. The run that may save can always
 * read the state that it began from. The job counts once, for its group too, with only the winner's value. No value outlives the
 * job. Neither a copy's ending nor a replaced state costs a try, and a job is parked for losses only if it has not advanced between them.
 *
 * Broken variants (define one):
 *   ANY_CLAIM_SAVES  a holder may save beside its copy
 *   UNFENCED         a run may save after it has lost its claim
 *   NO_SERIAL        a run's saves are stored in the order of their arrival
 *   HOLDER_STAYS     rule 2 is dropped
 *   EARLY_SAVE       a save is sent before its pieces are stored
 *   LOSER_STAYS      a finish ends only its own claim
 *   STALE_CHOICE     a copy is logged without checking that the chosen claim is still the holder
 *   EARLY_HAND_BACK  the holder's ending hands the job back although its copy runs
 *   COPY_CHARGED     a copy's failure costs a try
 *   LOSSES_STAY      a save does not clear the job's losses
 *   YIELDS_LATE      a copy yields even after it has saved
 *   YIELDER_STAYS    a holder's save does not end the copy that yields
 *   SAVER_REPLACED   a copy that has saved is replaced like any other, and its holder stays
 *   LATE_RUN_FAILS   rule 7 is dropped, so a run that finds its state replaced fails
 */
#ifndef RUNS
#define RUNS 3
#endif
#define SAVES 2
#define TRIES 2
#define MOST_LOSSES 2
#define NONE 255
#define VALUE(r, s) ((r) * SAVES + (s))

mtype = { waiting, claimed, parked, done };

/* The shard. `saved` is a value's number, and `used[r]` is how many of a run's serials are used up. */
mtype job = waiting;
byte holder = NONE, copy = NONE, saved = NONE, runs, failures, losses, chosen = NONE;
byte used[RUNS];
bool yields;
bool exists[RUNS * SAVES], has_result_value[RUNS];
byte results, group_reports;

/* The runs. `at` is a run's true progress, which the shard never sees. */
byte at[RUNS], made[RUNS], base[RUNS] = NONE, state_at[RUNS * SAVES];
bool sent[RUNS * SAVES], is_over[RUNS];

/* What the checks remember. */
byte confirmed, holders_failures, losses_in_a_row;

#define STORED (saved == NONE -> 0 : state_at[saved])
#define YOUNGEST (copy == NONE -> holder : copy)
#define IN_FORCE(r) (holder == (r) || copy == (r))

inline begin_run(role) {
  role = runs; runs++;
  at[role] = STORED; base[role] = saved;
  assert(at[role] >= confirmed)
}

/* A claim's ending dooms the values that it has put, but for the job's save. */
inline end_claim(r) {
  has_result_value[r] = false;
  exists[VALUE(r, 0)] = exists[VALUE(r, 0)] && saved == VALUE(r, 0);
  exists[VALUE(r, 1)] = exists[VALUE(r, 1)] && saved == VALUE(r, 1);
  base[r] = NONE;
#ifndef UNFENCED
  /* Nothing that this run does or has sent can take effect any more, so forgetting it keeps the search small. */
  at[r] = 0; made[r] = 0; used[r] = 0; is_over[r] = true; sent[VALUE(r, 0)] = false; sent[VALUE(r, 1)] = false;
  state_at[VALUE(r, 0)] = (saved == VALUE(r, 0) -> STORED : 0);
  state_at[VALUE(r, 1)] = (saved == VALUE(r, 1) -> STORED : 0)
#endif
}

inline hand_back() {
  if
  :: failures >= TRIES -> job = parked
  :: failures < TRIES && losses >= MOST_LOSSES -> assert(losses_in_a_row >= MOST_LOSSES); job = parked
  :: else -> job = waiting
  fi
}

/* A claim ends without a result. `fails` and `is_lost` are 0 or 1. */
inline give_up(r, fails, is_lost) {
  if
  :: copy == r ->
#ifdef COPY_CHARGED
     failures = failures + fails;
#endif
#ifndef HOLDER_STAYS
     if
     :: used[r] > 0 -> end_claim(holder); holder = NONE; hand_back()
     :: else
     fi;
#endif
     end_claim(r); copy = NONE; yields = false
  :: else ->
     end_claim(r);
     failures = failures + fails; holders_failures = holders_failures + fails;
     losses = losses + is_lost; losses_in_a_row = losses_in_a_row + is_lost;
     holder = copy; copy = NONE; yields = false;
#ifdef EARLY_HAND_BACK
     hand_back()
#else
     if
     :: holder == NONE -> hand_back()
     :: else
     fi
#endif
  fi
}

#if defined(ANY_CLAIM_SAVES)
#define MAY_SAVE(r) IN_FORCE(r)
#elif defined(UNFENCED)
#define MAY_SAVE(r) (YOUNGEST == (r) || !IN_FORCE(r))
#elif defined(YIELDS_LATE)
#define MAY_SAVE(r) (YOUNGEST == (r) || holder == (r) && yields)
#else
#define MAY_SAVE(r) (YOUNGEST == (r) || holder == (r) && yields && used[copy] == 0)
#endif
#ifdef NO_SERIAL
#define IS_NEW(r, s) (saved != VALUE(r, s))
#else
#define IS_NEW(r, s) ((s) >= used[r])
#endif
#ifdef EARLY_SAVE
#define MAY_SEND(v) true
#else
#define MAY_SEND(v) exists[v]
#endif

/* A save that has been sent stays on its way, so it may arrive any number of times. */
inline apply_save(r, s) {
  assert(state_at[VALUE(r, s)] >= STORED);
#ifndef YIELDER_STAYS
  if
  :: holder == r && yields -> end_claim(copy); copy = NONE; yields = false
  :: else
  fi;
#endif
  if
  :: saved != NONE -> exists[saved] = false
  :: else
  fi;
  saved = VALUE(r, s); used[r] = s + 1; confirmed = STORED; losses_in_a_row = 0;
#ifndef LOSSES_STAY
  losses = 0
#endif
}

#define SAVE_STEPS(s) \
  :: d_step { made[me] > s && !sent[VALUE(me, s)] && IN_FORCE(me) && !exists[VALUE(me, s)] -> exists[VALUE(me, s)] = true } \
  :: d_step { made[me] > s && !sent[VALUE(me, s)] && MAY_SEND(VALUE(me, s)) -> sent[VALUE(me, s)] = true } \
  :: d_step { sent[VALUE(me, s)] && MAY_SAVE(me) && IS_NEW(me, s) -> apply_save(me, s) }

active [RUNS] proctype worker() {
  byte me = _pid;
  me < runs;
  do
  /* A run reads its state before it does any work, and is slow or fast at each step. */
  :: d_step { base[me] != NONE && exists[base[me]] -> base[me] = NONE }
  :: d_step { base[me] != NONE && !exists[base[me]] ->
       assert(holder == me && copy != NONE && used[copy] > 0);
#ifdef LATE_RUN_FAILS
       failures++;
#endif
       give_up(me, 0, 0)
     }
  :: d_step { base[me] == NONE && !is_over[me] && made[me] < SAVES -> at[me] = at[me] + 1; state_at[VALUE(me, made[me])] = at[me]; made[me]++ }
  :: d_step { base[me] == NONE && !is_over[me] && made[me] < SAVES -> at[me] = at[me] + 3; state_at[VALUE(me, made[me])] = at[me]; made[me]++ }
  SAVE_STEPS(0)
  SAVE_STEPS(1)
  :: d_step { base[me] == NONE && !is_over[me] && IN_FORCE(me) -> is_over[me] = true; has_result_value[me] = true }

  :: d_step { is_over[me] && IN_FORCE(me) ->
       assert(has_result_value[me]);
       results++; group_reports++; job = done;
       if
       :: saved != NONE -> exists[saved] = false; saved = NONE
       :: else
       fi;
#ifdef LOSER_STAYS
       end_claim(me);
       holder = (holder == me -> copy : holder); copy = NONE;
#else
       end_claim(holder);
       if
       :: copy != NONE -> end_claim(copy)
       :: else
       fi;
       holder = NONE; copy = NONE;
#endif
       yields = false; has_result_value[me] = true
     }
  :: d_step { IN_FORCE(me) -> give_up(me, 1, 0) }  /* it fails */
  :: d_step { IN_FORCE(me) -> give_up(me, 0, 1) }  /* its claim runs out */
  :: d_step { IN_FORCE(me) -> give_up(me, 0, 0) }  /* it is released */
  od
}

#ifdef STALE_CHOICE
#define IS_STILL_CHOSEN (chosen != NONE)
#else
#define IS_STILL_CHOSEN (chosen != NONE && chosen == holder)
#endif

/* A copy begins, in place of the one that the job may have. The choice of that one may be stale too, which only misses. */
inline begin_copy(is_yielding) {
  if
#ifdef SAVER_REPLACED
  :: copy != NONE -> end_claim(copy)
#else
  :: copy != NONE && used[copy] > 0 -> end_claim(holder); holder = copy
  :: copy != NONE && used[copy] == 0 -> end_claim(copy)
#endif
  :: else
  fi;
  begin_run(copy); yields = is_yielding
}

active proctype leader() {
  do
  :: d_step { job == waiting && runs < RUNS -> job = claimed; begin_run(holder) }
  :: d_step { holder != NONE -> chosen = holder }
  :: d_step { IS_STILL_CHOSEN && runs < RUNS -> begin_copy(false) }
  :: d_step { IS_STILL_CHOSEN && runs < RUNS -> begin_copy(true) }
  :: d_step { IS_STILL_CHOSEN && runs < RUNS -> begin_copy(false); end_claim(holder); holder = copy; copy = NONE }  /* the holder's own worker */
  :: d_step { job == parked -> job = waiting; failures = 0; holders_failures = 0; losses = 0; losses_in_a_row = 0 }  /* a requeue */
  od
}

active proctype audit() {
  byte i, values, result_values;
  do
  :: d_step {
    for (i : 0 .. RUNS * SAVES - 1) { values = values + exists[i] }
    for (i : 0 .. RUNS - 1) { result_values = result_values + has_result_value[i] }
    assert(results <= 1 && group_reports == results);
    assert((job == claimed) == (holder != NONE) && (copy == NONE || holder != NONE));
    assert(saved == NONE || exists[saved]);
    assert(job == done || STORED >= confirmed);
    assert(YOUNGEST == NONE || base[YOUNGEST] == NONE || exists[base[YOUNGEST]]);
    assert(job == claimed || values == (saved != NONE) && result_values == results);
    assert(job != done || saved == NONE);
    assert(failures == holders_failures);
#ifdef REACH
    assert(!(runs == RUNS && saved == VALUE(RUNS - 1, 1) && copy != NONE && used[holder] > 0));
#endif
    i = 0; values = 0; result_values = 0
  }
  od
}
