/* A batch goes to a leader through a relay, and either leg may be wrapped and go through a further node (link/relay.go,
 * link/tunnels.go). That carries the rounds of a wide bag's updates between leaders that no single relay joins.
 *
 * The leaders or the gateway of node 0 call node 1 through node 2, and get an answer. At the start, each node may have a
 * tunnel to any other, through any third. No tunnel ends during the call. Loss and order are left to the streams, which are not modelled.
 *
 * Checked: a batch makes at most four hops, and reaches the party that it is for, with its true sender and relay and with no
 * attestation. An answer uses no link that its call did not, if the nodes on its way had no tunnels of their own.
 *
 * Broken variants:
 *   NESTED            a node may wrap a wrapped batch that it forwards
 *   WRAP_GATEWAYS     a gateway's batches are wrapped too
 *   NO_WAY_BACK       a node does not remember the tunnel that has brought a batch
 *   LAST_HOP          it takes an unwrapped batch to be from the node that forwarded the wrapper
 *   KEEP_ATTESTATION  it accepts the attestation of a relayed batch
 */
#define NODES  5
#define CALLER 0
#define CALLEE 1
#define RELAY  2
#define NONE   NODES
#define pair(a, b) ((a) * NODES + (b))

/* A tunnel is drawn when it is first looked up. */
byte via[NODES * NODES];
bool isKnown[NODES * NODES], wasUsed[NODES * NODES];

/* The batch is at a node, to which it has come from another. */
byte at = CALLER, from, hops;
typedef Header { bool isForRelay; byte far }
Header inner, wrapper;
bool isWrapped, isGateways, isAnswer, isAttested = true, hasOwnTunnels;

inline send(to) {
    assert(!isAnswer || hasOwnTunnels || wasUsed[pair(to, at)]);
    wasUsed[pair(at, to)] = wasUsed[pair(at, to)] || !isAnswer;
    from = at; at = to; hops++;
    assert(hops <= 4)
}

#ifdef WRAP_GATEWAYS
#define mayWrap true
#else
#define mayWrap (!isGateways)
#endif

inline sendRelayed(to) {
    if
    :: !isKnown[pair(at, to)] ->
        select(next : 0 .. NONE);
        via[pair(at, to)] = (next == at || next == to -> NONE : next);
        isKnown[pair(at, to)] = true;
        hasOwnTunnels = hasOwnTunnels || isAnswer && via[pair(at, to)] != NONE
    :: else
    fi;
    next = via[pair(at, to)];
    if
    :: next != NONE && mayWrap -> isWrapped = true; wrapper.isForRelay = true; wrapper.far = to; send(next)
    :: else -> send(to)
    fi
}

inline start(target, relay) { inner.isForRelay = true; inner.far = target; hops = 0; sendRelayed(relay) }

inline turn(header) { target = header.far; header.isForRelay = false; header.far = from }

active proctype nodes() {
    byte target, next;
    select(next : 0 .. 1);
    isGateways = next;
    start(CALLEE, RELAY);
    do
    :: isWrapped && wrapper.isForRelay ->
        turn(wrapper);
#ifdef NESTED
        sendRelayed(target)
#else
        send(target)
#endif
    :: isWrapped && !wrapper.isForRelay ->
        /* A node gives every wrapper to its leaders' links. */
        assert(!(isGateways && isAnswer && !inner.isForRelay));
#ifndef NO_WAY_BACK
        via[pair(at, wrapper.far)] = from; isKnown[pair(at, wrapper.far)] = true;
#endif
#ifndef LAST_HOP
        from = wrapper.far;
#endif
        isWrapped = false
    :: !isWrapped ->
#ifndef KEEP_ATTESTATION
        isAttested = false;
#endif
        if
        :: inner.isForRelay -> turn(inner); sendRelayed(target)
        :: !inner.isForRelay && !isAnswer ->
            assert(at == CALLEE && inner.far == CALLER && from == RELAY && !isAttested);
            isAnswer = true;
            start(CALLER, RELAY)
        :: else -> assert(at == CALLER && inner.far == CALLEE && from == RELAY); break
        fi
    od;
#ifdef REACH
    assert(hops < 4 || hasOwnTunnels)
#endif
}
