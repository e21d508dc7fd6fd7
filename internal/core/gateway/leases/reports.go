package leases

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
)

// A gateway tells a shard's leader of each claim once, and once more if its connection ends. In between it sends only
// heartbeats. It has one report under way for each shard, so a slow leader gets no more to do.

const (
	// HeartbeatEvery is well under the silence that a leader logs, also when a large cluster doubles it.
	HeartbeatEvery = 250 * time.Millisecond
	// MostHeartbeats may be unanswered. A gateway that hears no answers cannot report ends, so it must not keep claims alive.
	MostHeartbeats = 8
	// freshFor is how long a new claim goes without a report at least. Those that last are gathered for as long again.
	freshFor = 250 * time.Millisecond
	// arrivesWithin is how long the end of a connection that was sent away goes without a report.
	arrivesWithin = 250 * time.Millisecond
)

var (
	// freshPerReport keeps a report far below the size of a message between nodes.
	freshPerReport = threshold.Of(1<<16, 8)
	// QueuedPerTick is shared by the shards, so that no turn is long. queuedPerTurn is one connection's part of a report.
	QueuedPerTick, queuedPerTurn = threshold.Of(8192, 8), threshold.Of(256, 2)
)

// reporter is what a shard's leader has been told.
type reporter struct {
	// token is 0 until a leader has given one. heard counts the ended claims that heartbeats have brought under it.
	token, serial, heard uint64
	beatAt, freshAt      time.Duration
	heartbeats           int
	isReporting          bool
}

func (s *Holdings) hasQueue() bool { return len(s.open)+len(s.closed) > 0 }

// Tick sends the reports and heartbeats that are due.
func (g *Keeper) Tick() {
	queues, beatGap := 0, HeartbeatEvery
	for _, s := range g.holdings {
		for len(s.sentAway) > 0 && g.env.Now() >= s.sentAway[0].at+arrivesWithin {
			s.retell(s.sentAway[0].holding)
			s.sentAway[0], s.sentAway = departure{}, s.sentAway[1:]
		}
		if s.hasQueue() && !s.isReporting {
			queues++
		}
	}
	if len(g.holdings) > 0 && g.cluster.View().IsLarge() {
		beatGap *= 2
	}
	for _, s := range g.holdings {
		s.ended.tick(g.env.Now())
		if !s.isReporting {
			s.report(max(QueuedPerTick/max(queues, 1), 4*queuedPerTurn))
		}
		if s.heartbeats < MostHeartbeats && g.env.Now() >= s.beatAt {
			s.beatAt = g.env.Now() - g.env.Now()%beatGap + beatGap // All shards' heartbeats share a turn.
			s.beat()
		}
	}
}

func (s *Holdings) beat() {
	beat := &command.Heartbeat{Token: s.token, Heard: s.heard, Retrying: s.retryingClients()}
	if hasReported := s.token != 0 && len(s.byConnection) > 0; !hasReported && len(beat.Retrying) == 0 {
		return
	}
	s.heartbeats++
	s.keeper.links.Call(s.shard, beat, func(a *command.Answer) {
		if s.heartbeats--; s.wasAccepted(beat.Token, a) && beat.Token == s.token {
			s.heard = max(s.heard, beat.Heard+uint64(len(a.Claims)/2))
			s.dropEnded(a)
		}
	})
}

// wasAccepted reports whether the leader knew the token of a call. If not, it knows nothing of this gateway.
func (s *Holdings) wasAccepted(sent uint64, a *command.Answer) bool {
	if a.Token != sent && s.token == sent {
		s.token, s.heard = a.Token, 0
		s.retellAll()
	}
	return a.Token == sent
}

// report sends the fresh claims that are due, and about `most` from the queues. Open connections get the larger
// part, so that a worker's arrival is usually known before its departure.
func (s *Holdings) report(most int) {
	now := s.keeper.env.Now()
	hasFresh := len(s.fresh) > 0 && now >= max(s.freshAt, s.fresh[0].at+freshFor)
	if !hasFresh && !s.hasQueue() {
		return
	}
	report := &command.Report{Token: s.token}
	if hasFresh {
		s.addFresh(report, now)
	}
	most -= s.addQueued(report, &s.open, most*3/4)
	s.addQueued(report, &s.closed, most)
	if len(report.Holdings) == 0 {
		return
	}
	s.serial++
	s.isReporting, report.Serial = true, s.serial
	s.keeper.links.Call(s.shard, report, func(a *command.Answer) {
		if s.isReporting = false; s.wasAccepted(report.Token, a) {
			s.noteAnswered(report)
			s.dropEnded(a)
		}
	})
}

func (s *Holdings) addFresh(report *command.Report, now time.Duration) {
	for count := 0; count < freshPerReport; {
		if len(s.fresh) == 0 || now < s.fresh[0].at+freshFor {
			s.freshAt = now + freshFor
			return
		}
		won := s.fresh[0]
		s.fresh[0], s.fresh = freshClaims{}, s.fresh[1:]
		if count++; won.holding.client.IsOpen() && len(won.holding.claims) > 0 {
			count += int(won.count)
			for i := range won.count {
				won.holding.addTo(report, won.first+i)
			}
		}
	}
}

// addQueued gives the holdings of a queue their turns, and returns how many claims those came to.
func (s *Holdings) addQueued(report *command.Report, queue *[]*holding, most int) (count int) {
	for len(*queue) > 0 && count < max(most, 1) {
		h := (*queue)[0]
		(*queue)[0], *queue = nil, (*queue)[1:]
		if h.queue != queue {
			continue
		}
		secrets := s.takeTurn(h)
		for _, secret := range secrets {
			h.addTo(report, secret)
		}
		count, h.queue = count+len(secrets), nil
		if len(h.untold)+len(h.listed) > 0 {
			s.enqueue(h)
		}
	}
	return count
}

// takeTurn returns the next claims that a holding has to report.
func (s *Holdings) takeTurn(h *holding) []uint64 {
	if h.isUntold {
		h.untold, h.isUntold = slices.Collect(h.claims.sorted()), false
	}
	if len(h.untold) > 0 {
		return cutTurn(&h.untold)
	}
	secrets := cutTurn(&h.listed)
	s.keeper.listedClaims -= len(secrets)
	for _, secret := range secrets {
		h.claims.add(secret, 1, command.ClaimListed)
	}
	return secrets
}

func cutTurn(secrets *[]uint64) (first []uint64) {
	if first, *secrets = *secrets, nil; len(first) > queuedPerTurn {
		first, *secrets = first[:queuedPerTurn], first[queuedPerTurn:]
	}
	return first
}

// addTo puts a claim in a report, unless it has been dropped.
func (h *holding) addTo(report *command.Report, secret uint64) {
	if !h.claims.has(secret) {
		return
	}
	source := h.claims.sourceOf(secret)
	if n := len(report.Holdings); n == 0 || report.Holdings[n-1].Connection != h.client.connection || report.Holdings[n-1].Source != source {
		c := h.client
		report.Holdings = append(report.Holdings, command.Holding{Connection: c.connection, Client: c.id, Number: c.number, State: c.State(), Source: source})
	}
	last := &report.Holdings[len(report.Holdings)-1]
	last.Claims = append(last.Claims, secret)
}

// noteAnswered forgets what the shard's log now has.
func (s *Holdings) noteAnswered(report *command.Report) {
	for _, told := range report.Holdings {
		switch h := s.byConnection[told.Connection]; {
		case told.State != command.ConnectionOpen:
			s.drop(told.Connection, told.Claims...)
		case h != nil && told.Source != command.ClaimKnown:
			for _, secret := range told.Claims {
				h.claims.markKnown(secret)
			}
		}
	}
}
