package leader

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/bills"
	"github.com/shardline/shardline/internal/core/shard/leader/caps"
	"github.com/shardline/shardline/internal/core/shard/leader/delays"
	"github.com/shardline/shardline/internal/core/shard/leader/groups"
	"github.com/shardline/shardline/internal/core/shard/leader/inspect"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/leases"
	"github.com/shardline/shardline/internal/core/shard/leader/match"
	"github.com/shardline/shardline/internal/core/shard/leader/outbox"
	"github.com/shardline/shardline/internal/core/shard/leader/policies"
	"github.com/shardline/shardline/internal/core/shard/leader/quota"
	"github.com/shardline/shardline/internal/core/shard/leader/rates"
	"github.com/shardline/shardline/internal/core/shard/leader/records"
	"github.com/shardline/shardline/internal/core/shard/leader/rounds"
	"github.com/shardline/shardline/internal/core/shard/leader/surveys"
	"github.com/shardline/shardline/internal/core/shard/leader/values"
	"github.com/shardline/shardline/internal/core/shard/leader/walks"
	"github.com/shardline/shardline/internal/core/shard/leader/wide"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// This is the only place where features meet. None imports another: each says in its Needs what it asks of the rest.

// feature has the hooks of one part of a leader. Each may be nil.
type feature struct {
	// start runs once, after the term's first entries have been proposed.
	start func()
	// flush runs at the end of a turn in which the leader was marked dirty, before the log is sent.
	flush func()
	tick  func()
}

// wire makes the features of the term with this number. Their order decides that of their commands in the log.
func (l *leader) wire(number uint64) {
	l.connect(number)
	l.features = []feature{
		{tick: l.followClusterVersion},
		{tick: l.wide.FollowRecovery},
		{start: l.policies.Start, tick: l.tickPolicies},
		{start: l.rates.Start, tick: l.rates.Tick},
		{tick: l.match.Tick},
		{tick: l.groups.RecountGroups},
		{flush: l.match.Flush, tick: l.match.TickShipments},
		{start: l.outbox.Start, flush: l.outbox.Flush, tick: l.outbox.Tick},
		{start: l.leases.Start, tick: l.checkLeases},
		{start: l.records.ScheduleForgetting, tick: l.records.Tick},
		{tick: l.match.CheckUrgencies},
		{start: l.walks.Start, tick: l.walks.Tick},
		{start: l.wide.Start, tick: l.wide.Tick},
		{start: l.caps.TrimNext, tick: l.caps.Tick},
		{tick: l.tellOfLongWaits},
		{start: l.rounds.Advance, flush: l.rounds.Advance, tick: l.rounds.Tick},
		{start: l.delays.Start, flush: l.delays.Flush},
		{flush: l.quotas.Flush, tick: l.quotas.Tick},
		{tick: l.surveys.Tick},
		{flush: l.values.Flush, tick: l.values.Tick},
		{tick: l.followPending},
		{flush: l.flushFences},
	}
}

func (h *Host) claimsLed() (claims int) {
	for _, l := range h.leaders {
		claims += l.term.Machine.ClaimCount()
	}
	return claims
}

// connect gives each feature what it needs of the others.
func (l *leader) connect(number uint64) {
	h, term := l.host, &l.term
	l.bills = bills.New(term)
	l.caps = caps.New(term, &h.caps, caps.Needs{
		AnnounceEpoch: l.wide.AnnounceEpoch,
		DecideCap:     func(bag admin.BagRecord, done func(error)) { h.DecideCap(bag, done) },
	})
	l.delays = delays.New(term, &h.delays, l.timeAppliedAt)
	l.groups = groups.New(term, groups.Needs{ReachVersion: l.reachVersion})
	l.inspect = inspect.New(term, inspect.Needs{
		DescribeWaiters: l.match.DescribeWaiters,
		IsPaused:        l.match.IsPaused,
		RefusesClaims:   func(space uint64) bool { return l.quotas.Of(space).StopsClaims() },
	})
	l.leases = leases.New(term, leases.Needs{
		LogStandstill:   func() time.Duration { return l.log.standstill(l.now()) },
		IsSearching:     func(c *kernel.Call) bool { return callOf(c).IsSearching() },
		WaitingFinishes: l.outbox.WaitingFinishes,
		MayBeWanted:     l.match.MayBeWanted,
		IsWanted:        l.match.IsWanted,
		ClaimsAreFull:   func() bool { return h.memory.claimsFull },
		CountExpired:    func(claims uint64) { h.Stats.Expired += claims },
	})
	l.match = match.New(term, &h.match, match.Needs{
		LogTake:          func(c *kernel.Call, bytes int) { l.logTake(callOf(c), bytes) },
		AfterBarrier:     func(c *kernel.Call) { l.afterBarrier(callOf(c)) },
		HasJustCommitted: func() bool { return l.now() < l.confirmedUntil },
		MemoryBytes:      h.memoryBytes,
		Leaders:          func() int { return len(h.leaders) },
		HasRoomForStock:  h.hasRoomForStock,
		WakeUps:          &h.Stats.WakeUps,
		Searches:         &h.Stats.Searches,
		PauseForSearch:   l.leases.PauseForSearch,
		SweepNow:         l.leases.SweepNow,
		AwaitDelivery:    func(c *kernel.Call, outcome command.Outcome) { l.awaitDelivery(callOf(c), &outcome, nil, 0) },
		Send:             l.outbox.Send,
		LogArrivalsOn:    l.outbox.LogArrivalsOn,
		Receiver:         l.outbox.Receiver,
		Rounds:           &l.rounds,
		Rates:            &l.rates,
	})
	l.outbox = outbox.New(term, outbox.Needs{
		AnswerWrite:     l.delays.AnswerWrite,
		FollowShipments: l.match.FollowShipments,
		NoteLongStall:   l.records.NoteLongStall,
	})
	l.policies = policies.New(term, policies.Needs{Changed: l.policyChanged, Followed: l.catalogFollowed, AnswerOnceTrimmed: l.caps.AnswerOnceTrimmed})
	l.quotas = quota.New(term, number, quota.Needs{
		ArrivedOn:    l.outbox.ArrivedOn,
		AfterBarrier: func(c *kernel.Call) { l.afterBarrier(callOf(c)) },
		Sized:        l.serveEarlyCalls,
	})
	l.rates = rates.New(term, rates.Needs{
		Picked:       l.match.Picked,
		Permitted:    l.match.TakeUpLeads,
		AfterBarrier: func(c *kernel.Call) { l.afterBarrier(callOf(c)) },
	})
	l.records = records.New(term, records.Needs{KeepBlockedTakers: l.match.KeepBlockedTakers, SpillParts: l.spillParts, StartStamp: h.startStamp})
	l.rounds = rounds.New(term, rounds.Needs{
		ProposeEffects: func(c *kernel.Call) { l.match.ProposeEffects(&callOf(c).matching) },
		StandingWatch:  l.match.StandingWatch,
		AnswerRecheck:  func(c *kernel.Call) { l.match.AnswerRecheck(&callOf(c).matching) },
		WakeExpecting:  l.match.WakeExpecting,
		FollowPending:  l.followPending,
		Widened:        l.wide.Widened,
		SendOrders:     l.wide.SendOrders,
	})
	l.surveys = surveys.New(term, surveys.Needs{HasLostWorker: l.leases.HasLostWorker, MayStartJobOf: l.mayStartJobOf, NodeClaims: h.claimsLed})
	l.values = values.New(term, values.Needs{FollowRecovery: l.wide.FollowRecovery, HasRoomForPiece: l.hasRoomForPiece})
	l.walks = walks.New(term, &h.walks, walks.Needs{
		CountWaiters: l.match.CountWaiters,
		MemoryBytes:  h.memoryBytes,
		Replicas:     func() int { return len(h.memory.replicas) },
		ServeMove:    func(c *kernel.Call) { l.serveTake(callOf(c)) },
		DeclineOffer: func(c *kernel.Call) { l.match.Decline(callOf(c).Token) },
	})
	l.wide = wide.New(term, wide.Needs{
		TurnAwayDirected:     l.match.TurnAwayDirected,
		TrimNext:             l.caps.TrimNext,
		FollowClusterVersion: l.followClusterVersion,
		ListBag:              func(space uint64, signature tuple.Signature, done func(error)) { h.ListBag(space, signature, done) },
	})
}

// installFeatures adds the features' commands to the table of handlers.
func installFeatures() {
	install(bills.Handlers, func(l *leader) *bills.Leader { return &l.bills })
	install(caps.Handlers, func(l *leader) *caps.Leader { return &l.caps })
	install(delays.Handlers, func(l *leader) *delays.Leader { return &l.delays })
	install(groups.Handlers, func(l *leader) *groups.Leader { return &l.groups })
	install(inspect.Handlers, func(l *leader) *inspect.Leader { return &l.inspect })
	install(leases.Handlers, func(l *leader) *leases.Leader { return &l.leases })
	installRows(match.Handlers, func(l *leader, c *call) (*match.Leader, *match.Call) { return &l.match, &c.matching })
	install(outbox.Handlers, func(l *leader) *outbox.Leader { return &l.outbox })
	install(policies.Handlers, func(l *leader) *policies.Leader { return &l.policies })
	install(quota.Handlers, func(l *leader) *quota.Leader { return &l.quotas })
	install(rates.Handlers, func(l *leader) *rates.Leader { return &l.rates })
	install(records.Handlers, func(l *leader) *records.Leader { return &l.records })
	install(rounds.Handlers, func(l *leader) *rounds.Leader { return &l.rounds })
	install(surveys.Handlers, func(l *leader) *surveys.Leader { return &l.surveys })
	install(values.Handlers, func(l *leader) *values.Leader { return &l.values })
	install(walks.Handlers, func(l *leader) *walks.Leader { return &l.walks })
	install(wide.Handlers, func(l *leader) *wide.Leader { return &l.wide })
}

// stopFeatures withdraws their calls to other shards, and gives back their shares of the node.
func (l *leader) stopFeatures() {
	l.walks.Stop()
	l.caps.Stop()
	l.outbox.Stop()
	l.values.Stop()
	l.wide.Stop()
	l.rounds.StopConversions()
	l.withdrawAll(l.finding)
	l.quotas.Stop()
	l.rates.Stop()
	l.rounds.StopRounds()
	l.match.Stop()
	l.delays.Stop()
}

func (l *leader) startFeatures() {
	for i := range l.features {
		if hook := l.features[i].start; hook != nil {
			hook()
		}
	}
}

func (l *leader) flushFeatures() {
	for i := range l.features {
		if hook := l.features[i].flush; hook != nil {
			hook()
		}
	}
}

func (l *leader) tickFeatures() {
	for i := range l.features {
		if hook := l.features[i].tick; hook != nil {
			hook()
		}
	}
}

// checkLeases also ends what else has been idle for long.
func (l *leader) checkLeases() {
	if l.leases.CheckIfDue() {
		l.server.DropSilent()
		l.inspect.DropIdleListings()
	}
}
