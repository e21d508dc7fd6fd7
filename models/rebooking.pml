/* Bookings and answers that carry only what has changed (leader/quota/rebooking.go). quota.pml checks whole ones.
 *
 * One shard books the size of one space, and another shard's booking changes at any time. The keeper is replaced once,
 * which may lose what it has not logged, or take its log back as a recovery does. A call may be late or repeated.
 *
 * Checked: after each answer, the log has the shard's size, and the shard knows the total from which the answer was made.
 * So the two sides know what they would know from whole messages.
 *
 * Broken variants:
 *   ANY_LEDGER  a keeper takes changes since another keeper's answer
 *   LAST_TOLD   the keeper goes by its last answer, and not by the one that the shard names
 *   REACH       asserts that no answer leaves the total out
 */
#define SERIALS 3
#define NONE 2

/* The keeper's log, and its ledger. */
bit logged, other, known;
byte loggedSerial, knownSerial, ledger = 1, version, lastTold;
/* The shard's size, as it is and as it was last listed, and what it has from the last answer. */
bit size, listed, elsewhere;
byte serial, ledgerID, ledgerVersion;
bool isBooking;

/* A call is a serial, a ledger or 0 for a whole booking, a version, and a size or NONE. */
chan calls = [2] of { byte, byte, byte, byte };

active proctype shard() {
end:
    do
    :: size = 1 - size
    :: atomic { !isBooking && serial < SERIALS && nfull(calls) -> serial++; isBooking = true;
        calls ! serial, ledgerID, ledgerVersion, (ledgerID == 0 || size != listed -> size : NONE); listed = size }
    od
}

active proctype keeper() {
    byte s, id, since, told;
end:
    do
    :: d_step { version < 2 -> other = 1 - other; version++ }
    :: atomic { ledger == 1 -> ledger = 2; version = 0; lastTold = 0;
        if
        :: true
        :: logged = 1 - logged
        fi;
        known = logged; knownSerial = loggedSerial }
    :: atomic { calls ? s, id, since, told ->
        if
        :: calls ! s, id, since, told
        :: true
        fi;
        if
        :: s < knownSerial
#ifdef ANY_LEDGER
        :: s >= knownSerial && id != 0 && s != knownSerial + 1 ->
#elif defined(LAST_TOLD)
        :: s >= knownSerial && id != 0 && (id != ledger || s > knownSerial + 1) ->
#else
        :: s >= knownSerial && id != 0 && (id != ledger || s != knownSerial + 1) ->
#endif
            if
            :: s == serial && isBooking -> isBooking = false; ledgerID = 0
            :: true
            fi
        :: else ->
            knownSerial = s;
#ifdef LAST_TOLD
            since = lastTold; lastTold = version;
#endif
            if
            :: told != NONE && (id == 0 || told != known) -> known = told; logged = told; loggedSerial = s
            :: else
            fi;
            if
            :: s == serial && isBooking ->
#ifdef REACH
                assert(id == 0 || told != NONE || version > since);
#endif
                elsewhere = (id == 0 || told != NONE || version > since -> other : elsewhere);
                isBooking = false; ledgerID = ledger; ledgerVersion = version;
                assert(logged == listed && elsewhere == other)
            :: true
            fi
        fi;
        s = 0; id = 0; since = 0; told = 0 }
    od
}
