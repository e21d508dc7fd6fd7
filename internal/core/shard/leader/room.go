package leader

import (
	"strings"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A full disk refuses growth, and nothing else. Replicas have different disks and must agree, so only
// the leader decides that, before it logs a command. The store paces what is merely stored again.

// fullDiskErrorBytes is what a full disk keeps of a failed job's error, which a parked job stores.
const fullDiskErrorBytes = 64

// withholdGrowth changes a call that is about to be logged while a disk of the shard is full.
func (l *leader) withholdGrowth(c *call) {
	switch asked := c.Command.(type) {
	case *command.Out:
		c.refuseForRoom()
	case *command.Update:
		if l.machine.UpdateGrows(c.Space, &asked.Update, &c.Decision) {
			c.refuseForRoom()
		}
	case *command.Take:
		// A move leaves its tuples' old copies behind, among others that stay.
		c.DiskFull = c.DiskFull || asked.Move != nil
	case *command.Settle:
		c.DiskFull = asked.HasEffects()
		for i := range asked.Groups {
			if group := &asked.Groups[i]; len(group.Error) > fullDiskErrorBytes {
				group.Error, c.encoded = strings.ToValidUTF8(group.Error[:fullDiskErrorBytes], "")+"... (cut: disk full)", nil
			}
		}
	}
}

// refuseForRoom logs the refusal without the request's tuples. It must be logged, or a late copy could still run.
func (c *call) refuseForRoom() {
	c.become(&command.Out{Request: *c.request()})
	c.DiskFull = true
}

// mostLentBytes has room for the takes that a drain keeps in flight, which it cannot acknowledge before an earlier one.
const mostLentBytes = 4 * limits.BatchBytes

// lentRoom is the named takes that a node's leaders have let into the last of its disk, and that are
// not acknowledged yet. Their records keep their tuples until then.
type lentRoom struct {
	takes map[requestID]int
	bytes int
}

// keepsTuples reports whether a Take's record holds what it takes.
func (c *call) keepsTuples() bool {
	take := c.Command.(*command.Take)
	return take.Move == nil && !take.Requeue
}

// lendRoom reports whether a named take of this size may go ahead.
func (l *leader) lendRoom(c *call, bytes int) bool {
	lent := &l.host.lent
	if !l.store.OutOfRoom() {
		*lent = lentRoom{}
		return true
	}
	if lent.bytes >= mostLentBytes {
		return false
	}
	if lent.takes == nil {
		lent.takes = map[requestID]int{}
	}
	id := c.requestID()
	id.name = strings.Clone(id.name)
	lent.takes[id] += bytes
	lent.bytes += bytes
	return true
}

// repay is for an Acknowledge.
func (r *lentRoom) repay(c *call) {
	id := c.requestID()
	r.bytes -= r.takes[id]
	delete(r.takes, id)
}
