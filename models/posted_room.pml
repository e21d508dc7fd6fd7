/* Handing over the room of a tuple that has gone to another shard (leader/posted_room.go).
 *
 * The sender books the tuple until the receiver says that it has booked all that it holds, and for one booking more.
 * It also stores tuples of its own, by the answer to its last booking.
 *
 * Checked: some booking always has the tuple, and the shards together never hold more than the quota.
 *
 * Broken variants:
 *   UNBOOKED  the receiver says so before its booking is logged
 *   EARLY     the sender asks before the tuple has arrived
 *   AT_ONCE   the sender frees the room without another booking
 */
#define QUOTA 2

byte own, posted = 1, senderBooked = 1, granted = 1, elsewhere;
byte received, receiverBooked;
bool isAsking, isConfirmed;

active proctype sender() {
end:
    do
#ifdef EARLY
    :: isAsking = true
#else
    :: atomic { received == 1 -> isAsking = true }
#endif
#ifdef AT_ONCE
    :: atomic { isConfirmed -> posted = 0 }
#endif
    :: atomic {
        senderBooked = own + posted + (own + posted + elsewhere < QUOTA -> 1 : 0);
        granted = senderBooked; elsewhere = receiverBooked;
        assert(senderBooked + receiverBooked >= own + 1);
        posted = (isConfirmed -> 0 : posted) }
    :: atomic { own + posted < granted && own + posted + elsewhere < QUOTA ->
        own++;
#ifdef REACH
        assert(posted == 1);
#endif
        assert(own + 1 <= QUOTA) }
    od
}

active proctype receiver() {
end:
    do
    :: atomic { received == 0 -> received = 1 }
    :: atomic { receiverBooked < received -> receiverBooked = received }
#ifdef UNBOOKED
    :: atomic { isAsking -> isConfirmed = true }
#else
    :: atomic { isAsking && received <= receiverBooked -> isConfirmed = true }
#endif
    od
}
