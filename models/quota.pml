/* Booking room under a quota (leader/quotas.go, booking.go, ledger.go).
 *
 * Two shards store tuples of size 1. A leader sends its size and one more to the keeper, which logs that and answers with
 * the other shard's booking. Leaders and the keeper are replaced at any time, and a booking may arrive after that.
 *
 * Checked: the shards together never hold more than the quota.
 *
 * Broken variants:
 *   UNLOGGED   a new keeper takes a shard that it has not heard for empty
 *   NO_TERM    the keeper takes a booking of a replaced leader
 *   IMPATIENT  a leader that gets no answer goes by what it last heard
 */
#define QUOTA 2
#define TERMS 1

byte size[2], term[2], booked[2], bookedTerm[2];
/* A booking is a shard, its term and its room. */
chan bookings = [2] of { byte, byte, byte };
/* What each present leader has been granted, and knows of the other shard. */
byte granted[2], elsewhere[2];
bool isAsking[2];

active [2] proctype leader() {
    byte s = _pid;
end:
    do
    :: atomic { !isAsking[s] && nfull(bookings) ->
        isAsking[s] = true;
        if
        :: bookings ! s, term[s], size[s]; granted[s] = 0
        :: size[s] + elsewhere[s] < QUOTA -> bookings ! s, term[s], size[s] + 1; granted[s] = 0
        fi }
#ifdef IMPATIENT
    :: atomic { size[s] + elsewhere[s] < QUOTA ->
#else
    :: atomic { size[s] + elsewhere[s] < QUOTA && size[s] < granted[s] ->
#endif
        size[s]++;
#ifdef REACH
        assert(size[0] == 0 || size[1] == 0);
#endif
        assert(size[0] + size[1] <= QUOTA) }
    :: atomic { size[s] > 0 -> size[s]-- }
    :: atomic { s == 0 && term[s] < TERMS -> term[s]++; granted[s] = 0; elsewhere[s] = 0; isAsking[s] = false }
    od
}

active proctype keeper() {
    byte s, t, room;
end:
    do
    :: atomic { bookings ? s, t, room ->
        if
        :: bookings ! s, t, room
#ifdef NO_TERM
        :: true ->
#else
        :: t < bookedTerm[s]
        :: t >= bookedTerm[s] ->
#endif
            booked[s] = room; bookedTerm[s] = t;
            if
            :: t == term[s] -> granted[s] = room; elsewhere[s] = booked[1 - s]; isAsking[s] = false
            :: else
            fi
        fi;
        s = 0; t = 0; room = 0 }
#ifdef UNLOGGED
    :: atomic { booked[0] = 0; booked[1] = 0 }
#endif
    od
}
