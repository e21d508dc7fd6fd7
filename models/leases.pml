/*
 * The lease of a connection. A worker holds one claim, and has up to NC connections one after the other.
 * Connection c is at gateway c % 2. A gateway may see a Hello or a hang-up at any later time, and may die or be cut off.
 * It reports each change once, and again if the answer is lost or the leader changes. Otherwise it only sends heartbeats.
 * A new leader knows only the log: the claim's latest connection, the time left of a lease that is running down, and
 * until when the claim is spared. The worker numbers its connections, unless it is UNNUMBERED.
 * With SPARING, a connection may also end by silence, and another worker may start to wait for the job.
 *
 * Checked:
 *   never early  The claim lasts a LEASE from the end of the last connection that the shard has heard of,
 *                or else LOST from that gateway's last heartbeat.
 *   spared       It lasts SPARE more, unless that connection was seen to close or a worker waits.
 *   never late   Once the worker is dead and the gateways have told what they know, the lease ends within LOST, and an
 *                election adds less than SILENT. It ends within a LEASE if every connection was reported as ended,
 *                apart from those whose gateways had died before the last one was heard of.
 *                The claim ends at most SPARE later. It ends with its lease if a worker waits, or if all were seen to close.
 *   quiet        Nothing is logged while the worker stays connected and its gateway is heard, even after an election.
 *
 * Broken variants:
 *   ANY_END_COUNTS   The end of any connection counts as the worker's death.
 *   LAST_HEARD_WINS  The latest connection is the one that the shard heard of last.
 *   NO_UNHEARD       Among unnumbered connections, one that this leader has not heard of is forgotten.
 *   UNLOGGED_MOVE    Only the leader remembers the latest connection.
 *   UNLOGGED_END     A gateway is answered, and forgets a closed connection, before the log has its end.
 *   UNLOGGED_RETURN  The first heartbeat after a logged silence is not logged.
 *   UNLOGGED_SILENCE A silence is not logged.
 *   UNLOGGED_SPARING Only the leader remembers until when the claim is spared.
 *   SPARED_ONCE      A worker that has come back is not spared again.
 *   NO_SUPERSEDING   A silent gateway's report stands although a later connection has come and gone.
 *   NO_RETELLING     A new leader takes heartbeats from a gateway that has not reported its claims again.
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
#define SPARE 2
#define G(c) ((c) % 2)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define NONE 0
#define OPEN 1
#define CLOSED 2
#define FADED 3
/* The latest connection is one of these, or a connection's number. */
#define WINNER 8
#define SEVERAL 9
/* The time for which the claim is still spared is this until that begins. */
#define UNUSED 9

/* The worker, and another that waits for its job. */
byte current; bool dead, isWanted;
/* The gateways: what they have seen, what this leader has answered, and whether any has answered. */
byte seen[NC], told[NC]; bool acked[NC], down[2];
/* The log. A left of 0 is a whole lease, and isGone says that the latest connection has ended. */
byte logged = WINNER, left, spared = UNUSED; bool isGone;
/* The leader. own is the time that the claim has without any open connection, and unheardOf the part of it that no end takes away. */
byte latest = WINNER, own = LOST, unheardOf, untold, unheard[2]; bool stands[NC], runsDown;
/* The observer. */
byte known, sinceEnd, sinceBeat, sinceTold, sinceDue, slack, elections; bool reported[NC], excused[NC], disturbed, wasCutOff, wasUnsure;
byte i, time, count;

#if NC == 2
#define ANY(P) (P(0) || P(1))
#else
#define ANY(P) (P(0) || P(1) || P(2))
#endif
#define STANDS(c) stands[c]
#define KEEPS(c) (stands[c] && unheard[G(c)] < SILENT)
#define LASTS(c) (stands[c] && unheard[G(c)] < LOST)
#define DUE (own == 0 && !ANY(LASTS))
#ifdef SPARING
#define ENDS (DUE && (spared == 0 || isWanted))
#else
#define ENDS DUE
#endif
#define HAS_NEWS(c) (c <= current && !down[G(c)] && told[c] < CLOSED)
#define SETTLED (dead && !ANY(HAS_NEWS))
#define MAY_LIVE(c) (reported[c] && told[c] < CLOSED && !excused[c])
#define NOT_SEEN_TO_CLOSE(c) (reported[c] && told[c] != CLOSED)
#ifdef UNNUMBERED
#define IS_NUMBERED false
#else
#define IS_NUMBERED true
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
#ifdef SPARING
#ifndef SPARED_ONCE
	if :: ANY(KEEPS) && !isGone -> spared = UNUSED :: else fi;
#endif
#endif
#ifdef UNLOGGED_MOVE
	logged = WINNER
#else
	logged = latest
#endif
}

inline hear(g) {
	unheard[g] = 0;
	if :: G(known) == g && told[known] == OPEN -> sinceBeat = 0 :: else fi
}

/* narrow names the latest connection, if only one can be. */
inline narrow() {
	for (i : 0 .. NC - 1) { if :: LASTS(i) -> count++; time = i :: else fi }
	if
	:: unheardOf == 0 && count == 1 -> latest = time
	:: else
	fi;
	i = 0; time = 0
}

inline open(c) {
	if
	:: !stands[c] ->
		stands[c] = true;
		if
		:: latest == c || latest == WINNER && acked[c]
		:: else ->
			if
#ifdef LAST_HEARD_WINS
			:: !acked[c] || isGone ->
#else
			:: IS_NUMBERED && (latest == WINNER || latest < c) || !IS_NUMBERED && isGone ->
#endif
				latest = c; isGone = false;
#ifndef NO_SUPERSEDING
				for (i : 0 .. NC - 1) { stands[i] = i == c }
#endif
				i = 0
			:: else ->
				if
				:: IS_NUMBERED -> stands[c] = false
				:: else ->
#ifndef NO_UNHEARD
					if
					:: latest < NC && !stands[latest] || latest == WINNER && !stands[0] -> unheardOf = own
					:: else
					fi;
#endif
					latest = SEVERAL
				fi
			fi
		fi
	:: else
	fi;
	reported[c] = true; wasUnsure = wasUnsure || latest == SEVERAL || !IS_NUMBERED && c < known;
	if
	:: c > known -> known = c; sinceEnd = 0; wasCutOff = false; for (i : 0 .. NC - 1) { excused[i] = IS_NUMBERED && down[G(i)] }; i = 0
	:: else
	fi;
	if :: c == known -> sinceBeat = 0 :: else fi
}

inline close(c) {
	if
#ifdef ANY_END_COUNTS
	:: true ->
		latest = SEVERAL;
#else
	:: !isGone && (latest == c || latest == WINNER && acked[c] || latest == SEVERAL) ->
#endif
		stands[c] = false; own = MAX(LEASE, unheardOf);
#ifdef SPARING
		spared = (seen[c] == CLOSED -> 0 : UNUSED);
#endif
		narrow();
		if :: unheardOf == 0 && count == 0 -> isGone = true :: else fi;
		count = 0
	:: else ->
		if
		:: IS_NUMBERED && latest < NC && c < latest
		:: else -> own = (latest < NC && stands[latest] -> MAX(LEASE, unheardOf) : MAX(own, LEASE))
		fi
	fi;
	stands[c] = false; runsDown = true
}

proctype connection(byte c) {
	bool isAnswered;
	do
	:: d_step { c <= current && !down[G(c)] && seen[c] == NONE -> seen[c] = OPEN }
	:: d_step { seen[c] == OPEN && !down[G(c)] && (c < current || dead) -> seen[c] = CLOSED }
#ifdef SPARING
	:: d_step { seen[c] == OPEN && !down[G(c)] -> seen[c] = FADED; disturbed = true }
#endif
	:: atomic { !down[G(c)] && told[c] != seen[c] ->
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
			if :: !DUE -> sinceDue = 0 :: else fi;
			isAnswered = false
		}
	}
	:: d_step { c < 2 && !down[G(c)] ->
		hear(G(c));
		if :: !DUE -> sinceDue = 0 :: else fi;
#ifndef UNLOGGED_RETURN
		note()
#endif
	}
	:: d_step { c < 2 && !down[G(c)] -> down[G(c)] = true }
	od
}

init {
	atomic {
		seen[0] = OPEN; told[0] = OPEN; acked[0] = true; stands[0] = true; reported[0] = true;
		for (i : 0 .. NC - 1) { run connection(i) }
		i = 0
	}
	do
	:: d_step { !dead && current < NC - 1 -> current++; disturbed = true }
	:: d_step { !dead -> dead = true; disturbed = true }
#ifdef SPARING
	:: d_step { DUE && !isWanted -> isWanted = true }
#endif
	:: d_step { elections < ELECTIONS ->
		elections++;
		if :: SETTLED -> slack = slack + SILENT - 1 :: else fi;
		latest = logged; untold = 0; runsDown = left > 0 || isGone;
		own = (left > 0 -> left - 1 : (isGone -> LEASE : LOST));
#ifndef NO_UNHEARD
		unheardOf = (latest == SEVERAL -> own : 0);
#endif
#ifdef UNLOGGED_SPARING
		if :: spared > 0 -> spared = UNUSED :: else fi;
#endif
		for (i : 0 .. NC - 1) {
			stands[i] = false;
#ifndef NO_RETELLING
			if :: told[i] == OPEN -> told[i] = NONE :: else fi
#endif
		}
		i = 0
	}
	:: atomic { ENDS ->
#ifdef REACH
		assert(false);
#else
		assert(seen[known] >= CLOSED && sinceEnd >= LEASE || wasCutOff);
#ifdef SPARING
		assert(isWanted || seen[known] == CLOSED || wasUnsure || sinceEnd >= LEASE + SPARE || wasCutOff && sinceBeat >= LOST + SPARE);
#endif
#endif
		down[0] = true; down[1] = true; break
	}
	:: d_step { !ENDS ->
		if
		:: DUE ->
			sinceDue++; assert(sinceDue <= SPARE && (!SETTLED || ANY(NOT_SEEN_TO_CLOSE)));
			if :: spared == UNUSED -> spared = SPARE :: else fi
		:: else ->
			if
			:: SETTLED -> sinceTold++; assert(sinceTold <= (ANY(MAY_LIVE) || wasUnsure -> LOST + slack : LEASE))
			:: else
			fi
		fi;
		if :: spared > 0 && spared != UNUSED -> spared-- :: else fi;
		if :: own > 0 -> own-- :: else fi;
		if :: unheardOf > 0 -> unheardOf-- :: else fi;
		if :: untold < SILENT -> untold++ :: else fi;
		for (i : 0 .. 1) { if :: unheard[i] < LOST -> unheard[i]++ :: else fi }
#ifdef SPARING
		if :: sinceBeat < LOST + SPARE -> sinceBeat++ :: else fi;
		if :: seen[known] >= CLOSED && sinceEnd < LEASE + SPARE -> sinceEnd++ :: else fi;
#else
		if :: sinceBeat < LOST -> sinceBeat++ :: else fi;
		if :: seen[known] >= CLOSED && sinceEnd < LEASE -> sinceEnd++ :: else fi;
#endif
		wasCutOff = wasCutOff || sinceBeat >= LOST;
		disturbed = disturbed || sinceBeat >= SILENT;
		if :: latest == SEVERAL && !isGone -> narrow(); count = 0 :: else fi;
		if
#ifdef UNLOGGED_SILENCE
		:: ANY(STANDS) -> i = 0
#endif
		:: else -> note()
		fi
	}
	od
}
