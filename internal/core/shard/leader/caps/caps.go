package caps

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/core/topology"
)

// A bag's cap goes from the catalog to its home, and from there to its parts with their orders. So a part that
// opens has the cap that its home had when it gave that order, or a later one. The replicas do the dropping (machine/caps/caps.go).

// Leader is a term's work on caps.
type Leader struct {
	*kernel.Term
	needs Needs
	host  *Host

	// setting are the SetCap calls that wait for their bags to be trimmed.
	setting []*kernel.Call
	// isTrimmed is false while a bag may have tuples that its cap has not ranked.
	isTrimmed bool
	votes     []*capVote
}

// trimmedAtOnce is how many tuples one Trim ranks, which takes about a millisecond.
var trimmedAtOnce = threshold.Of[uint32](4096, 3)

// FollowCaps takes new caps and intents from the catalog.
func (l *Leader) FollowCaps(view *topology.View) {
	l.followIntents(view)
	for _, record := range view.Bags() {
		bag := command.Bag{Space: record.Space, Signature: record.Signature}
		if record.Cap.Serial > l.Machine.Caps.Cap(kernel.KeyOf(bag)).Serial && l.IsHomeOf(bag) {
			l.ProposeOwn(&command.SetCap{Bag: bag, Cap: command.Cap(record.Cap)})
		}
	}
}

func (l *Leader) serveSetCap(c *kernel.Call, asked *command.SetCap) {
	c.Ticket.Await(c)
	if asked.Cap.Serial > l.Machine.Caps.Cap(kernel.KeyOf(asked.Bag)).Serial {
		l.Propose(c)
	} else {
		l.capSet(c, command.Outcome{})
	}
}

func (l *Leader) capSet(c *kernel.Call, _ command.Outcome) {
	l.needs.AnnounceEpoch(c.Space)
	l.setting = append(l.setting, c)
	l.TrimNext()
}

func (l *Leader) trimApplied(*kernel.Call, command.Outcome) {
	l.host.trimmer = nil
	l.TrimNext()
}

// Tick repeats the verdicts that have not reached the catalog, and goes on trimming.
func (l *Leader) Tick() {
	for _, v := range l.votes {
		l.reportVote(v)
	}
	if !l.isTrimmed {
		l.TrimNext()
	}
}

// TrimNext answers the calls whose bags have been trimmed, and goes on with one that has not. A node's
// leaders have one Trim in their logs at a time, since applying has no budget.
func (l *Leader) TrimNext() {
	l.setting = slices.DeleteFunc(l.setting, l.answersSetCap)
	bags := l.Machine.Caps.CappedBags()
	at := slices.IndexFunc(bags, l.Machine.Caps.IsUntrimmed)
	l.isTrimmed = at < 0
	if trimmer := l.host.trimmer; at >= 0 && (trimmer == nil || trimmer.Deposed) {
		l.host.trimmer = l
		l.ProposeOwn(&command.Trim{Bag: kernel.BagOf(bags[at]), Max: trimmedAtOnce})
		l.EndEntry()
	}
}

// answersSetCap answers a SetCap unless that is to wait, and reports whether it did.
func (l *Leader) answersSetCap(c *kernel.Call) bool {
	switch {
	case c.Withdrawn:
		c.Answer(command.Outcome{Status: command.Cancelled})
	case l.Machine.Dropped(c.Space):
		c.Answer(command.SpaceDropped())
	case l.Machine.Caps.IsUntrimmed(kernel.KeyOf(c.Command.(*command.SetCap).Bag)):
		return false
	default:
		c.Answer(command.Outcome{Status: command.Done})
	}
	return true
}

func (l *Leader) describeBag(c *kernel.Call, asked *command.Describe) {
	bag := kernel.KeyOf(asked.Bag)
	description := &command.Description{Cap: l.Machine.Caps.Cap(bag), Tuples: l.Machine.Size(bag), HasJobs: l.Machine.Caps.HasJobs(bag)}
	c.Reply(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Shown: &command.Shown{Description: description}})
}
