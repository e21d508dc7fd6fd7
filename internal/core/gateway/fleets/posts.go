package fleets

import (
	"maps"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	// Accounts wait for postEvery, so that many share a log entry, unless one of them is closed.
	postEvery = time.Second
	// One post has up to postedAccounts, and postedSpeeds.
	postedAccounts, postedSpeeds = 256, 64
	// While its shard does not answer, an outbox keeps the latest accounts of up to mostAccounts loops.
	mostAccounts = 1 << 18
	// A client that has finished a job has reportWait to show that it keeps an account.
	reportWait = 2 * time.Second
	// Outboxes that are idle are dropped once there are mostOutboxes.
	mostOutboxes = 1024
)

// outbox has what a space's bill is yet to hear from this gateway. It has one post on its way at a time.
type outbox struct {
	room  *Room
	space uint64
	// order has the IDs of the accounts, oldest first.
	accounts map[uint64]*unposted
	order    []uint64
	speeds   []command.FleetSpeed
	// isPartial is set once a client without an account has finished a job here, and hasSaidPartial once that has been posted.
	isPartial, hasSaidPartial, isChecking bool
	isPosting, isHurried, isTimed         bool
	// latest is the account that was added last.
	latest *unposted

	// isBusy and usual are from the answers.
	isBusy bool
	usual  map[uint64]uint64
}

// unposted is an account, and the answer that waits for it, if any.
type unposted struct {
	command.PostedAccount
	posted func()
}

// outboxFor returns nil if a loop's time cannot be billed, or not yet. Its later accounts then include that time.
func (g *Room) outboxFor(l *loop) *outbox {
	if l.Account == nil {
		return nil
	}
	return g.outboxOf(l.space)
}

func (g *Room) outboxOf(space uint64) *outbox {
	view := g.Cluster.View()
	if _, exists := view.SpaceByID(space); !exists || view.ClusterVersion < wire.Version6 {
		return nil
	}
	if g.outboxes[space] == nil {
		if len(g.outboxes) >= mostOutboxes {
			maps.DeleteFunc(g.outboxes, func(_ uint64, box *outbox) bool { return !box.isPosting && !box.isTimed && !box.isChecking })
		}
		g.outboxes[space] = &outbox{room: g, space: space, accounts: map[uint64]*unposted{}, usual: map[uint64]uint64{}}
	}
	return g.outboxes[space]
}

// NoteFinish is for a client that has finished a job, and has not shown that it keeps an account.
func (g *Room) NoteFinish(c *kernel.Client, space uint64) {
	if known := g.outboxes[space]; known != nil && (known.isPartial || known.isChecking) {
		return
	}
	if box := g.outboxOf(space); box != nil {
		box.isChecking = true
		g.Later(reportWait, func() {
			box.isChecking, box.isPartial = false, !c.IsBilled
			box.hurry()
		})
	}
}

func (b *outbox) add(account command.PostedAccount) {
	switch b.latest = b.accounts[account.ID]; {
	case b.latest == nil && len(b.order) < mostAccounts:
		b.latest = &unposted{PostedAccount: account}
		b.accounts[account.ID], b.order = b.latest, append(b.order, account.ID)
	case b.latest != nil && account.Follows(&b.latest.PostedAccount):
		b.latest.PostedAccount = account
	}
	if !b.isTimed {
		b.isTimed = true
		b.room.Later(postEvery, func() { b.isTimed = false; b.hurry() })
	}
}

func (b *outbox) addSpeed(fleet uint64, l *loop) {
	if l.Speed != nil && len(b.speeds) < postedSpeeds {
		b.speeds = append(b.speeds, command.FleetSpeed{Fleet: fleet, Loop: l.Account.ID, Speed: *l.Speed})
	}
}

// whenPosted calls done once the bill has the account that was added last. It does so at once if b is nil or full.
func (b *outbox) whenPosted(done func()) {
	if b == nil || b.latest == nil || b.latest.posted != nil {
		done()
	} else {
		b.latest.posted = done
	}
}

// hurry posts all that the outbox has, as soon as it can.
func (b *outbox) hurry() {
	b.isHurried = true
	if b.isPosting || len(b.order) == 0 && b.isPartial == b.hasSaidPartial {
		b.isHurried = b.isPosting
		return
	}
	g := b.room
	period := max(usualPeriod, g.affordablePeriod())
	post := &command.PostAccounts{Space: b.space, PatienceMillis: uint64(patienceFor(2 * period).Milliseconds()), IsPartial: b.isPartial, Speeds: b.speeds}
	var batch []*unposted
	for _, id := range b.order[:min(len(b.order), postedAccounts)] {
		batch, post.Accounts = append(batch, b.accounts[id]), append(post.Accounts, b.accounts[id].PostedAccount)
		delete(b.accounts, id)
	}
	b.order, b.speeds, b.hasSaidPartial = b.order[len(batch):], nil, b.isPartial
	b.isPosting, b.isHurried = true, len(b.order) > 0
	g.Call(admin.BillShard(b.space, g.Cluster.View().Shards), post, func(a *command.Answer) {
		b.hear(a)
		for _, account := range batch {
			if account.posted != nil {
				account.posted()
			}
		}
		if b.isPosting = false; b.isHurried {
			b.hurry()
		}
	})
}

func (b *outbox) hear(a *command.Answer) {
	var posted command.Posted
	if wire.Decode(a.Body, &posted) != nil {
		return
	}
	if b.isBusy = posted.IsBusy; len(b.usual) > mostFleets {
		clear(b.usual)
	}
	for _, fleet := range posted.Usual {
		b.usual[fleet.Fleet] = fleet.Speed.JobMicros
	}
}
