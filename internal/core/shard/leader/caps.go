package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/core/topology"
)

// A bag's cap goes from the catalog to its home, and from there to its parts with their orders. So no part opens
// under an older cap than the home had when it gave the order. The replicas do the dropping (machine/caps.go).

type caps struct {
	// view is the catalog whose caps have been followed.
	view *topology.View
	// setting are the SetCap calls that wait for their bags to be trimmed.
	setting []*call
	// isTrimming is set while a Trim is queued or in the log.
	isTrimming bool
}

// trimmedAtOnce is how many tuples one Trim ranks, and trimCost the budget that each uses up.
var trimmedAtOnce = threshold.Of(16384, 3)

const trimCost = 2

func (l *leader) followCaps() {
	view := l.host.links.View()
	if view == nil || view == l.caps.view {
		return
	}
	l.caps.view = view
	for _, record := range view.Bags() {
		bag := command.Bag{Space: record.Space, Signature: record.Signature}
		if record.Cap.Serial > l.machine.Cap(keyOf(bag)).Serial && l.isHomeOf(bag) {
			l.proposeOwn(&command.SetCap{Bag: bag, Cap: command.Cap(record.Cap)})
		}
	}
}

func (l *leader) serveSetCap(c *call, asked *command.SetCap) {
	c.ticket.Await(c)
	if asked.Cap.Serial > l.machine.Cap(keyOf(asked.Bag)).Serial {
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

func (l *leader) trimmed(*call, result) {
	l.caps.isTrimming = false
	l.trimNext()
}

// trimNext answers the calls whose bags have been trimmed, and goes on with one that has not.
func (l *leader) trimNext() {
	l.caps.setting = slices.DeleteFunc(l.caps.setting, l.answersSetCap)
	bags := l.machine.CappedBags()
	if at := slices.IndexFunc(bags, l.machine.IsUntrimmed); at >= 0 && !l.caps.isTrimming {
		l.caps.isTrimming = true
		l.queueSearch(func() { l.proposeTrim(bags[at]) })
	}
}

func (l *leader) proposeTrim(bag store.BagKey) {
	l.spend(trimCost * trimmedAtOnce)
	l.proposeOwn(&command.Trim{Bag: bagOf(bag), Max: uint32(trimmedAtOnce)})
	l.log.endEntry()
}

// answersSetCap answers a SetCap unless that is to wait, and reports whether it did.
func (l *leader) answersSetCap(c *call) bool {
	switch {
	case c.withdrawn:
		c.answer(command.Outcome{Status: command.Cancelled})
	case l.machine.Dropped(c.Space):
		c.answer(command.SpaceDropped())
	case l.machine.IsUntrimmed(keyOf(c.Command.(*command.SetCap).Bag)):
		return false
	default:
		c.answer(command.Outcome{Status: command.Done})
	}
	return true
}

func (l *leader) describeBag(c *call, asked *command.Describe) {
	bag := keyOf(asked.Bag)
	description := &command.Description{Cap: l.machine.Cap(bag), Tuples: l.machine.Size(bag), HasJobs: l.machine.HasJobs(bag)}
	c.reply(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Shown: &command.Shown{Description: description}})
}
