/* The time between two loans of one share of a wide bag's rate, which the home counts afterwards (leader/rates/shares.go).
 * rate_shares.pml checks the loans themselves. The lender's leader may be replaced, and a request or an answer may take any time.
 *
 * Checked: no instant is counted twice, by two keepers or by one.
 *
 * ANY_GAP    the home counts the whole gap, whoever has had the share meanwhile
 * FORGETFUL  a new leader says that the share has always been the home's
 * REACH      asserts that no gap is counted
 */
#define LOAN 2
#define END 8
#define HOME 0
#define UNKNOWN 2

byte clock;
bool isCounted[END + LOAN + 1];
/* The lender's. */
byte lentTo = HOME, promiseEnd, keeperSince;
/* For each keeper: its request, when it sent that, the answer, and the end of its last loan. */
mtype = { asked, lent };
mtype request[2];
byte sentAt[2], freeFor[2], loanEnd[2];

#define max(a, b) (a > b -> a : b)

/* It counts the instants from t on. */
inline countUpTo(last) {
    do
    :: t < last -> assert(!isCounted[t]); isCounted[t] = true; t++
    :: else -> break
    od;
    t = 0
}

active proctype world() {
end:
    do
    :: d_step { clock < END -> clock++ }
    :: d_step { lentTo = UNKNOWN; promiseEnd = clock + LOAN }
    od
}

active [2] proctype keeper() {
    byte k = _pid - 1, t;
end:
    do
    :: d_step { !request[k] -> request[k] = asked; sentAt[k] = clock }
    :: d_step { request[k] == asked && (lentTo == k || clock >= promiseEnd) ->
#ifdef FORGETFUL
        keeperSince = (lentTo == k -> keeperSince : (lentTo == UNKNOWN -> 0 : promiseEnd));
#else
        keeperSince = (lentTo == k -> keeperSince : promiseEnd);
#endif
        lentTo = k; promiseEnd = clock + LOAN; request[k] = lent;
#ifdef ANY_GAP
        freeFor[k] = clock
#else
        freeFor[k] = clock - keeperSince
#endif
       }
    :: d_step { request[k] == lent -> request[k] = 0;
        if
        :: k == HOME ->
#ifdef REACH
            assert(max(loanEnd[k], clock - freeFor[k]) >= sentAt[k]);
#endif
            t = max(loanEnd[k], clock - freeFor[k]); countUpTo(sentAt[k])
        :: else
        fi;
        t = max(loanEnd[k], clock); countUpTo(sentAt[k] + LOAN);
        loanEnd[k] = sentAt[k] + LOAN; sentAt[k] = 0; freeFor[k] = 0 }
    od
}
