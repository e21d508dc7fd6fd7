/*
 * Clones: three disks of one group, which prove each other older by their starts.
 * internal/core/consensus/ancestry.go and disputes.go are the code.
 *
 * A start is a count times CHANCES, plus a part that no other start of that node and count has. A node
 * reboots, hears another, or is vouched for by both others, in any order. So any node may be down or cut off.
 *
 * By default a disk is copied at any moment, and goes back to the copy once all others have mended, up to RESTORES times.
 * Checked: the group is never in dispute, whatever reboots come between.
 *
 * With CLONE, all three disks are copied at once. Each copy boots and is vouched for, which is the rehearsal. Then the first
 * two nodes get their own disks back. With RESTARTED, those have meanwhile run by themselves, with starts of their own.
 * Checked: nobody is vouched for from then on.
 *
 * With TERMS, any two nodes may also hold so many elections and catch up, and an operator may vouch for two of them.
 * The group then asks its operator if a disk is proved older and only the prover has the newer history.
 * Checked: it never asks after reboots alone, nor once the operator has said that the disk was restored.
 * With CLONE and LEFT_OUT, the rehearsal elects a leader without the first node. Checked: nobody is vouched for once they meet.
 *
 * Sizes:  BOOTS (3) reboots, beside those that a copy or a later start calls for. RESTORES (2). TERMS (0).
 * Broken: NO_DISPUTE   the proof is not used
 *         ANY_START    a node witnesses every start that it hears, so the proof is lost
 *         LAST_ONLY    an ancestry is only the last two starts, and proves any other missing
 *         NO_MENDING   a disk that has mended stays proved older
 *         ALWAYS_ANEW  (CLONE, RESTARTED) an ancestry begins anew whenever its node is vouched for
 *         NO_QUESTION  (LEFT_OUT) only a majority of older disks stops the group
 *         NO_PROOF     (TERMS) the group asks whenever most logs lag
 *         NO_ANSWER    (TERMS) the operator's word leaves the proof
 * REACH_ANSWER asserts that no disk mends after that word, and must fail.
 * REACH asserts that no disk mends after the last restore, or with CLONE that no dispute is found, and must fail.
 */
#ifndef BOOTS
#define BOOTS 3
#endif
#ifndef RESTORES
#define RESTORES 2
#endif
#ifndef TERMS
#define TERMS 0
#endif
#define CHANCES 2
#define STARTS 16
#define BIT(i) (1 << (i))

typedef Disk {
  byte own, first; /* its latest start, and the first of its ancestry */
  unsigned had : STARTS;
  bool doubt, mending;
  byte last; /* the term of its last entry */
  byte latest[3], witnessed[3] /* latest[i] of disk i is above own once it has been superseded */
}
Disk disk[3], copy[3];
typedef Set { unsigned all : STARTS }
Set used[3];

byte boots, restores, old = 3, copied, vouched; /* old is the disk that has yet to mend; the last two are sets */
#define BEFORE 0
#define REHEARSAL 1
#define MET 2
byte phase, term;
bool answered; /* the operator has said that the old disk was restored */
hidden byte k, next;

#ifdef LAST_ONLY
#define LACKS(i, s) ((s) > 0 && !(disk[i].had & BIT(s)))
#else
#define LACKS(i, s) ((s) > disk[i].first && !(disk[i].had & BIT(s)))
#endif
#define PROVES(i, j) LACKS(j, disk[i].witnessed[j])
#define DISPUTE (PROVES(0, 1) && PROVES(0, 2) || PROVES(1, 0) && PROVES(1, 2) || PROVES(2, 0) && PROVES(2, 1))
/* Disk k shares the history of i, which has proved j older, if it is as far on, or has that proof too. */
#define BEHIND(k, i, j) (disk[k].last < disk[i].last && !PROVES(k, j))
#ifdef NO_PROOF
#define ALONE(i, j, k) (BEHIND(j, i, j) && BEHIND(k, i, j))
#else
#define ALONE(i, j, k) (PROVES(i, j) && BEHIND(j, i, j) && BEHIND(k, i, j))
#endif
#ifdef NO_QUESTION
#define ASKS_ABOUT(j, a, b) false
#else
#define ASKS_ABOUT(j, a, b) (ALONE(a, j, b) || ALONE(b, j, a))
#endif
#define QUESTION (ASKS_ABOUT(0, 1, 2) || ASKS_ABOUT(1, 0, 2) || ASKS_ABOUT(2, 0, 1))
#define RUNS(i) (disk[i].latest[i] == disk[i].own)
#define HEARS(i, j) (RUNS(i) && RUNS(j) && disk[j].own >= disk[i].latest[j] && disk[i].own >= disk[j].latest[i])
#define NEXT(i, chance) ((disk[i].latest[i] / CHANCES + 1) * CHANCES + (chance))
#define FREE(i, chance) (NEXT(i, chance) < STARTS && !(used[i].all & BIT(NEXT(i, chance))))

inline assign(to, from) {
  to.own = from.own; to.first = from.first; to.had = from.had; to.doubt = from.doubt; to.mending = from.mending; to.last = from.last;
  for (k : 0 .. 2) { to.latest[k] = from.latest[k]; to.witnessed[k] = from.witnessed[k] }
}

inline start(d, i, s) {
#ifdef LAST_ONLY
  d.had = BIT(d.own);
#endif
  d.own = s; d.latest[i] = s; d.had = d.had | BIT(s); d.doubt = true; used[i].all = used[i].all | BIT(s)
}

inline boot(i, chance) { next = NEXT(i, chance); start(disk[i], i, next) }

/* Node i gets an ask or an answer from j, or a stamp which says that j has been vouched for. */
inline hear(i, j) {
  disk[i].latest[j] = disk[j].own;
#ifdef ANY_START
  disk[i].witnessed[j] = disk[j].own
#else
  disk[i].witnessed[j] = (!PROVES(i, j) || !disk[i].doubt && !disk[j].doubt -> disk[j].own : disk[i].witnessed[j])
#endif
}

inline begin_anew(d) { d.first = d.own; d.had = BIT(d.own); d.mending = false }

inline vouch(i, a, b) {
  hear(a, i); hear(b, i); hear(i, a); hear(i, b);
  disk[i].mending = disk[i].mending || PROVES(a, i) || PROVES(b, i);
  if
#ifndef NO_DISPUTE
  :: DISPUTE ->
#if !defined(CLONE) || defined(REACH)
     assert(false)
#else
     skip
#endif
  :: !DISPUTE && QUESTION ->
#ifndef CLONE
     assert(old != 3 && !answered);
     if
     :: ASKS_ABOUT(i, a, b) ->
        assert(old == i); answered = true;
#ifndef NO_ANSWER
        disk[i].first = disk[i].own; disk[i].had = BIT(disk[i].own)
#endif
     :: else
     fi
#else
     skip
#endif
#else
  :: false
#endif
  :: else ->
     assert(phase != MET);
     disk[i].doubt = false; vouched = vouched | (phase == REHEARSAL -> BIT(i) : 0);
#ifdef REACH
     assert(old != i || restores < RESTORES);
#endif
#ifdef REACH_ANSWER
     assert(old != i || !answered);
#endif
     answered = answered && old != i; old = (old == i -> 3 : old);
#ifndef NO_MENDING
     if
     :: disk[i].mending -> begin_anew(disk[i])
     :: else
     fi
#endif
  fi
}

/* The original of disk i boots by itself, and is vouched for. */
inline restart_original(i) {
  next = (copy[i].latest[i] / CHANCES + 1) * CHANCES;
  next = next + (used[i].all & BIT(next) -> 1 : 0);
  start(copy[i], i, next);
#ifdef ALWAYS_ANEW
  begin_anew(copy[i])
#endif
}

byte stopped; /* the set of disks that are copies, and have yet to boot */
#define UP(i) (!(stopped & BIT(i)))

#define BOOT(i, chance) \
  :: d_step { FREE(i, chance) && (!UP(i) || !RUNS(i) || boots < BOOTS) -> \
              boots = boots + (UP(i) && RUNS(i)); stopped = stopped & ~BIT(i); boot(i, chance) }
#define PAIR(i, j) \
  :: d_step { UP(i) && UP(j) && HEARS(i, j) -> hear(i, j) } \
  :: d_step { UP(i) && UP(j) && RUNS(i) && disk[j].latest[i] > disk[i].own -> disk[i].latest[i] = disk[j].latest[i] }
/* Terms are never used twice, since a fork within one is for landmarks to find. */
#define SOUND(i, j) (TERMS > 0 && UP(i) && UP(j) && HEARS(i, j) && !disk[i].doubt && !disk[j].doubt)
#define LOG(i, j) \
  :: d_step { SOUND(i, j) && disk[i].last >= disk[j].last && term < TERMS -> term++; disk[i].last = term } \
  :: d_step { SOUND(i, j) && disk[i].last > disk[j].last -> disk[j].last = disk[i].last }
/* An operator vouches for two nodes that have no proof against each other, while the third is down. */
#define OPERATOR(i, j) \
  :: d_step { TERMS > 0 && phase != MET && UP(i) && UP(j) && HEARS(i, j) && old != i && old != j && (disk[i].doubt || disk[j].doubt) -> \
              hear(i, j); hear(j, i); disk[i].doubt = false; disk[j].doubt = false; vouched = vouched | (phase == REHEARSAL -> BIT(i) | BIT(j) : 0) }
#define NODE(i, a, b) \
  BOOT(i, 0) BOOT(i, 1) PAIR(i, a) PAIR(i, b) LOG(i, a) LOG(i, b) \
  :: d_step { !stopped && disk[i].doubt && HEARS(i, a) && HEARS(i, b) && HEARS(a, b) -> vouch(i, a, b) }
#define RESTORE(i) \
  :: d_step { restores < RESTORES && copied == 0 -> assign(copy[i], disk[i]); copied = copied | BIT(i) } \
  :: d_step { (copied & BIT(i)) && (old == 3 || old == i) -> \
              assign(disk[i], copy[i]); assign(copy[i], blank); copied = 0; old = i; answered = false; restores++; stopped = stopped | BIT(i) }
hidden Disk blank;

active proctype group() {
  d_step { disk[0].had = 1; disk[1].had = 1; disk[2].had = 1 }
  do
  NODE(0, 1, 2) NODE(1, 0, 2) NODE(2, 0, 1) OPERATOR(1, 2)
#ifdef LEFT_OUT
  :: d_step { phase == BEFORE -> assign(copy[0], disk[0]); assign(copy[1], disk[1]); stopped = 7; copied = term; phase = REHEARSAL }
  :: d_step {
       phase == REHEARSAL && vouched == 6 && disk[2].last > copied ->
       assign(disk[0], copy[0]); assign(disk[1], copy[1]); assign(copy[0], blank); assign(copy[1], blank); stopped = 3; phase = MET
     }
#elif defined(CLONE)
  :: d_step { phase == BEFORE -> assign(copy[0], disk[0]); assign(copy[1], disk[1]); stopped = 7; phase = REHEARSAL }
  :: d_step {
       phase == REHEARSAL && vouched == 7 ->
#ifdef RESTARTED
       restart_original(0); restart_original(1);
#endif
       assign(disk[0], copy[0]); assign(disk[1], copy[1]); assign(copy[0], blank); assign(copy[1], blank); stopped = 3; phase = MET
     }
#else
  RESTORE(0) RESTORE(1)
#endif
  od
}
