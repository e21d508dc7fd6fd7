package inspect

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Claims are not kept in the order of a listing, since that would cost every job. So a listing's first page has them sorted off the
// loop, and its other pages read that list. The order is the same on every replica, so a leader that does not have the
// list sorts again and goes on from the cursor. A claim that lasts for the whole listing is therefore listed once.

const (
	// A leader keeps keptListings lists, each until it has gone unread for listingIdle.
	keptListings, listingIdle = 4, 30 * time.Second
	// heldCost is the budget that listing one claim uses up.
	heldCost = 8
)

type listings struct {
	// kept has the one that was read longest ago first.
	kept []*listing
	// One list is sorted at a time, which bounds their memory. waiting are the calls that need another.
	isSorting bool
	waiting   []*kernel.Call
}

type listing struct {
	id, space uint64
	pattern   string
	claims    []listedClaim
	readAt    time.Duration
}

type listedClaim struct{ stamp, tag, secret uint64 }

func (c listedClaim) compare(other listedClaim) int {
	return cmp.Or(cmp.Compare(c.stamp, other.stamp), cmp.Compare(c.tag, other.tag))
}

func (l *Leader) queueHeld(c *kernel.Call) {
	c.Ticket.Await(c)
	l.QueueSearch(func() { l.listHeld(c, c.Command.(*command.Held)) })
}

func (l *Leader) listHeld(c *kernel.Call, asked *command.Held) {
	s := &l.listings
	i := slices.IndexFunc(s.kept, func(list *listing) bool {
		return list.id == asked.After.Listing && list.space == c.Space && list.pattern == string(c.Pattern)
	})
	switch {
	case c.Withdrawn:
		c.Answer(command.Outcome{Status: command.Cancelled})
	case i >= 0:
		list := s.kept[i]
		s.kept = slices.Delete(s.kept, i, i+1)
		l.answerHeld(c, asked, list)
	case l.Machine.ClaimedBytesIn(c.Space) == 0:
		l.answerHeld(c, asked, &listing{})
	case asked.Max == 0:
		l.answerScout(c, asked)
	case s.isSorting:
		s.waiting = append(s.waiting, c)
	default:
		l.startListing(c, asked)
	}
}

// answerScout says whether there may be claims to list, without sorting them.
func (l *Leader) answerScout(c *kernel.Call, asked *command.Held) {
	budget := kernel.StepBudget
	claimed, isKnown := l.Machine.CountClaimed(c.Space, tuple.MustParsePattern(c.Pattern), &budget)
	l.Spend(kernel.StepBudget - budget)
	answer := command.Answer{Outcome: command.Outcome{Status: command.Done}}
	if claimed > 0 || !isKnown {
		answer.Cursor = wire.Append(nil, &asked.After)
	}
	l.AnswerPage(c, &answer)
}

func (l *Leader) startListing(c *kernel.Call, asked *command.Held) {
	l.listings.isSorting = true
	var claims []listedClaim
	walk := l.Machine.WalkMatches(c.Space, tuple.MustParsePattern(c.Pattern), func(claim *machine.Claim) {
		claims = append(claims, listedClaim{stamp: claim.Stamp(), secret: claim.Secret()})
	})
	var step func()
	step = func() {
		budget := kernel.StepBudget
		if walk.Step(&budget) {
			l.sortListing(c, asked, claims)
		} else {
			l.QueueSearch(step)
		}
		l.Spend(kernel.StepBudget - budget)
	}
	step()
}

func (l *Leader) sortListing(c *kernel.Call, asked *command.Held, claims []listedClaim) {
	s, list := &l.listings, &listing{id: l.Env.Random() | 1, space: c.Space, pattern: string(c.Pattern), claims: claims}
	l.Env.Go(func() { sortClaims(claims) }, func() {
		if l.Deposed {
			return
		}
		waiting := s.waiting
		s.isSorting, s.waiting = false, nil
		l.answerHeld(c, asked, list)
		for _, other := range waiting {
			l.queueHeld(other)
		}
	})
}

// sortClaims runs off the loop.
func sortClaims(claims []listedClaim) {
	var secret [8]byte
	for i := range claims {
		binary.BigEndian.PutUint64(secret[:], claims[i].secret)
		hash := sha256.Sum256(secret[:])
		claims[i].tag = binary.BigEndian.Uint64(hash[:])
	}
	slices.SortFunc(claims, listedClaim.compare)
}

// answerHeld gives one page, and keeps the list if there are more.
func (l *Leader) answerHeld(c *kernel.Call, asked *command.Held, list *listing) {
	at, rest := asked.After, list.claims
	if at.Listing != 0 {
		next, found := slices.BinarySearchFunc(rest, listedClaim{stamp: at.Stamp, tag: at.Tag}, listedClaim.compare)
		rest = rest[next:]
		if found {
			rest = rest[1:]
		}
	} else if len(rest) > 0 {
		at.Until = rest[len(rest)-1].stamp
	}
	answer := command.Answer{Outcome: command.Outcome{Status: command.Done}, Shown: &command.Shown{}}
	page, more := &answer.Outcome, func() bool { return len(rest) > 0 && rest[0].stamp <= at.Until }
	budget := kernel.PageBudget
	for ; more() && budget > 0 && page.Count < uint64(asked.Max) && len(page.Tuples) < limits.BatchBytes; rest = rest[1:] {
		at.Listing, at.Stamp, at.Tag, budget = list.id, rest[0].stamp, rest[0].tag, budget-heldCost
		if claim := l.Machine.Claim(rest[0].secret); claim != nil {
			page.Tuples, page.Count = append(page.Tuples, claim.Tuple...), page.Count+1
			answer.Shown.Held = append(answer.Shown.Held, l.describeClaim(claim))
		}
	}
	l.Spend(kernel.PageBudget - budget)
	if s := &l.listings; more() {
		answer.Cursor, list.readAt = wire.Append(nil, &at), l.Now()
		s.kept = append(slices.Delete(s.kept, 0, max(len(s.kept)+1-keptListings, 0)), list)
	}
	l.AnswerPage(c, &answer)
}

func (l *Leader) describeClaim(claim *machine.Claim) command.HeldJob {
	job := command.HeldJob{Client: claim.Client(), Holding: wire.Holding{
		Shard: l.Shard, Secret: claim.Secret(), AgeMillis: claim.Age(l.Links.Clock.Now()),
		Failures: claim.Note().Failures, Priority: claim.Bag().Priority(), Detached: claim.Lease().Detached,
		AllowsCopy: claim.Lease().SecondCopies, HasCopy: l.Machine.HasCopy(claim), Tag: claim.Lease().Tag,
	}}
	if saved, h := claim.Saved(), &job.Holding; saved != nil {
		now := max(l.Links.Clock.Now(), saved.Stamp)
		h.HasSave, h.SaveAgeMillis, h.SaveRanMillis, h.SaveBytes = true, now-saved.Stamp, saved.RanMillis, saved.Size
		h.SaveTag = saved.Tag
	}
	return job
}

// DropIdleListings frees the lists that nobody reads any more.
func (l *Leader) DropIdleListings() {
	l.listings.kept = slices.DeleteFunc(l.listings.kept, func(list *listing) bool { return l.Now()-list.readAt > listingIdle })
}
