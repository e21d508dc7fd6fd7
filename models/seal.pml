/*
 * Seals: replica 0 is stopped in order while the rest of its bare majority, the keepers, run. It comes back
 * with or without its mirror, on its own disk or on a copy from any moment. internal/core/consensus/seals.go is the code.
 *
 * A disk is the number of promises that it knows. Ordinary vouching (vouch.pml) gives it them all, and needs an answer
 * from at least one keeper. A seal may reach a keeper at any later time, or never. A keeper's disk may go back too.
 *
 * Checked: the replica takes part only with a disk that knows all its promises.
 *
 * Sizes:  K keepers (1), STARTS new starts (3), SEALS orderly stops (2).
 * Broken: FREE_RESTART  a process with its mirror takes part without telling a keeper
 *         MANY_HEIRS    a keeper honours a seal for any number of later starts
 *         LATE_SEAL     a keeper does not note the end of a seal that it has yet to get
 *         OLD_KEEPER    a keeper in doubt keeps its seals
 *         ONE_KEEPER    (K=2) one keeper's word is enough after a reboot
 * REACH asserts that no seal ever lets a rebooted replica in, and must fail.
 */
#ifndef K
#define K 1
#endif
#ifndef STARTS
#define STARTS 3
#endif
#ifndef SEALS
#define SEALS 2
#endif

#define BIT(i) (1 << (i))
#define HEARS(k) (start >= latest[k])

byte promised, known, seal, start;  /* seal is the number of the one on the disk, or 0 */
bool takesPart = true;
byte copyKnown, copySeal;
byte seals, sealStart[SEALS + 1];
byte flying[K];                     /* the set of seals on their way to each keeper */
byte honoured;                      /* the keepers that have given this process their word */
byte latest[K], kept[K];
bool spent[K];
byte oldLatest, oldKept;            /* a copy of the first keeper's disk */
bool oldSpent;

hidden byte i;

inline learn_start(k) {
#ifndef MANY_HEIRS
  spent[k] = spent[k] || start > latest[k] && latest[k] != sealStart[kept[k]];
#endif
  latest[k] = start
}

inline take_part() {
  assert(known == promised);
  takesPart = true; seal = 0; honoured = 0
}

inline new_start() {
  start++; takesPart = false; honoured = 0
}

inline unseal(k) {
  learn_start(k);
  if
  :: start == sealStart[seal] ->
#ifndef LATE_SEAL
     kept[k] = seal;
#endif
     spent[k] = true;
     take_part()
  :: else -> honoured = honoured | (kept[k] == seal && !spent[k] -> BIT(k) : 0)
  fi
}

#define GET(k, s) \
  :: d_step { (flying[k] & BIT(s)) && s > kept[k] && sealStart[s] >= latest[k] -> latest[k] = sealStart[s]; kept[k] = s; spent[k] = false }

/* A process with the seal's own start sends its keepers no ordinary ask. */
#define KEEPER(k) GET(k, 1) GET(k, SEALS) \
  :: d_step { HEARS(k) -> learn_start(k) } \
  :: d_step { seal && HEARS(k) -> unseal(k) } \
  :: d_step { !takesPart && HEARS(k) && (!seal || start != sealStart[seal]) -> learn_start(k); known = promised; take_part() }

#ifdef ONE_KEEPER
#define IS_HONOURED (honoured != 0)
#else
#define IS_HONOURED (honoured == BIT(K) - 1)
#endif

active proctype group() {
  do
  :: d_step { takesPart && promised < 3 -> promised++; known++ }
  :: d_step { takesPart && seals < SEALS ->
              takesPart = false; seals++; seal = seals; sealStart[seal] = start;
              for (i : 0 .. K - 1) { flying[i] = flying[i] | BIT(seal) }; skip }
  :: d_step { copyKnown = known; copySeal = seal }
  :: d_step { start < STARTS -> new_start() }
  :: d_step { start < STARTS -> new_start(); known = copyKnown; seal = copySeal }
  :: d_step { IS_HONOURED ->
#ifdef REACH
              assert(false);
#endif
              take_part() }
#ifdef FREE_RESTART
  :: d_step { seal && start == sealStart[seal] -> take_part() }
#endif
  :: d_step { oldLatest = latest[0]; oldKept = kept[0]; oldSpent = spent[0] }
  :: d_step { latest[0] = oldLatest; kept[0] = oldKept; flying[0] = 0;
#ifdef OLD_KEEPER
              spent[0] = oldSpent
#else
              spent[0] = true
#endif
            }
  KEEPER(0)
#if K > 1
  KEEPER(1)
#endif
  od
}
