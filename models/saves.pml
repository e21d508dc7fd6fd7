/* Saved progress and second copies of one job, which is a member of a group.
 *
 * The job's shard is a log. A job has a holder, a copy that began later from the job's save, and copies that further ones have set
 * aside, of which the model has one.
 * Each run works at its own speed, saves twice as large values, puts one value as a result, and may then finish, fail
 * or be released. A state may have the bytes of the one before. A claim may run out at any time, and its run goes on without
 * knowing. Saves arrive late, twice and out of order, and a run's second may come from a process whose serials are too low.
 * The leader's choice of a straggler is only in its memory, and may be logged long afterwards, by a deposed leader's entry.
 *
 * The rules:
 *   1. A save is stored if its run descends from the stored state. Otherwise that run's claim ends, at no cost.
 *   2. So a holder's save ends its copy, and a copy's save overtakes the holder, which stays and may still finish first.
 *      Beside another run, or once it is overtaken, a run's save of the stored bytes is confirmed and changes nothing.
 *   3. A serial that is not above the claim's last is refused, unless it repeats that save. The sender then picks a higher one.
 *   4. The entry that accepts a save dooms the one before. The entry that ends the job dooms the last one, and ends both claims.
 *   5. A job is handed back or counted for its group only when its last claim ends. Its last try parks it, and ends both claims.
 *   6. A new copy sets the present one aside, or replaces it if there is no room. It replaces the holder instead only if the present one
 *      has overtaken that. A copy that is set aside may still save or finish. A stored save ends all other copies, and the oldest succeeds a holder.
 *   7. A run may read its state at any time after its claim. If a copy has replaced that, the read ends the claim, at no cost.
 *   8. A copy's ending costs nothing. After many, the shard may give up a silent holder, which is that holder's failure.
 *   9. A run's first save may be tentative. That is refused while it would overtake the holder or end a copy, and is then offered again.
 *  10. TAKES_BACK is a design that the product does not have, since this model cannot see torn states. With it, a run that is failing may replace its stored save by the state that it began from. The copy has begun from
 *      the later state, so it stays, and rule 7 holds for it too. This is the one save that sets the stored state back.
 *
 * Checked: the stored state never goes back, is whole, and is at least every confirmed one. A run that descends from it can always
 * read it. No choice of a leader ends such a holder. The job counts once, for its group too, with only the winner's value. No value
 * outlives the job. Neither a copy's ending nor a replaced state costs a try, and a job is parked for losses only if it has
 * not advanced between them. Every save that arrives has a step that answers it, so none waits for another run.
 * A tentative save stops no run, and is refused only beside a run that can still save. Taking a save back ends no copy.
 *
 * NO_ROOM sets no copy aside, which keeps a search with four runs within memory.
 *
 * Broken variants (define one):
 *   ANY_CLAIM_SAVES  an overtaken holder may save
 *   UNFENCED         a run may save after it has lost its claim
 *   NO_SERIAL        a run's saves are stored in the order of their arrival
 *   CONFIRMS_LOW     any low serial is taken for a repeat
 *   FORGETS_SAVER    a holder is no longer overtaken once its copy has ended
 *   COPY_STAYS       a holder's save does not end its copy
 *   ASIDE_STAYS      a save does not end a copy that is set aside
 *   ASIDE_IS_STOPPED a tentative save is stored beside such a copy
 *   OUSTS_ANY        a new copy may replace a holder that is not overtaken
 *   STARTS_OVER      the state is dropped before the last try
 *   EARLY_SAVE       a save is sent before its pieces are stored
 *   LOSER_STAYS      a finish ends only its own claim
 *   STALE_CHOICE     a copy is logged without checking that the chosen claim is still the holder
 *   EARLY_HAND_BACK  the holder's ending hands the job back although its copy runs
 *   COPY_CHARGED     a copy's failure costs a try
 *   LOSSES_STAY      a save does not clear the job's losses
 *   KEPT_BACK        a tentative save is refused although the first run has ended
 *   OVERTAKES        a tentative save is stored like any other
 *   BACK_ENDS_COPY   with TAKES_BACK, that save is like any other
 *   AHEAD_FAILS      with TAKES_BACK, only an overtaken holder's late read is excused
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
byte holder = NONE, copy = NONE, aside = NONE, saved = NONE, runs, failures, losses, chosen = NONE;
byte used[RUNS];
bool overtaken;
bool exists[RUNS * SAVES], has_result_value[RUNS];
byte results, group_reports;

/* The runs. `at` is a run's true progress, which the shard never sees. */
byte at[RUNS], made[RUNS], base[RUNS] = NONE, state_at[RUNS * SAVES];
bool sent[RUNS * SAVES], is_over[RUNS], is_low[RUNS];

/* `ahead` is the run that began from a save which has been taken back, and `loaded` what each run began from. */
#ifdef TAKES_BACK
byte ahead = NONE, loaded[RUNS];
bool takes_back[RUNS];
#define IS_AHEAD(r) (ahead == (r))
#define IS_TAKEN_BACK(r, s) ((s) == 1 && takes_back[r])
#else
#define IS_AHEAD(r) false
#define IS_TAKEN_BACK(r, s) false
#endif

/* What the checks remember. */
byte confirmed, holders_failures, losses_in_a_row;

#define STORED (saved == NONE -> 0 : state_at[saved])
#define IN_FORCE(r) (holder == (r) || IS_COPY(r))
#define IS_COPY(r) (copy == (r) || aside == (r))
#define HAS_TWO_COPIES (copy != NONE && aside != NONE)
#define IS_OVERTAKEN(r) (holder == (r) && overtaken)

inline begin_run(role) {
  role = runs; runs++;
  at[role] = STORED; base[role] = saved;
#ifdef TAKES_BACK
  loaded[role] = STORED;
#endif
  assert(at[role] >= confirmed)
}

/* A claim's ending dooms the values that it has put, but for the job's save. */
inline end_claim(r) {
  has_result_value[r] = false;
  exists[VALUE(r, 0)] = exists[VALUE(r, 0)] && saved == VALUE(r, 0);
  exists[VALUE(r, 1)] = exists[VALUE(r, 1)] && saved == VALUE(r, 1);
  base[r] = NONE;
#ifdef TAKES_BACK
  ahead = (ahead == r -> NONE : ahead); loaded[r] = 0; takes_back[r] = false;
#endif
#ifndef UNFENCED
  /* Nothing that this run does or has sent can take effect any more, so forgetting it keeps the search small. */
  at[r] = 0; made[r] = 0; used[r] = 0; is_low[r] = false; is_over[r] = true; sent[VALUE(r, 0)] = false; sent[VALUE(r, 1)] = false;
  state_at[VALUE(r, 0)] = (saved == VALUE(r, 0) -> STORED : 0);
  state_at[VALUE(r, 1)] = (saved == VALUE(r, 1) -> STORED : 0)
#endif
}

inline hand_back() {
#ifdef STARTS_OVER
  if
  :: failures == TRIES - 1 && saved != NONE -> exists[saved] = false; saved = NONE
  :: else
  fi;
#endif
  if
  :: failures >= TRIES -> job = parked
  :: failures < TRIES && losses >= MOST_LOSSES -> assert(losses_in_a_row >= MOST_LOSSES); job = parked
  :: else -> job = waiting
  fi
}

inline end_copy() {
  if
  :: copy != NONE -> end_claim(copy); copy = NONE
  :: else
  fi
}

inline end_aside() {
  if
  :: aside != NONE -> end_claim(aside); aside = NONE
  :: else
  fi
}

/* A claim ends without a result. `fails` and `is_lost` are 0 or 1. */
inline give_up(r, fails, is_lost) {
  if
  :: copy == r ->
#ifdef COPY_CHARGED
     failures = failures + fails;
#endif
#ifdef FORGETS_SAVER
     overtaken = false;
#endif
     end_copy()
  :: aside == r -> end_aside()
  :: else ->
     end_claim(holder);
     failures = failures + (fails && !overtaken); holders_failures = holders_failures + (fails && !overtaken);
     losses = losses + is_lost; losses_in_a_row = losses_in_a_row + is_lost;
     if
     :: failures >= TRIES -> end_copy(); end_aside()
     :: else
     fi;
     if
     :: aside != NONE -> holder = aside; aside = NONE
     :: else -> holder = copy; copy = NONE
     fi;
     overtaken = false;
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
#define MAY_SAVE(r) (!IS_OVERTAKEN(r))
#else
#define MAY_SAVE(r) (IN_FORCE(r) && !IS_OVERTAKEN(r))
#endif
#define CHANGES_NOTHING(r, s) (saved != NONE && state_at[VALUE(r, s)] == STORED && (copy != NONE || aside != NONE || overtaken))
#define IS_LOW(r, s) ((s) == 1 && is_low[r])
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
  assert(state_at[VALUE(r, s)] >= STORED || IS_TAKEN_BACK(r, s));
  if
  :: aside == r -> end_copy(); copy = aside; aside = NONE
#ifdef ASIDE_STAYS
  :: else
#else
  :: else -> end_aside()
#endif
  fi;
  if
#if defined(TAKES_BACK) && !defined(BACK_ENDS_COPY)
  :: holder == r && IS_TAKEN_BACK(r, s) -> ahead = (copy == NONE -> ahead : copy)
  :: holder == r && !IS_TAKEN_BACK(r, s) -> end_copy()
#elif !defined(COPY_STAYS)
  :: holder == r -> assert(copy == NONE || !IS_TAKEN_BACK(r, s)); end_copy()
#endif
  :: copy == r -> overtaken = true
  :: else
  fi;
  if
  :: saved != NONE -> exists[saved] = false
  :: else
  fi;
  saved = VALUE(r, s); used[r] = s + 1; confirmed = STORED; losses_in_a_row = 0;
#ifndef LOSSES_STAY
  losses = 0
#endif
}

/* The value of a save that is not stored is used up, so a late repeat of that save finds none. */
inline answer_save(r, s) {
  if
  :: IN_FORCE(r) && IS_LOW(r, s) ->
#ifdef CONFIRMS_LOW
     confirmed = (state_at[VALUE(r, s)] > confirmed -> state_at[VALUE(r, s)] : confirmed);
#endif
     is_low[r] = false; sent[VALUE(r, s)] = false; exists[VALUE(r, s)] = false
  :: else ->
     if
     :: !IS_NEW(r, s)
     :: IS_NEW(r, s) && CHANGES_NOTHING(r, s) -> sent[VALUE(r, s)] = false; exists[VALUE(r, s)] = false
     :: IS_NEW(r, s) && !CHANGES_NOTHING(r, s) && MAY_SAVE(r) -> apply_save(r, s)
     :: IS_NEW(r, s) && !CHANGES_NOTHING(r, s) && !MAY_SAVE(r) && IN_FORCE(r) -> give_up(r, 0, 0)
     :: else -> assert(!IN_FORCE(r))
     fi
  fi
}

#if defined(KEPT_BACK)
#define IS_SHADOWED(r) IN_FORCE(r)
#elif defined(OVERTAKES)
#define IS_SHADOWED(r) false
#elif defined(ASIDE_IS_STOPPED)
#define IS_SHADOWED(r) (IS_COPY(r) && !overtaken)
#else
#define IS_SHADOWED(r) (IS_COPY(r) && (!overtaken || HAS_TWO_COPIES))
#endif

inline answer_tentative(r) {
  if
  :: IS_NEW(r, 0) && IS_SHADOWED(r) ->
     assert(holder != r && (MAY_SAVE(holder) || HAS_TWO_COPIES));
     sent[VALUE(r, 0)] = false; exists[VALUE(r, 0)] = false
  :: else ->
     if
     :: IS_COPY(r) && !overtaken -> answer_save(r, 0); assert(!overtaken)
     :: IS_COPY(r) && overtaken && HAS_TWO_COPIES -> answer_save(r, 0); assert(HAS_TWO_COPIES)
     :: else -> answer_save(r, 0)
     fi
  fi
}

#define SAVE_STEPS(s) \
  :: d_step { made[me] > s && !sent[VALUE(me, s)] && IN_FORCE(me) && !exists[VALUE(me, s)] -> exists[VALUE(me, s)] = true } \
  :: d_step { made[me] > s && !sent[VALUE(me, s)] && MAY_SEND(VALUE(me, s)) -> sent[VALUE(me, s)] = true } \
  :: d_step { sent[VALUE(me, s)] -> answer_save(me, s) }

active [RUNS] proctype worker() {
  byte me = _pid;
  me < runs;
  do
  /* A run reads its state before it does any work, and is slow or fast at each step. */
  :: d_step { base[me] != NONE && exists[base[me]] -> base[me] = NONE }
  :: d_step { base[me] != NONE && !exists[base[me]] ->
#ifdef AHEAD_FAILS
       assert(IS_OVERTAKEN(me));
#endif
       assert(IS_OVERTAKEN(me) || IS_AHEAD(me));
#ifdef LATE_RUN_FAILS
       failures++;
#endif
       give_up(me, 0, 0)
     }
  :: d_step { base[me] == NONE && !is_over[me] && made[me] < SAVES -> at[me] = at[me] + 1; state_at[VALUE(me, made[me])] = at[me]; made[me]++ }
  :: d_step { base[me] == NONE && !is_over[me] && made[me] < SAVES -> at[me] = at[me] + 3; state_at[VALUE(me, made[me])] = at[me]; made[me]++ }
  :: d_step { base[me] == NONE && !is_over[me] && made[me] == 0 -> state_at[VALUE(me, 0)] = at[me]; made[me]++ }  /* what it has loaded */
  :: d_step { made[me] == 1 && used[me] == 1 -> is_low[me] = true }  /* another process takes the claim over */
  SAVE_STEPS(0)
  SAVE_STEPS(1)
  :: d_step { sent[VALUE(me, 0)] && me > 0 -> answer_tentative(me) }
#ifdef TAKES_BACK
  :: d_step { made[me] == 1 && used[me] == 1 && !is_over[me] -> state_at[VALUE(me, 1)] = loaded[me]; takes_back[me] = true; made[me]++ }
#endif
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
       end_claim(holder); end_aside();
       if
       :: copy != NONE -> end_claim(copy)
       :: else
       fi;
       holder = NONE; copy = NONE;
#endif
       overtaken = false; has_result_value[me] = true
     }
  :: d_step { IN_FORCE(me) -> give_up(me, 1, 0) }  /* it fails */
  :: d_step { copy == me -> end_copy(); end_aside(); give_up(holder, 1, 0) }  /* it fails, and its holder is given up */
  :: d_step { IN_FORCE(me) -> give_up(me, 0, 1) }  /* its claim runs out */
  :: d_step { IN_FORCE(me) -> give_up(me, 0, 0) }  /* it is released */
  od
}

#ifdef STALE_CHOICE
#define IS_STILL_CHOSEN (chosen != NONE)
#else
#define IS_STILL_CHOSEN (chosen != NONE && chosen == holder)
#endif

/* A copy begins. The choice of the present one may be stale too, which only misses. A worker that has that one leaves no room. */
inline begin_copy(ousts, has_room) {
  if
#ifdef OUSTS_ANY
  :: ousts && copy != NONE ->
#else
  :: ousts && copy != NONE && used[copy] > 0 ->
#endif
     assert(overtaken && aside == NONE);
     end_claim(holder); holder = copy; overtaken = false
  :: has_room && aside == NONE -> aside = copy
  :: else -> end_copy()
  fi;
  begin_run(copy)
}

active proctype leader() {
  do
  :: d_step { job == waiting && runs < RUNS -> job = claimed; begin_run(holder) }
  :: d_step { holder != NONE -> chosen = holder }
  :: d_step { IS_STILL_CHOSEN && runs < RUNS -> begin_copy(false, false) }
#ifndef NO_ROOM
  :: d_step { IS_STILL_CHOSEN && runs < RUNS -> begin_copy(false, true) }
#endif
  :: d_step { IS_STILL_CHOSEN && runs < RUNS -> begin_copy(true, false) }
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
    assert((job == claimed) == (holder != NONE) && (copy == NONE && aside == NONE || holder != NONE));
    assert(saved == NONE || exists[saved]);
    assert(job == done || STORED >= confirmed);
    assert(copy == NONE || IS_AHEAD(copy) || base[copy] == NONE || exists[base[copy]]);
    assert(aside == NONE || IS_AHEAD(aside) || base[aside] == NONE || exists[base[aside]]);
    assert(holder == NONE || overtaken || IS_AHEAD(holder) || base[holder] == NONE || exists[base[holder]]);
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
