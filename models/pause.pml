/* Pausing a bag by its space's policy (leader/policies, gateway/manage/policies.go).
 *
 * The catalog says whether the bag is paused, and each shard logs a copy with the catalog's version. An operator pauses,
 * unpauses and pauses again, so odd versions are paused. A command's gateway sends the copy to every shard and waits
 * until all have applied it, or dies. Its calls may arrive at any later time. A leader also logs a copy when its own
 * view of the catalog is newer and differs, and that view may be of any age. The bag may widen from shard 0 to shard 1.
 *
 * Checked: no claim takes effect from the answer to a pause until the next unpause begins, an answered unpause
 * stays in force, and shards that have nothing left to do agree with the catalog.
 *
 * Broken variants:
 *   VIEW_ONLY    a new leader goes by its view of the catalog, and not by its log
 *   AT_APPLY     a leader goes on granting claims until its own copy has been applied
 *   SPAN_ONLY    a command waits only for the shards that the bag is on
 *   NO_VERSION   a shard takes a copy that is older than its own
 *   NO_FOLLOW    leaders log only what gateways send
 */
#define NS 2
#define VERSIONS 3
#define CLAIM 9
#define isPaused(version) ((version) % 2 == 1)

byte catalog, answered;
bool isWide, isRunning;
/* A shard's log has applied one version, and its leader has proposed another and sees a third. */
byte applied[NS], proposed[NS], view[NS];
chan unapplied[NS] = [3] of { byte };

inline propose(version) {
    unapplied[s] ! version;
#ifdef NO_VERSION
    proposed[s] = version
#else
    proposed[s] = (version > proposed[s] -> version : proposed[s])
#endif
}

#ifdef AT_APPLY
#define inForce applied[s]
#else
#define inForce proposed[s]
#endif

#ifdef NO_FOLLOW
#define mustFollow false
#else
#define mustFollow (view[s] > proposed[s] && isPaused(view[s]) != isPaused(proposed[s]))
#endif

#ifdef SPAN_ONLY
#define allHaveApplied (applied[0] == catalog && (!isWide || applied[1] == catalog))
#else
#define allHaveApplied (applied[0] == catalog && applied[1] == catalog)
#endif

active [NS] proctype shard() {
    byte s = _pid, entry;
    do
    :: atomic { nfull(unapplied[s]) && !isPaused(inForce) && (s == 0 || isWide) -> unapplied[s] ! CLAIM }
    :: atomic { nfull(unapplied[s]) && catalog > 0 -> select(entry : 1 .. catalog); propose(entry); entry = 0 }
    :: atomic { nfull(unapplied[s]) && mustFollow -> propose(view[s]) }
    :: atomic { view[s] < catalog -> view[s]++ }
    :: atomic {
        unapplied[s] ? entry ->
        if
        :: entry == CLAIM -> assert(!(answered == catalog && isPaused(catalog)))
#ifdef NO_VERSION
        :: else -> applied[s] = entry
#else
        :: else -> applied[s] = (entry > applied[s] -> entry : applied[s])
#endif
        fi;
        assert(answered != catalog || isPaused(catalog) || !isPaused(applied[s]));
        entry = 0
    }
    :: atomic { /* An election loses what has not been committed. */
        do
        :: unapplied[s] ? _
        :: empty(unapplied[s]) -> break
        od;
        select(entry : 0 .. catalog);
        view[s] = entry;
        entry = 0;
#ifdef VIEW_ONLY
        proposed[s] = view[s]
#else
        proposed[s] = applied[s]
#endif
    }
    :: atomic { empty(unapplied[s]) && view[s] == catalog && !mustFollow -> assert(isPaused(applied[s]) == isPaused(catalog)) }
    od
}

active proctype operator() {
    do
    :: atomic { !isRunning && catalog < VERSIONS -> catalog++; isRunning = true }
    :: atomic { isRunning && allHaveApplied -> answered = catalog; isRunning = false }
    :: atomic { isRunning -> isRunning = false }
    :: isWide = true
#ifdef REACH
    :: assert(answered < VERSIONS)
#endif
    od
}
