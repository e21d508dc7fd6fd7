/* Searches for two patterns of one wide bag run side by side, and each may create its tuple. A probe's pattern matches both.
 * journal/wide/wide-updates.md has the design. wide_update.pml shows that a search and a probe each find an instant with no stored match.
 *
 * Checked: the probe says "none" only if at some instant there was no tuple, be it stored, or created and yet to be stored.
 *
 * Broken variants (define one):
 *   ONE_SEARCH    the probe's second round waits for only one of the searches that have had their instant
 * REACH asserts that a good ending cannot happen, so it must fail too.
 */
#define BIT(i) (1 << (i))

/* These have a bit for each pattern. */
byte stored, creating, awaited;
bool is_watching, is_rechecking;

/* For the check only: the creations that would void the probe's instant, and whether one has. */
byte doubtful;
bool is_void;

active [2] proctype search() {
  byte own = BIT(_pid);
  do
  :: d_step { !((stored | creating) & own) -> creating = creating | own }
  :: d_step { creating & own -> stored = stored | own; is_watching = false; is_void = is_void || (doubtful & own) }
  :: d_step { creating & own ->
       creating = creating & ~own; doubtful = doubtful & ~own;
#ifdef ONE_SEARCH
       awaited = (awaited & own -> 0 : awaited)
#else
       awaited = awaited & ~own
#endif
     }
  :: d_step { stored = stored & ~own }
  od
}

active proctype prober() {
  do
  :: d_step { !stored -> is_watching = true; is_rechecking = false; awaited = 0; doubtful = creating; is_void = false }
  :: d_step { is_watching && !is_rechecking -> is_rechecking = true; awaited = creating }
  :: atomic { is_watching && is_rechecking && !awaited ->
#ifdef REACH
       assert(!creating);
#endif
       break }
  od;
  assert(!is_void)
}
