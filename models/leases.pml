/*
 * The lease of a connection. A worker holds one claim, and has up to NC connections one after the other.
 * Connection c is at gateway c % 2. A gateway may see a Hello or a hang-up at any later time, and may die or be cut off.
 * It reports each change once, and again if the answer is lost or the leader changes. Otherwise it only sends heartbeats.
 * A new leader knows only the log: the claim's latest connection, and the time left of a lease that is running down.
 *
 * Checked:
 *   never early  The claim lasts a LEASE from the end of the last connection that the shard has heard of,
 *                or else LOST from that gateway's last heartbeat.
 *   never late   Once the worker is dead and the gateways have told what they know, the claim ends within LOST, and an
 *                election adds less than SILENT. It ends within a LEASE if every connection was reported as closed,
 *                apart from those whose gateways had died before the last one was heard of.
 *   quiet        Nothing is logged while the worker stays connected and its gateway is heard, even after an election.
 *
 * Broken variants:
 *   ANY_END_COUNTS   The end of any connection counts as the worker's death.
 *   UNLOGGED_MOVE    Only the leader remembers the latest connection.
 *   UNLOGGED_END     A gateway is answered, and forgets a closed connection, before the log has its end.
 *   UNLOGGED_RETURN  The first heartbeat after a logged silence is not logged.
 *   UNLOGGED_SILENCE A silence is not logged.
 *   NO_SUPERSEDING   A silent gateway's report stands although a later connection has come and gone.
 *   NO_RETELLING     A new leader takes heartbeats from a gateway that has not reported its claims again.
 * STALE_HELLO shows a limit: the shard first hears of an abandoned connection, as an open one, after its successor.
 * If the successor's gateway is dead by then, the claim gets a LEASE from that connection's end, and not LOST.
 * REACH asserts that the claim never ends.
 */
#ifndef NC
#define NC 2
#endif
#ifndef ELECTIONS
#define ELECTIONS 2
#endif
#define LEASE 2
#define LOST 4
#define SILENT 2
#define G(c) ((c) % 2)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define NONE 0
#define OPEN 1
#define CLOSED 2
/* The latest connection is one of these, or a connection's number. */
#define WINNER 8
#define GONE 9

/* The worker. */
byte current; bool dead;
/* The gateways: what they have seen, what this leader has answered, and whether any has answered. */
byte seen[NC], told[NC]; bool acked[NC], down[2];
/* The log. A left of 0 is a whole lease. */
byte logged = WINNER, left;
/* The leader. own is the time that the claim has without any open connection, and heardSince has a bit for each gateway. */
byte latest = WINNER, own = LOST, untold, unheard[2], heardSince[NC]; bool stands[NC], doubted[NC], runsDown;
/* The observer. */
byte known, sinceEnd, sinceBeat, sinceTold, slack, elections; bool reported[NC], excused[NC], disturbed, wasCutOff;
byte i, time;

#if NC == 2
#define ANY(P) (P(0) || P(1))
#else
#define ANY(P) (P(0) || P(1) || P(2))
#endif
#define STANDS(c) stands[c]
#define KEEPS(c) (stands[c] && !doubted[c] && unheard[G(c)] < SILENT)
#define LASTS(c) (stands[c] && !doubted[c] && unheard[G(c)] < LOST)
#define DUE (own == 0 && !ANY(LASTS))
#define HAS_NEWS(c) (c <= current && !down[G(c)] && told[c] != CLOSED)
#define SETTLED (dead && !ANY(HAS_NEWS))
#define MAY_LIVE(c) (reported[c] && told[c] != CLOSED && !excused[c])
#ifdef STALE_HELLO
#define IS_IN_ORDER(c) true
#else
#define IS_IN_ORDER(c) (c >= known || acked[c] || stands[c] || seen[c] == CLOSED)
#endif

inline note() {
	time = own;
	for (i : 0 .. NC - 1) { if :: LASTS(i) -> time = MAX(time, LOST - unheard[G(i)]) :: else fi }
	if
	:: ANY(KEEPS) || !ANY(STANDS) && !runsDown && untold < SILENT -> time = 0
	:: else -> time++
	fi;
	assert(disturbed || time == left && logged == latest);
	left = time; time = 0; i = 0;
#ifdef UNLOGGED_MOVE
	logged = (latest == GONE -> GONE : WINNER)
#else
	logged = latest
#endif
}

inline hear(g) {
	unheard[g] = 0;
	for (i : 0 .. NC - 1) {
		if :: stands[i] -> heardSince[i] = heardSince[i] | 1 << (g) :: else fi;
		if :: G(i) == g -> doubted[i] = false :: else fi
	}
	i = 0;
	if :: G(known) == g && told[known] == OPEN -> sinceBeat = 0 :: else fi
}

inline open(c) {
	if
	:: !stands[c] ->
		stands[c] = true; heardSince[c] = 1 << G(c);
		if :: !acked[c] || latest == GONE -> latest = c :: else fi
	:: else
	fi;
	reported[c] = true;
	if
	:: c > known -> known = c; sinceEnd = 0; wasCutOff = false; for (i : 0 .. NC - 1) { excused[i] = down[G(i)] }; i = 0
	:: else
	fi;
	if :: c == known -> sinceBeat = 0 :: else fi
}

inline close(c) {
	if
#ifdef ANY_END_COUNTS
	:: true ->
#else
	:: latest == c || latest == WINNER && acked[c] ->
#endif
		latest = GONE; own = LEASE;
		for (i : 0 .. NC - 1) {
			if
			:: i != c && stands[i] ->
#ifndef NO_SUPERSEDING
				doubted[i] = doubted[i] || stands[c] && !(heardSince[c] & 1 << G(i));
#endif
				if :: latest == GONE || unheard[G(i)] <= unheard[G(latest)] && !doubted[i] -> latest = i :: else fi
			:: else
			fi
		}
		i = 0
	:: else -> own = (latest < NC && stands[latest] -> LEASE : (stands[c] -> LOST : MAX(own, LEASE)))
	fi;
	stands[c] = false; heardSince[c] = 0; runsDown = true
}

proctype connection(byte c) {
	bool isAnswered;
	do
	:: d_step { c <= current && !down[G(c)] && seen[c] == NONE -> seen[c] = OPEN }
	:: d_step { seen[c] == OPEN && !down[G(c)] && (c < current || dead) -> seen[c] = CLOSED }
	:: atomic { !down[G(c)] && told[c] != seen[c] && IS_IN_ORDER(c) ->
		if :: isAnswered = true :: skip fi;
		d_step {
			hear(G(c));
			if :: seen[c] == OPEN -> open(c) :: else -> close(c) fi;
			if
#ifdef UNLOGGED_END
			:: seen[c] == CLOSED
#endif
			:: else -> note()
			fi;
			if :: isAnswered -> told[c] = seen[c]; acked[c] = true :: else fi;
			isAnswered = false
		}
	}
	:: d_step { c < 2 && !down[G(c)] ->
		hear(G(c));
#ifndef UNLOGGED_RETURN
		note()
#endif
	}
	:: d_step { c < 2 && !down[G(c)] -> down[G(c)] = true }
	od
}

init {
	atomic {
		seen[0] = OPEN; told[0] = OPEN; acked[0] = true; stands[0] = true; heardSince[0] = 1; reported[0] = true;
		for (i : 0 .. NC - 1) { run connection(i) }
		i = 0
	}
	do
	:: d_step { !dead && current < NC - 1 -> current++; disturbed = true }
	:: d_step { !dead -> dead = true; disturbed = true }
	:: d_step { elections < ELECTIONS ->
		elections++;
		if :: SETTLED -> slack = slack + SILENT - 1 :: else fi;
		latest = logged; untold = 0; runsDown = left > 0 || latest == GONE;
		own = (left > 0 -> left - 1 : (latest == GONE -> LEASE : LOST));
		for (i : 0 .. NC - 1) {
			stands[i] = false; doubted[i] = false; heardSince[i] = 0;
#ifndef NO_RETELLING
			if :: told[i] == OPEN -> told[i] = NONE :: else fi
#endif
		}
		i = 0
	}
	:: atomic { DUE ->
#ifdef REACH
		assert(false);
#else
		assert(seen[known] == CLOSED && sinceEnd >= LEASE || wasCutOff);
#endif
		down[0] = true; down[1] = true; break
	}
	:: d_step { !DUE ->
		if :: own > 0 -> own-- :: else fi;
		if :: untold < SILENT -> untold++ :: else fi;
		for (i : 0 .. 1) { if :: unheard[i] < LOST -> unheard[i]++ :: else fi }
		if :: sinceBeat < LOST -> sinceBeat++ :: else fi;
		if :: seen[known] == CLOSED && sinceEnd < LEASE -> sinceEnd++ :: else fi;
		wasCutOff = wasCutOff || sinceBeat >= LOST;
		disturbed = disturbed || sinceBeat >= SILENT;
		if
#ifdef UNLOGGED_SILENCE
		:: ANY(STANDS) -> i = 0
#endif
		:: else -> note()
		fi;
		if
		:: SETTLED -> sinceTold++; assert(sinceTold <= (ANY(MAY_LIVE) -> LOST + slack : LEASE))
		:: else
		fi
	}
	od
}
