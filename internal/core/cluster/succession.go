package cluster

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/store"
)

// Indexes are local, so a replica that has just been copied has none, and lookups would wait for seconds
// if it led. A leader that uses some therefore names them to a successor before a planned transfer, and
// gives way when that one answers that it has them. Elections know nothing of this.

const (
	// A leader that can stay waits at most this long for a successor's indexes, and one that must go waits only for an answer.
	plannedTimeout, resigningTimeout = 5 * time.Minute, 60 * time.Millisecond
	// It waits only as long as a build can need. Bags that turn over fast keep getting new indexes, which are never all ready.
	leastPatience, patiencePerTuple = 15 * time.Second, 100 * time.Microsecond
	// askGap is the least time between questions. After a pause of askMemory, the wait starts anew.
	askGap, askMemory = 100 * time.Millisecond, time.Minute
)

// courtship is a leader's search for a successor that has its indexes.
type courtship struct {
	successors     []uint64
	began, askedAt time.Duration
}

// awaitsIndexes reports whether a transfer must wait for an answer from one of successors, and asks them.
func (r *replica) awaitsIndexes(successors []uint64) bool {
	c, s := r.c, &r.courtship
	inUse := c.engine.IndexesInUse(r.group)
	if len(inUse) == 0 {
		return false
	}
	if s.successors == nil || c.awake-s.askedAt > askMemory {
		*s = courtship{began: c.awake, askedAt: c.awake - askGap}
	}
	s.successors = successors
	if c.awake-s.askedAt >= askGap {
		s.askedAt = c.awake
		question := &succession{Group: r.group, Term: r.term}
		for _, x := range inUse {
			question.Indexes = append(question.Indexes, wantedIndex{[]byte(x.Bag), x.Fields})
		}
		for _, id := range successors {
			c.post(NodeID(id), envelope.Succession, question)
		}
	}
	if c.replicas.resigning {
		return c.awake-s.began < resigningTimeout
	}
	return c.awake-s.began < patienceFor(c.engine.IndexedTuples(r.group, inUse))
}

func patienceFor(tuples uint64) time.Duration {
	return min(plannedTimeout, leastPatience+time.Duration(tuples)*patiencePerTuple)
}

func (c *Cluster) onSuccession(from NodeID, m *succession) {
	if m.Ready {
		c.onSuccessorReady(from, m)
		return
	}
	wanted := make([]store.IndexName, len(m.Indexes))
	for i, x := range m.Indexes {
		wanted[i] = store.IndexName{Bag: store.BagKey(x.Bag), Fields: x.Fields}
	}
	if ready := c.engine.PrepareIndexes(m.Group, wanted); ready {
		c.post(from, envelope.Succession, &succession{Group: m.Group, Term: m.Term, Ready: true})
	}
}

func (c *Cluster) onSuccessorReady(from NodeID, m *succession) {
	at, leads := c.ledIndex(m.Group)
	if !leads {
		return
	}
	r := c.replicas.led[at]
	if r.term == m.Term && slices.Contains(r.courtship.successors, uint64(from)) && c.mayTakeOver(uint64(from)) {
		_ = c.host.Transfer(r.group, from) // whoever wants the transfer asks again
	}
}
