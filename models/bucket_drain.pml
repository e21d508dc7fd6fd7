/*
 * Drains to one folder of a bucket (internal/tools/exporter/bucketdrain.go). Three runs overlap in any way, and
 * each may stop or stall at any step. The cluster gives a take's tuples again until that is acknowledged. A part has one take.
 *
 * Checked: a take is in at most one visible part, is acknowledged only once it is in one, and a committed part is never deleted unseen.
 *
 * Broken variants:
 *   NO_CONDITION   the store ignores the condition of a write
 *   VISIBLE_FIRST  a part is uploaded under its own name before its commit
 *   ACK_EARLY      a take is acknowledged before its part is moved
 *   DROP_OWN       a run that gets no answer to its commit deletes its part
 *   LIST_LATE      strays are listed after the run's first write
 *   REACH          asserts that no run finishes what another began
 */
#define RUNS 3
#define TAKES 2
#define PARTS (RUNS * TAKES)
#define NONE 255
#define TAKE_OF(part) ((part) % TAKES)

/* The record. */
byte version, saved, committed = NONE;
/* Each has a bit for each part or take. */
byte staged, visible, acknowledged;
byte copies[TAKES];

inline publish(part) {
  if
  :: !(visible & 1 << part) -> visible = visible | 1 << part; copies[TAKE_OF(part)]++; assert(copies[TAKE_OF(part)] == 1)
  :: else
  fi
}

inline move(part) {
  atomic {
    if
    :: part != NONE && staged & 1 << part -> publish(part)
    :: else
    fi
  }
  atomic {
    if
    :: part != NONE -> staged = staged & ~(1 << part); part = NONE
    :: else
    fi
  }
}

inline write() {
  atomic {
    if
#ifndef NO_CONDITION
    :: seen != version -> goto stop
#endif
    :: else -> version++; seen = version; saved = take; committed = own
    fi
  }
}

inline acknowledge() {
  atomic {
    if
    :: take > 0 -> assert(copies[take - 1] == 1); acknowledged = acknowledged | 1 << (take - 1)
    :: else
    fi
  }
}

active [RUNS] proctype drain() {
  byte seen, take, own, strays, first;
  atomic { seen = version; take = saved; own = committed; first = take }
  move(own);
#ifndef LIST_LATE
  strays = staged;
#endif
  write();
#ifdef LIST_LATE
  strays = staged;
#endif
  atomic { staged = staged & ~strays; strays = 0 }
  do
  :: acknowledge();
    if
    :: take == TAKES -> break
    :: take < TAKES && acknowledged & 1 << take -> goto stop
    :: else
    fi;
    atomic {
      own = _pid * TAKES + take; take++; staged = staged | 1 << own;
#ifdef VISIBLE_FIRST
      publish(own)
#endif
    }
    write();
#ifdef DROP_OWN
    if
    :: staged = staged & ~(1 << own); goto stop
    :: skip
    fi;
#endif
#ifdef ACK_EARLY
    acknowledge();
#endif
    move(own)
  od;
  assert(copies[0] == 1 && copies[TAKES - 1] == 1);
#ifdef REACH
  assert(first != 1);
#endif
stop:
  skip
}
