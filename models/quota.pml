/* Allowances under a quota (leader/quota).
 *
 * Two shards store tuples of size 1. A write spends its shard's allowance. When that is gone it leaves an ask, which the
 * shard's next booking takes to the keeper. The keeper logs the booking, and answers with the other shard's. Shard 0 may
 * also send a tuple to shard 1, and then books it until shard 1 has done so, and for one booking more.
 * The keeper is replaced at any time, and so is shard 0's leader unless it is handing over a tuple that has arrived.
 * A booking may be repeated, or arrive after that.
 *
 * Checked: the space never holds more than its quota. An ask is refused only if the space, with what has been asked for
 * or granted, was full at some time since the ask was made.
 *
 * Broken variants:
 *   UNLOGGED   a new keeper takes a shard that it has not heard for empty
 *   NO_TERM    the keeper takes a booking of a replaced leader
 *   IMPATIENT  a leader that gets no answer goes by what it last heard
 *   HASTY      an ask is refused by the first answer, although the other shard has not booked since
 *   TWICE      an ask is refused for a tuple that both shards book
 *   UNBOOKED   the receiver says that it has booked a tuple before that is logged
 *   EARLY      the sender asks before the tuple has arrived
 *   AT_ONCE    the sender frees a tuple's room without another booking
 */
#define QUOTA 2
#define TERMS 1

mtype = { unsent, underWay, arrived, confirmed, lastBooking, handedOver };

/* The keeper's log has these. */
byte booked[2], bookedTerm[2];
/* A booking is a shard, its term and its room. */
chan bookings = [2] of { byte, byte, byte };

byte size[2], term[2], allowance[2], elsewhere[2];
bool isBooking[2];
/* The booking under way is for the shard's ask if it covers that. A refusal is checked for shard 0 only. */
bool hasAsk[2], covers[2];
/* othersSince is 1 once shard 1 has made a booking since shard 0's ask, and 2 once the keeper has that. */
byte othersSince;
bool wasFull;
mtype tuple = unsent;
bool isDelivered;

#define sending(s) (s == 0 && tuple != unsent && tuple != handedOver -> 1 : 0)
#define own(s)     (size[s] + sending(s))
#define travelling (tuple != unsent && !isDelivered -> 1 : 0)
#define stored     (size[0] + size[1] + travelling)
#ifdef TWICE
#define certain own(0)
#else
#define certain (size[0] + (tuple == underWay -> 1 : 0))
#endif
#ifdef HASTY
#define isFresh true
#else
#define isFresh (othersSince == 2)
#endif
#ifdef IMPATIENT
#define mayStore(s) (own(s) + elsewhere[s] < QUOTA)
#else
#define mayStore(s) (own(s) + elsewhere[s] < QUOTA && own(s) < allowance[s])
#endif

inline note() { wasFull = hasAsk[0] && (wasFull || stored + hasAsk[1] >= QUOTA) }
inline endAsk(s) { hasAsk[s] = false; covers[s] = false; othersSince = (s == 0 -> 0 : othersSince); note() }

active [2] proctype leader() {
    byte s = _pid, room;
end:
    do
    :: atomic { !hasAsk[s] && !mayStore(s) -> hasAsk[s] = true; note() }
    :: atomic { !isBooking[s] && nfull(bookings) ->
        room = own(s) + (hasAsk[s] && own(s) + elsewhere[s] < QUOTA -> 1 : 0);
        isBooking[s] = true; covers[s] = hasAsk[s];
        allowance[s] = (allowance[s] < room -> allowance[s] : room);
        othersSince = (s == 1 && hasAsk[0] && othersSince == 0 -> 1 : othersSince);
        tuple = (s == 0 && tuple == confirmed -> lastBooking : tuple);
        bookings ! s, term[s], room; room = 0 }
    :: atomic { mayStore(s) ->
        if
        :: size[s]++
        :: s == 0 && tuple == unsent -> tuple = underWay
        fi;
        endAsk(s);
#ifdef REACH
        assert(size[0] == 0 || size[1] == 0 || tuple != handedOver);
#endif
        assert(stored <= QUOTA) }
    :: atomic { size[s] > 0 -> size[s]-- }
    :: atomic { s == 0 && term[s] < TERMS && (tuple == unsent || tuple == underWay || tuple == handedOver) ->
        term[s]++; allowance[s] = 0; elsewhere[s] = 0; isBooking[s] = false; endAsk(s) }
    od
}

/* The receiver stores the tuple without a gate. The sender learns of that in the same step, which only shortens its doubt. */
active proctype handover() {
end:
    do
    :: atomic { tuple != unsent && !isDelivered -> isDelivered = true; size[1]++; tuple = (tuple == underWay -> arrived : tuple) }
#ifdef EARLY
    :: atomic { tuple == underWay && own(1) <= allowance[1] -> tuple = confirmed }
#endif
#ifdef UNBOOKED
    :: atomic { tuple == arrived -> tuple = confirmed }
#else
    :: atomic { tuple == arrived && own(1) + hasAsk[1] <= allowance[1] -> tuple = confirmed }
#endif
#ifdef AT_ONCE
    :: atomic { tuple == confirmed -> tuple = handedOver }
#endif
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
            othersSince = (s == 1 && othersSince == 1 -> 2 : othersSince);
            if
            :: t == term[s] ->
                allowance[s] = room; elsewhere[s] = booked[1 - s]; isBooking[s] = false;
                tuple = (s == 0 && tuple == lastBooking -> handedOver : tuple);
                if
                :: s == 0 && covers[0] && certain + (isFresh -> elsewhere[0] : 0) >= QUOTA -> assert(wasFull); endAsk(0)
                :: s == 1 && covers[1] && own(1) + elsewhere[1] >= QUOTA -> endAsk(1)
                :: else
                fi
            :: else
            fi
        fi;
        s = 0; t = 0; room = 0 }
#ifdef UNLOGGED
    :: atomic { booked[0] = 0; booked[1] = 0 }
#endif
    od
}
