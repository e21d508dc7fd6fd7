package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/core/topology"
)

// A bag's cap goes from the catalog to its home, and from there to its parts with their orders. So no part opens
// under an older cap than the home had when it gave the order. The replicas do the dropping (machine/caps.go).

type caps struct {
	// setting are the SetCap calls that wait for their bags to be trimmed.
	setting []*call
	// isTrimmed is false while a bag may have tuples that its cap has not ranked.
	isTrimmed bool
	votes     []*capVote
}

// trimmedAtOnce is how many tuples one Trim ranks, which takes about a millisecond.
var trimmedAtOnce = threshold.Of[uint32](4096, 3)

func (l *leader) followCaps(view *topology.View) {
	l.followIntents(view)
	for _, record := range view.Bags() {
		bag := command.Bag{Space: record.Space, Signature: record.Signature}
		if record.Cap.Serial > l.machine.Cap(kernel.KeyOf(bag)).Serial && l.term.IsHomeOf(bag) {
			l.proposeOwn(&command.SetCap{Bag: bag, Cap: command.Cap(record.Cap)})
		}
	}
}

func (l *leader) serveSetCap(c *call, asked *command.SetCap) {
	c.Ticket.Await(c)
	if asked.Cap.Serial > l.machine.Cap(kernel.KeyOf(asked.Bag)).Serial {
		l.propose(c)
	} else {
		l.capSet(c, result{})
	}
}

func (l *leader) capSet(c *call, _ result) {
	l.sendOrders(c.Space)
	l.answerWatchers()
	l.caps.setting = append(l.caps.setting, c)
	l.trimNext()
}

func (l *leader) trimApplied(*call, result) {
	l.host.trimmer = nil
	l.trimNext()
}

func (l *leader) tickCaps() {
	for _, v := range l.caps.votes {
		l.reportVote(v)
	}
	if !l.caps.isTrimmed {
		l.trimNext()
	}
}

// trimNext answers the calls whose bags have been trimmed, and goes on with one that has not. A node's
// leaders have one Trim in their logs at a time, since applying has no budget.
func (l *leader) trimNext() {
	l.caps.setting = slices.DeleteFunc(l.caps.setting, l.answersSetCap)
	bags := l.machine.CappedBags()
	at := slices.IndexFunc(bags, l.machine.IsUntrimmed)
	l.caps.isTrimmed = at < 0
	if trimmer := l.host.trimmer; at >= 0 && (trimmer == nil || trimmer.term.Deposed) {
		l.host.trimmer = l
		l.proposeOwn(&command.Trim{Bag: kernel.BagOf(bags[at]), Max: trimmedAtOnce})
		l.log.endEntry()
	}
}

// answersSetCap answers a SetCap unless that is to wait, and reports whether it did.
func (l *leader) answersSetCap(c *call) bool {
	switch {
	case c.Withdrawn:
		c.Answer(command.Outcome{Status: command.Cancelled})
	case l.machine.Dropped(c.Space):
		c.Answer(command.SpaceDropped())
	case l.machine.IsUntrimmed(kernel.KeyOf(c.Command.(*command.SetCap).Bag)):
		return false
	default:
		c.Answer(command.Outcome{Status: command.Done})
	}
	return true
}

func (l *leader) describeBag(c *call, asked *command.Describe) {
	bag := kernel.KeyOf(asked.Bag)
	description := &command.Description{Cap: l.machine.Cap(bag), Tuples: l.machine.Size(bag), HasJobs: l.machine.HasJobs(bag)}
	c.Reply(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Shown: &command.Shown{Description: description}})
}
