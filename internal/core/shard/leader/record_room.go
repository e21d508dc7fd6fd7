package leader

import (
	"maps"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/match"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The record of a request is growth too: a name's stays for good, with its answer. So a node's leaders
// count the records that they let into a full disk, and refuse further ones at a bound.
//
//	Record                      Counted from     Until
//	of a named update           the reserve      the disk has room
//	of a named take's tuples    the last bytes   it is acknowledged
//	of a named take with none   the last bytes   the disk has room
//
// Takes are counted later because their records only take the place of their tuples. A refusal is logged like any
// outcome, so a retry gets what its request has won all the same.

const (

	// emptyRecordBytes is about what a record takes without its name and tuples.
	emptyRecordBytes = 64
	// smallAnswerBytes is by how much an unnamed request may enlarge its slot's record in the last bytes of a disk.
	smallAnswerBytes = 1 << 10
)

// lentRoom is the records that a node's leaders have let into a full disk.
type lentRoom struct {
	updateBytes, takeBytes int
	// takes are those that won tuples, or may, and are not acknowledged yet.
	takes map[match.RequestID]loan
}

type loan struct {
	// lender alone hears of the acknowledgement.
	lender *leader
	bytes  int
}

// keepsTuples reports whether a Take's record holds what it takes.
func (c *call) keepsTuples() bool {
	take := c.Command.(*command.Take)
	return take.Move == nil && !take.Requeue
}

func (c *call) recordBytes(answerBytes int) int {
	return emptyRecordBytes + len(c.Request().Name) + answerBytes
}

// admitsUpdate is for a full disk, and an update that leaves its tuple as large as it was.
func (l *leader) admitsUpdate(c *call, answerBytes int) bool {
	lent, isOut := &l.host.lent, l.term.OutOfRoom(l.shard)
	if !c.IsNamed() {
		return !isOut || answerBytes <= l.machine.Requests.AnswerBytes(c.Request())+smallAnswerBytes
	}
	if isOut || lent.updateBytes >= kernel.MostLentBytes {
		return false
	}
	lent.updateBytes += c.recordBytes(answerBytes)
	return true
}

// admitsTake reports whether a named take of this size may go ahead. Past the bound each drain still gets
// one take, its first that is not acknowledged, since it can acknowledge no later one before that.
func (l *leader) admitsTake(c *call, bytes int) bool {
	if !l.term.OutOfRoom(l.shard) {
		return true
	}
	lent, id := &l.host.lent, c.RequestID()
	if lent.takeBytes >= kernel.MostLentBytes && !lent.isNextOfDrain(id) {
		return false
	}
	if lent.takes == nil {
		lent.takes = map[match.RequestID]loan{}
	}
	id.Name, bytes = strings.Clone(id.Name), c.recordBytes(bytes)
	lent.takeBytes += bytes - lent.takes[id].bytes
	lent.takes[id] = loan{l, bytes}
	return true
}

func (r *lentRoom) isNextOfDrain(id match.RequestID) bool {
	drain := wire.DrainOf(id.Name)
	if drain == "" {
		return false
	}
	for other := range r.takes {
		if other.Name < id.Name && wire.DrainOf(other.Name) == drain {
			return false
		}
	}
	return true
}

// admitsEmptyRecord is for a named take that is recorded without tuples. A drain needs a few of those to end.
func (l *leader) admitsEmptyRecord(c *call) bool {
	lent := &l.host.lent
	if !l.term.OutOfRoom(l.shard) || wire.DrainOf(c.Request().Name) != "" {
		return true
	}
	if lent.takeBytes >= kernel.MostLentBytes {
		return false
	}
	lent.takeBytes += c.recordBytes(0)
	return true
}

// noteOutcome ends the loan of a take that has won nothing. A refusal that uses its name up is a record with no tuples.
func (r *lentRoom) noteOutcome(c *call, outcome *command.Outcome) {
	if len(r.takes) > 0 && c.Kind == command.KindTake && len(outcome.Tuples) == 0 {
		if r.repay(c); c.IsNamed() && command.IsUntakable(outcome.Message) {
			r.takeBytes += c.recordBytes(len(outcome.Message))
		}
	}
}

// repay is for an Acknowledge.
func (r *lentRoom) repay(c *call) {
	id := c.RequestID()
	r.takeBytes -= r.takes[id].bytes
	delete(r.takes, id)
}

// forgiveLoans starts the counts again once there is room, and forgets the takes whose acknowledgements will go elsewhere.
func (h *Host) forgiveLoans() {
	lent := &h.lent
	ledAny := func(test func(shard uint32) bool) bool {
		return slices.ContainsFunc(h.leaders, func(l *leader) bool { return test(l.shard) })
	}
	if lent.updateBytes > 0 && !ledAny(h.node.DiskFull) {
		lent.updateBytes = 0
	}
	if lent.takeBytes > 0 && !ledAny(h.node.OutOfRoom) {
		lent.takeBytes, lent.takes = 0, nil
	}
	maps.DeleteFunc(lent.takes, func(_ match.RequestID, l loan) bool {
		if l.lender.term.Deposed {
			lent.takeBytes -= l.bytes
		}
		return l.lender.term.Deposed
	})
}

func (l *leader) serveAcknowledge(c *call) {
	l.host.lent.repay(c)
	l.propose(c)
}
