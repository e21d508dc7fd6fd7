package leader

import (
	"strings"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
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
		if grows, answerBytes := l.machine.UpdateGrows(c.Space, &asked.Update, &c.Decision); grows || !l.admitsUpdate(c, answerBytes) {
			c.refuseForRoom()
		}
	case *command.Close:
		if asked.Ending == command.None && c.isNamed() && !l.admitsEmptyRecord(c) {
			c.refuseForRoom()
		}
	case *command.Advance:
		// Only the first makes a record.
		c.DiskFull = asked.Attempt == 0 && !asked.LeavesNameOpen() && l.logVersion() >= wire.Version3 && !l.admitsEmptyRecord(c)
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
