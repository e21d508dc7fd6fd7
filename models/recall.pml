/* Renewing and recalling a loop's unstarted job (internal/core/gateway/stock/renewal.go, internal/client/supply/renewal.go).
 *
 * A loop has asked for one job ahead. A reply that renews it starts a new term, repeats its read, and promises a recall. The job is
 * wanted once its shard has no free job, has a more urgent one, or is paused. The gateway hears that from a call that waits at the
 * leader, and recalls the stock once. Leaders change. The worker reconnects, which drops the frames on their way, the recall too.
 * A recall may overtake the reply that promised it. An idle worker may run a second copy of the job, which may win.
 * A job whose term has ended may wait for a renewal that is on its way. Any step may take any time.
 *
 *   A job starts only under a claim that has not run out, and with a read that is at most TERM old.
 *   It counts once, however its return, its finish and its second copy meet.
 *   A loop that trusts a promise gets its recall. If it has lost its connection, the job's term ends instead.
 *
 *   NO_TERM       a renewed job may start for as long as no recall comes
 *   NO_REREAD     a renewal does not repeat the read
 *   ANY_LINK      a job is renewed on another connection than it came by
 *   NO_OVERTAKE   a loop trusts a reply that a recall has overtaken
 *   NO_RECALL     a gateway only refuses renewals
 *   NO_REASK      a gateway does not send its waiting call to a new leader
 *   BLIND_RETURN  a return puts the job in the bag although its claim has ended
 *   REACH         asserts that no job starts after two terms, a new leader and a second copy
 */
#define TERM 2
#define LEASE 2
#define END 5

byte now;
/* isFrozen stops the clock, the loop's own decisions and the faults. */
bool isFrozen;
/* The shard. unattachedAt is when the claim's connection ended, while none has listed it since. */
bool claimed = true, copied, inBag, hasRunOut, wanted, isAttached = true, hasElected, hadCopy;
byte finishes, unattachedAt;
/* The gateway of the worker's latest connection. */
bool isAsking = true, knowsWanted, isKeeper;
/* These are on their way. */
bool request = true, reply, replyRenews, recall;
byte replyReadAt;
/* The loop. */
bool hasCome, inStock, running, returning, isRenewing = true, trusts, wasOvertaken, hasReconnected;
byte arrivedAt, requestedAt, readAt, sentAt;

#ifdef NO_TERM
#define InTerm (trusts || now - arrivedAt < TERM)
#else
#define InTerm (now - arrivedAt < TERM)
#endif

/* The claim's end promotes its second copy. Without one, the job goes back in the bag. */
inline endClaim() { inBag = !copied; claimed = false }

active proctype shard() {
end:
  do
  :: atomic { !wanted -> wanted = true }
  :: atomic { wanted && isAsking && !knowsWanted -> knowsWanted = true }
  :: atomic { !hasElected -> hasElected = true;
#ifdef NO_REASK
       isAsking = false
#endif
     }
  :: atomic { claimed && !isAttached && now - unattachedAt >= LEASE -> hasRunOut = true; endClaim() }
  :: atomic { wanted && claimed && !hadCopy -> copied = true; hadCopy = true }
  :: atomic { copied -> copied = false; claimed = false; finishes++ }
  :: atomic { inBag -> inBag = false; finishes++ }
  od
}

active proctype gateway() {
end:
  do
  :: atomic { request -> request = false; reply = true; replyRenews = !knowsWanted; isKeeper = replyRenews; replyReadAt = now }
#ifndef NO_RECALL
  :: atomic { isKeeper && knowsWanted -> isKeeper = false; recall = true }
#endif
  :: atomic { !isAttached -> isAttached = true }
  od
}

active proctype loop() {
end:
  do
  :: atomic { !isFrozen && inStock && !isRenewing && now > sentAt -> isRenewing = true; request = true; wasOvertaken = false; sentAt = now }
  :: atomic { reply -> reply = false; isRenewing = false;
#ifdef NO_OVERTAKE
       trusts = replyRenews;
#else
       trusts = replyRenews && !wasOvertaken;
#endif
       if
       :: !hasCome -> hasCome = true; inStock = true; arrivedAt = (hasReconnected -> sentAt : now); readAt = replyReadAt
#ifdef ANY_LINK
       :: hasCome && trusts ->
#else
       :: hasCome && trusts && !hasReconnected ->
#endif
          arrivedAt = now; requestedAt = sentAt;
#ifndef NO_REREAD
          readAt = replyReadAt
#endif
       :: else
       fi }
  :: atomic { recall -> recall = false; trusts = false; wasOvertaken = true; returning = returning || inStock; inStock = false }
  :: atomic { !isFrozen && inStock && (!trusts || !InTerm) -> inStock = false; returning = true }
  /* A slot makes an old read again. */
  :: atomic { !isFrozen && inStock && now - requestedAt >= TERM -> requestedAt = now; readAt = now }
  :: atomic { !isFrozen && inStock && InTerm && now - requestedAt < TERM -> inStock = false; running = true;
       assert(!hasRunOut && now - readAt < TERM);
#ifdef REACH
       assert(now < 2 * TERM || !hasElected || !copied)
#endif
     }
  :: atomic { running -> running = false; if :: claimed -> claimed = false; copied = false; finishes++ :: else fi }
  :: atomic { returning -> returning = false;
#ifdef BLIND_RETURN
       endClaim()
#else
       if :: claimed -> endClaim() :: else fi
#endif
     }
  od
}

active proctype world() {
end:
  do
  :: atomic { !isFrozen && now < END -> now++ }
  /* An unanswered request is repeated. The new gateway has heard nothing yet. */
  :: atomic { !isFrozen && !hasReconnected -> hasReconnected = true; isAttached = false; unattachedAt = now;
       request = isRenewing; reply = false; recall = false; isKeeper = false; knowsWanted = false; isAsking = true }
  od
}

/* In a frozen world, only a recall can free a job that is wanted. */
active proctype observer() {
  if
  :: assert(finishes <= 1)
  :: atomic { inStock && trusts && wanted && !hasReconnected && !isRenewing -> isFrozen = true };
     timeout -> assert(!inStock)
  fi
}
