/*
 * `shardline recover`: operators stop the nodes that answer, make a plan from their reports,
 * and have them enter a new branch.
 *
 * Three nodes hold one shard and the catalog. Raft and vouching have models of their own, so a
 * write here is one step of a majority. Each operator runs the command once, and may stop for
 * good at any step, so a later operator is also a repeat. Nodes restart at any time, and one
 * disk goes back to an earlier state of its replica.
 *
 *   OPS=n      operators (2)
 *   SAME       all operators reach the same nodes. Otherwise each reaches any set of them.
 *
 * Checked:
 *   - A plan that does not list the shard, or the catalog, keeps all that its nodes' branches had confirmed.
 *   - A plan that lists it keeps all that any of its nodes has stored since the group was last founded.
 *   - Within a branch, a write is confirmed only on top of all earlier ones, and by two nodes.
 *   - With SAME, the nodes never split, and a run that ends leaves none of them behind.
 *
 * Broken variants:
 *   NO_PAUSE         a node goes on working after its report
 *   VOLATILE_PAUSE   a restart ends the pause
 *   NO_BALLOTS       the last operator to come takes a node over
 *   VOLATILE_BALLOT  a restart forgets the ballot
 *   ANY_BRANCH       a node obeys a pause that was meant for the branch that it has left
 *   NO_STRAGGLERS    a repeat leaves out the nodes that an interrupted run had only paused
 *   ONE_LOOK         a node is left out for a report that may be older than the latest branch
 *   IN_PLACE         nodes still hear those of other branches
 *   TRUST_DOUBTFUL   a possibly old disk counts towards a majority that loses nothing
 *   ANY_SOURCE       the shard goes on from any replica
 *   SERVE_ALONE      the source confirms writes before it has a second voter
 *   SOLE_TRUSTS      a sole voter trusts a disk that may be old
 *   REACH            asserts that no write is confirmed after a second recovery has mended an interrupted one
 */
#ifndef OPS
#define OPS 2
#endif
#define N 3
#define WRITES 2
#define BIT(i) (1 << (i))
#define HAS(set, i) ((set) & BIT(i))
#define COVERS(a, b) (((a) & (b)) == (b))

/* Operator k has ballot k, and founds branch k. Branch 0 is the cluster's first. */
byte branch[N], ballot[N];
bool paused[N];
/* reported is the operator whose plan this process would accept. */
byte reported[N];
/* A node's catalog has the founding of the shard that counts, and the changes that it has heard of. */
byte base[N], changes[N];
/* A replica has the founding that it is of, and a set of writes. It is dormant if that is below base. */
byte era[N], log[N];
bool sole[N], doubt[N];

/* By branch: its ancestors and founders, and the writes and changes that it must have. */
byte ancestors[OPS + 1], founders[OPS + 1], owed[OPS + 1], owedChanges[OPS + 1];
/* The branches that have promised to lose nothing of their parent's. */
byte parent[OPS + 1], keepsWrites, keepsChanges;
byte written, changed, reach;
bool mended;

#ifdef IN_PLACE
#define SAME_BRANCH(a, b) true
#else
#define SAME_BRANCH(a, b) (branch[a] == branch[b])
#endif
#ifdef NO_PAUSE
#define HEAR(a, b) (a != b && SAME_BRANCH(a, b))
#else
#define HEAR(a, b) (a != b && !paused[a] && !paused[b] && SAME_BRANCH(a, b))
#endif
#define VOTES(a) (era[a] == base[a] && !doubt[a])
#define PAIR(a, b) (HEAR(a, b) && VOTES(a) && VOTES(b) && era[a] == era[b] && !sole[a] && !sole[b])

inline pick(v) { if :: v = 0 :: v = 1 :: v = 2 fi }
inline pickSet(v) { if :: v = 1 :: v = 3 :: v = 5 :: v = 6 :: v = 7 fi }

/* Nothing may be confirmed in a branch once a child has promised to have all of it. */
inline checkHeirs(promised, from) {
  for (h : 1 .. OPS) { assert(!(HAS(promised, h) && parent[h] == from)) }
  h = 0
}

inline confirm(x, y) {
  assert(x != y && COVERS(log[x] | log[y], owed[branch[x]] | owed[branch[y]]));
  checkHeirs(keepsWrites, branch[x]);
  log[x] = log[x] | log[y] | BIT(written);
  log[y] = log[x];
  owed[branch[x]] = owed[branch[x]] | BIT(written);
#ifdef IN_PLACE
  for (h : 0 .. OPS) { owed[h] = owed[h] | BIT(written) }
  h = 0;
#endif
  written++
}

proctype cluster() {
  byte a, b, h, oldEra, oldLog;
  bool oldSole, saved, restored, restarted;
  do
  :: atomic {
      pick(a); pick(b);
      if
      :: written < WRITES && a < b && PAIR(a, b) ->
        confirm(a, b);
#ifdef REACH
        assert(!(mended && branch[a] == OPS));
#endif
#ifdef SERVE_ALONE
      :: written < WRITES && VOTES(a) && sole[a] && !paused[a] -> confirm(a, a)
#endif
      :: !changed && a < b && HEAR(a, b) ->
        checkHeirs(keepsChanges, branch[a]);
        changed = 1; changes[a] = 1; changes[b] = 1; owedChanges[branch[a]] = 1
      /* The source gives another node a copy and a vote. */
      :: HEAR(a, b) && VOTES(a) && sole[a] && era[b] < era[a] ->
        era[b] = era[a]; base[b] = base[a]; log[b] = log[a]; doubt[b] = false; sole[a] = false; sole[b] = false
      /* Replicas in doubt are vouched for if all three answer. */
      :: a == 0 && b == 1 && HEAR(0, 1) && HEAR(0, 2) && era[0] == base[0] && era[0] == era[1] && era[0] == era[2] ->
        for (b : 0 .. N - 1) { log[b] = log[0] | log[1] | log[2]; doubt[b] = false; sole[b] = false }
      :: a == 0 && b == 0 && !saved -> saved = true; oldEra = era[0]; oldLog = log[0]; oldSole = sole[0]
      :: a == 0 && b == 0 && saved && !restored ->
        restored = true; era[0] = oldEra; log[0] = oldLog; sole[0] = oldSole; reported[0] = 0;
#ifdef SOLE_TRUSTS
        doubt[0] = !sole[0];
#else
        doubt[0] = true;
#endif
        oldEra = 0; oldLog = 0; oldSole = false
      :: a == b && !restarted && paused[a] ->
        restarted = true; reported[a] = 0;
#ifdef VOLATILE_PAUSE
        paused[a] = false;
#endif
#ifdef VOLATILE_BALLOT
        ballot[a] = 0;
#endif
      :: else
      fi;
      a = 0; b = 0
    }
  od
}

proctype operator(byte me) {
  byte nodes, tip, i, sound, source, newest, best, heard, known, stopped, outside;
  byte seen[N], eras[N], logs[N];
  bool alone, listed;

  /* A look asks one node after another, and finds the latest branch. Its nodes take part, and so do its founders that were paused. */
  atomic {
#ifdef SAME
    nodes = reach;
#else
    pickSet(nodes);
#endif
  }
look:
  do
  :: atomic {
      i < N ->
      seen[i] = (HAS(nodes, i) -> branch[i] : 0);
      stopped = stopped | (HAS(nodes, i) && paused[i] -> BIT(i) : 0);
      i++
    }
  :: i == N -> break
  od;
  atomic {
    for (i : 0 .. N - 1) { if :: HAS(nodes, i) && HAS(ancestors[seen[i]], tip) -> tip = seen[i] :: else fi }
    for (i : 0 .. N - 1) {
      if
      :: seen[i] == tip
#ifndef NO_STRAGGLERS
      :: seen[i] != tip && HAS(stopped, i) && HAS(founders[tip], i) && HAS(ancestors[tip], seen[i])
#endif
      :: else -> outside = outside | HAS(nodes, i)
      fi
    }
    i = 0; stopped = 0;
    if
#ifndef ONE_LOOK
    /* A node is left out only by a look that began after the branch had been seen. */
    :: outside && !HAS(known, tip) -> known = known | BIT(tip); tip = 0; outside = 0; goto look
#endif
    :: else -> nodes = nodes & ~outside; known = 0; outside = 0
    fi
  }

  /* Each node pauses, and reports. A refusal ends this run. */
  do
  :: atomic { i < N && !HAS(nodes, i) -> i++ }
  :: atomic {
      i < N &&
#ifndef ANY_BRANCH
      branch[i] == seen[i] &&
#endif
#ifndef NO_BALLOTS
      ballot[i] < me &&
#endif
      HAS(nodes, i) ->
      paused[i] = true; ballot[i] = me; reported[i] = me;
      eras[i] = era[i]; logs[i] = log[i]; heard = heard | changes[i]; seen[i] = 0;
      newest = (base[i] > newest -> base[i] : newest);
#ifdef TRUST_DOUBTFUL
      sound = sound | BIT(i);
#else
      sound = sound | (doubt[i] -> 0 : BIT(i));
#endif
      sound = sound | (sole[i] -> BIT(N + i) : 0);
      i++
    }
  :: i == N -> break
  od;

  atomic {
    best = 0;
    for (i : 0 .. N - 1) {
      if
      :: HAS(sound, i) && eras[i] == newest -> best++; alone = alone || HAS(sound, N + i)
      :: else
      fi
    }
    listed = best < 2 && !alone && !(nodes == 7 && eras[0] == newest && eras[1] == newest && eras[2] == newest);
    /* The source has the best log of the latest founding. */
    source = N;
    for (i : 0 .. N - 1) {
      if
      :: HAS(nodes, i) && (source == N || eras[i] > eras[source] || eras[i] == eras[source] && logs[i] > logs[source]) -> source = i
#ifdef ANY_SOURCE
      :: HAS(nodes, i) -> source = i
#endif
      :: else
      fi
    }
    best = 0;
    for (i : 0 .. N - 1) { best = best | (HAS(nodes, i) && eras[i] >= eras[source] -> logs[i] : 0) }
    ancestors[me] = ancestors[tip] | BIT(tip); founders[me] = nodes; parent[me] = tip;
    if
    :: listed -> owed[me] = best; newest++
    :: else -> owed[me] = owed[tip]; keepsWrites = keepsWrites | BIT(me); assert(COVERS(best, owed[tip]))
    fi;
    if
    :: nodes != 1 && nodes != 2 && nodes != 4 -> keepsChanges = keepsChanges | BIT(me); assert(heard >= owedChanges[tip])
    :: else
    fi;
    owedChanges[me] = heard;
    for (i : 0 .. N - 1) { eras[i] = 0; logs[i] = 0 }
    i = 0; best = 0; sound = 0; alone = false
  }

  /* Each node enters the new branch, unless it has restarted or another operator has taken it over. */
  do
  :: atomic {
      if :: reported[0] == me -> i = 0 :: reported[1] == me -> i = 1 :: reported[2] == me -> i = 2 fi;
      mended = mended || tip != 0 && branch[i] != tip;
      branch[i] = me; paused[i] = false; ballot[i] = 0; reported[i] = 0; base[i] = newest; changes[i] = heard;
      if
      :: listed && i == source -> era[i] = newest; sole[i] = true; doubt[i] = false
      :: true /* The source may also crash before it has founded the shard. */
      fi;
      nodes = nodes & ~BIT(i); i = 0
    }
  :: nodes == 0 -> break
  od;
#ifdef SAME
  /* All that this run left behind is in its branch, or in one that a later run has made of that. */
  atomic {
    for (i : 0 .. N - 1) { assert(!HAS(reach, i) || branch[i] == me || HAS(ancestors[branch[i]], me)) }
    i = 0
  }
#endif
}

#ifdef SAME
/* No two nodes are ever in branches of which neither comes from the other. */
#define RELATED(a, b) (branch[a] == branch[b] || HAS(ancestors[branch[a]], branch[b]) || HAS(ancestors[branch[b]], branch[a]))
active proctype neverSplit() {
  atomic { !(RELATED(0, 1) && RELATED(0, 2) && RELATED(1, 2)) -> assert(false) }
}
#endif

init {
  byte k;
  atomic {
#ifdef SAME
    pickSet(reach);
#endif
    if :: doubt[1] = true; doubt[2] = true :: true fi; /* Two machines may have rebooted. */
    run cluster();
    for (k : 1 .. OPS) { run operator(k) }
  }
}
