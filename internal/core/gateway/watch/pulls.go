package watch

import (
	"container/list"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/memory"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// A pull is one Follow call and then its answer. It outlasts the request that made it, so a watch costs a shard
// nothing while other shards have the matches. All readers with the same position share it.

// PullLinger is how long a pull stays without a reader.
const PullLinger = 2 * time.Second

// Pulls may fill 1/PullShare of the core's memory. Those without a reader go when half of that is full.
// A client that reads no more than an equal part of that share may go on until they fill it twice.
const PullShare = 16

type pulls struct {
	byKey map[pullKey]*pull
	// idle has those without a reader, the oldest first.
	idle  list.List
	bytes int
	// clients has the size of the calls that each client's watches read.
	clients map[*kernel.Client]int
	// due are the watches that have news.
	due []*watch
}

type pullKey struct {
	space, tenure, numbers uint64
	shard, max, bytes      uint32
	pattern, position      string
}

type pull struct {
	pullKey
	call *link.Call
	// outcome is Undecided until the answer comes. followed is set if it is Done.
	outcome  command.Outcome
	followed *command.Followed
	readers  list.List
	// idlePlace is nil while it has readers.
	idlePlace *list.Element
	idleSince time.Duration
	weight    int
}

// joinPull adds a reader to the pull with this key, and reports whether that is new. It returns nil if there is no room for it.
func (g *Room) joinPull(key pullKey, reader *watch) (p *pull, place *list.Element, isNew bool) {
	if p = g.pulls.byKey[key]; p == nil {
		if g.trimPulls(); !g.hasRoomForPull(reader.Client) {
			return nil, nil, false
		}
		p, isNew = g.startPull(key, reader.Pattern), true
	}
	if p.idlePlace != nil {
		g.pulls.idle.Remove(p.idlePlace)
		p.idlePlace = nil
	}
	g.pulls.clients[reader.Client] += key.callBytes()
	return p, p.readers.PushBack(reader), isNew
}

func (g *Room) hasRoomForPull(c *kernel.Client) bool {
	s, share := &g.pulls, g.Memory/PullShare
	return s.bytes <= share || s.bytes <= 2*share && s.clients[c]*max(len(s.clients), 2) <= share
}

func (k *pullKey) callBytes() int { return memory.FannedBytes(1, len(k.pattern)+len(k.position)) }

func (g *Room) startPull(key pullKey, pattern []byte) *pull {
	if g.pulls.byKey == nil {
		g.pulls.byKey, g.pulls.clients = map[pullKey]*pull{}, map[*kernel.Client]int{}
	}
	p := &pull{pullKey: key}
	g.pulls.byKey[key] = p
	g.pulls.weigh(p, key.callBytes())
	follow := &command.Follow{
		Query: command.Query{Space: key.space, Pattern: pattern}, At: command.Instant{Tenure: key.tenure}, Position: []byte(key.position), Max: key.max, Bytes: key.bytes,
	}
	var asked command.Command = follow
	if key.numbers != 0 {
		asked = &command.FollowNumbers{Follow: *follow, Numbers: key.numbers}
	}
	p.call = g.Call(key.shard, asked, func(a *command.Answer) {
		if p.outcome = a.Outcome; a.Outcome.Status == command.Done {
			p.followed = a.Shown.Followed
			g.pulls.weigh(p, p.weight+len(p.outcome.Tuples)+len(p.followed.Runs))
		} else if a.Outcome.Status != command.Missed { // Its reader may be between two requests, and must learn of a new leader.
			g.retirePull(p)
		}
		for place := p.readers.Front(); place != nil; place = place.Next() {
			place.Value.(*watch).markDue()
		}
	})
	return p
}

func (s *pulls) weigh(p *pull, weight int) { s.bytes, p.weight = s.bytes+weight-p.weight, weight }

func (g *Room) leavePull(p *pull, place *list.Element) {
	client := p.readers.Remove(place).(*watch).Client
	if g.pulls.clients[client] -= p.callBytes(); g.pulls.clients[client] == 0 {
		delete(g.pulls.clients, client)
	}
	switch {
	case p.readers.Len() > 0:
	case g.pulls.byKey[p.pullKey] == p:
		p.idlePlace, p.idleSince = g.pulls.idle.PushBack(p), g.Env.Now()
	default:
		g.retirePull(p)
	}
}

// retirePull lets no further reader join a pull, and ends it unless it has some.
func (g *Room) retirePull(p *pull) {
	if g.pulls.byKey[p.pullKey] == p {
		delete(g.pulls.byKey, p.pullKey)
	}
	if p.readers.Len() > 0 {
		return
	}
	if p.idlePlace != nil {
		g.pulls.idle.Remove(p.idlePlace)
	}
	g.Links.Withdraw(p.call, nil)
	g.pulls.weigh(p, 0)
}

func (g *Room) trimPulls() {
	for s := &g.pulls; s.idle.Len() > 0; {
		oldest := s.idle.Front().Value.(*pull)
		if s.bytes <= g.Memory/PullShare/2 && g.Env.Now()-oldest.idleSince < PullLinger {
			return
		}
		g.retirePull(oldest)
	}
}

// Flush lets one reply have all the answers of a turn.
func (g *Room) Flush() {
	for len(g.pulls.due) > 0 {
		due := g.pulls.due
		g.pulls.due = nil
		for _, o := range due {
			if o.isDue = false; !o.Ended() {
				o.advance()
			}
		}
	}
	g.trimPulls()
}
