package caps

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
)

// A bag's cap comes with its space's policy, and the replicas do the dropping (machine/caps/caps.go). A wide bag's orders
// carry it too, so a part that opens has the cap that its home had when it gave that order, or a later one.

// Leader is a term's work on caps.
type Leader struct {
	*kernel.Term
	needs Needs
	host  *Host

	setting []trimWait
	// isTrimmed is false while a bag may have tuples that its cap has not ranked.
	isTrimmed bool
	// trimming is how many tuples its Trim in the log may rank, or 0.
	trimming uint32
	votes    []*capVote
}

// trimWait is a call that waits for a bag to be trimmed.
type trimWait struct {
	*kernel.Call
	bag store.BagKey
}

// trimmedAtOnce is how many tuples one Trim ranks, which takes about a millisecond.
var trimmedAtOnce = threshold.Of[uint32](4096, 3)

// serveSetCap is for cluster version 5.
func (l *Leader) serveSetCap(c *kernel.Call, asked *command.SetCap) {
	c.Ticket.Await(c)
	if asked.Cap.Serial > l.Machine.Caps.Cap(kernel.KeyOf(asked.Bag)).Serial {
		l.Propose(c)
	} else {
		l.capSet(c, command.Outcome{})
	}
}

func (l *Leader) capSet(c *kernel.Call, _ command.Outcome) {
	l.AnswerOnceTrimmed(c, string(c.Command.(*command.SetCap).Signature))
}

// AnswerOnceTrimmed follows a command that may have set caps. The call waits for the bag with this signature, if there is one.
func (l *Leader) AnswerOnceTrimmed(c *kernel.Call, signature string) {
	l.needs.AnnounceEpoch(c.Space)
	l.setting = append(l.setting, trimWait{c, kernel.KeyOf(command.Bag{Space: c.Space, Signature: []byte(signature)})})
	l.TrimNext()
}

func (l *Leader) trimApplied(*kernel.Call, command.Outcome) {
	l.trimming = 0
	l.TrimNext()
}

// Tick repeats the verdicts that have not reached the catalog, and goes on trimming.
func (l *Leader) Tick() {
	for _, v := range l.votes {
		l.reportVote(v)
	}
	if l.liftOrphanBars(); !l.isTrimmed {
		l.TrimNext()
	}
}

// TrimNext answers the calls whose bags have been trimmed, and goes on with one that has not. The Trims in
// the logs of a node's leaders rank trimmedAtOnce tuples between them, since applying has no budget.
func (l *Leader) TrimNext() {
	l.setting = slices.DeleteFunc(l.setting, l.endsWait)
	bags := l.Machine.Caps.CappedBags()
	at := slices.IndexFunc(bags, l.Machine.Caps.IsUntrimmed)
	l.isTrimmed = at < 0
	if l.isTrimmed || l.trimming > 0 {
		return
	}
	if size := uint32(min(l.Machine.Size(bags[at])+1, uint64(trimmedAtOnce))); size <= l.host.roomToTrim() {
		l.trimming, l.host.trimmers = size, append(l.host.trimmers, l)
		l.ProposeOwn(&command.Trim{Bag: kernel.BagOf(bags[at]), Max: size})
		l.EndEntry()
	}
}

func (h *Host) roomToTrim() uint32 {
	h.trimmers = slices.DeleteFunc(h.trimmers, func(l *Leader) bool { return l.trimming == 0 || l.Deposed })
	room := trimmedAtOnce
	for _, l := range h.trimmers {
		room -= l.trimming
	}
	return room
}

// endsWait answers a call unless that is to wait, and reports whether it did.
func (l *Leader) endsWait(c trimWait) bool {
	switch {
	case c.Withdrawn:
		c.Answer(command.Outcome{Status: command.Cancelled})
	case l.Machine.Dropped(c.Space):
		c.Answer(command.SpaceDropped())
	case l.Machine.Caps.IsUntrimmed(c.bag):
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
