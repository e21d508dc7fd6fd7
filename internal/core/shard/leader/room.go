package leader

import (
	"strings"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// A full disk refuses growth, and nothing else. Replicas have different disks and must agree, so only
// the leader decides that, before it logs a command. The store paces what is merely stored again.

// fullDiskErrorBytes is what a full disk keeps of a failed job's error, which a parked job stores.
const fullDiskErrorBytes = 64

func (l *leader) checkRoom(c *call) {
	if l.term.DiskFull(l.shard) {
		c.Answer(command.DiskFullOn(l.shard))
	} else {
		c.Answer(command.Outcome{Status: command.Done})
	}
}

// withholdOut has an attempt on a part miss, since another shard may have room. For groups, the home
// of the members' bag is a part like any other, unless it has a last job.
func (l *leader) withholdOut(c *call, asked *command.Out) {
	p := &asked.Parcel
	hasOnlyMembers := len(p.Runs) > 0 && p.Runs[0].FanIn.ID != 0 && !p.HasLastJobOn(l.shard)
	if asked.Attempt > 0 && (p.Shard != l.shard || hasOnlyMembers) {
		c.Become(&command.Close{Request: asked.Request, Ending: command.Missed})
	} else {
		l.refuseForRoom(c)
	}
}

func (l *leader) withholdUpdate(c *call, asked *command.Update) {
	if grows, answerBytes := l.machine.Updates.UpdateGrows(c.Space, &asked.Update, &c.Decision); grows || !l.admitsUpdate(c, answerBytes) {
		l.refuseForRoom(c)
	}
}

// noteDiskFull leaves it to the replicas to tell what would grow.
func (l *leader) noteDiskFull(c *call) { c.DiskFull = true }

func (l *leader) withholdClose(c *call, asked *command.Close) {
	if (asked.Ending == command.None || asked.Ending == command.WrongTag) && c.IsNamed() && !l.admitsEmptyRecord(c) {
		c.refusal = ""
		l.refuseForRoom(c)
	}
}

// withholdAdvance may refuse a name's first Advance, since only that makes a record.
func (l *leader) withholdAdvance(c *call, asked *command.Advance) {
	c.DiskFull = asked.Attempt == 0 && !asked.LeavesNameOpen() && !l.admitsEmptyRecord(c)
}

func (l *leader) withholdRedirect(c *call) { c.DiskFull = !l.admitsEmptyRecord(c) }

// withholdMove refuses a move, since that leaves its tuples' old copies behind, among others that stay.
func (l *leader) withholdMove(c *call, asked *command.Take) {
	c.DiskFull = c.DiskFull || asked.Move != nil && !asked.Move.Discards()
}

func (l *leader) withholdEffects(c *call, asked *command.Settle) {
	c.DiskFull = asked.HasEffects()
	c.withholdSaves(asked)
	for i := range asked.Groups {
		if group := &asked.Groups[i]; len(group.Error) > fullDiskErrorBytes {
			group.Error, c.Encoded = strings.ToValidUTF8(group.Error[:fullDiskErrorBytes], "")+"... (cut: disk full)", nil
		}
	}
}

func (l *leader) refuseForRoom(c *call) { c.RefuseForRoom() }
