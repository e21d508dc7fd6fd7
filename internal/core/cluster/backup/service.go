// Package backup catches a running cluster at one instant, and hands out its shards in chunks.
//
// The node that a backup's client uses leads the steps of a consensus.Cut (cutting.go), and then passes
// reads on to the holders (holder.go). It keeps nothing between commands, so the client may move to
// another node. A lost message fails its command.
package backup

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// stepTimeout is how long a reply may take.
var stepTimeout = map[orderStep]time.Duration{
	stepPrepare: 5 * time.Second, stepFreeze: 300 * time.Millisecond, stepCapture: 20 * time.Second, stepRead: 10 * time.Second,
	stepEcho: 5 * time.Second,
}

func (m *Order) slack() time.Duration { return time.Duration(m.SlackMillis) * time.Millisecond }

// leaderSeekTime is how long a try looks for leaders. A node learns of one beyond a cut link only while it looks.
const leaderSeekTime = 500 * time.Millisecond

// Node is what a Service needs of the member that it runs on.
type Node interface {
	Self() consensus.NodeID
	// Awake is the time for which the loop has been ticking.
	Awake() time.Duration
	Catalog() *catalog.State
	View() *topology.View
	// Branch returns the ID of the node's branch, and those of its ancestors.
	Branch() (id uint64, ancestors []uint64)
	// IsUnsettled reports whether the node's folder may be a copy, whose branch is yet to be decided.
	IsUnsettled() bool
	// Sync calls done once View is at least as new as the catalog was at this call.
	Sync(done func(error))
	Leader(shard uint32) (consensus.NodeID, bool)
	// Refresh starts a search for a shard's leader.
	Refresh(shard uint32)
	AddrOf(consensus.NodeID) string
	IsDown(consensus.NodeID) bool
	// Neighbour returns a random node that is up, or zero.
	Neighbour() consensus.NodeID
	PrepareCut(done func(error)) (*consensus.Cut, error)
	SendOrder(to consensus.NodeID, m *Order)
	SendReply(to consensus.NodeID, lane env.Lane, m *Reply)
}

// Service is a node's orders to holders, and its work as a holder. It runs on the node's loop.
type Service struct {
	env  env.Env
	node Node

	orders []*openOrder
	// seeking are the tries that have yet to learn of some shard's leader.
	seeking []*cutting
	// detours hold the nodes through which holders are reached that left an order unanswered.
	detours map[consensus.NodeID]consensus.NodeID
	// isCatalogRestless is set if the catalog changed during the last try that got so far.
	isCatalogRestless bool
	holder
}

type openOrder struct {
	id uint64
	// to is the holder, and via the node that the order was sent to.
	to, via  consensus.NodeID
	deadline time.Duration
	done     func(*Reply, error)
}

// New returns the service of a node. It may be used once the node has joined.
func New(e env.Env, node Node) *Service { return &Service{env: e, node: node} }

// IsCommand reports whether an administrative command is one for Command.
func IsCommand(command string) bool {
	return slices.Contains([]string{admin.BeginBackup, admin.ReadBackup, admin.KeepBackup, admin.EndBackup, admin.GetBackups}, command)
}

// Command fails with "unavailable" if the same command may yet succeed.
func (s *Service) Command(command string, body []byte, done func(reply []byte, err error)) {
	var fields struct {
		admin.BackupReader
		admin.BackupChunk
		admin.BackupsQuestion
		Holders []consensus.NodeID `json:"holders"`
	}
	switch {
	case len(s.orders)+len(s.seeking) >= limits.Nodes:
		done(nil, errcode.New(errcode.Overloaded, "too many commands of backups are in progress on this node"))
	case len(body) > 0 && json.Unmarshal(body, &fields) != nil || len(fields.Holders) > limits.Shards:
		done(nil, errcode.New(errcode.Invalid, "the body of %s is malformed", command))
	case s.node.IsUnsettled() && (fields.Fresh || command == admin.BeginBackup):
		done(nil, errcode.New(errcode.Unavailable, "this node's folder may be a copy, and it has yet to learn its branch"))
	case command == admin.GetBackups:
		s.describe(fields.Fresh, done)
	case command == admin.BeginBackup:
		(&cutting{s: s, id: s.env.Random() | 1, reader: fields.BackupReader, done: done, seekUntil: s.node.Awake() + leaderSeekTime}).start()
	case command == admin.ReadBackup:
		read := Order{Backup: fields.ID, Step: stepRead, Shard: fields.Shard, Number: fields.Number, Parent: fields.Parent}
		s.order(consensus.NodeID(fields.Holder), read, func(m *Reply, err error) { done(m.Chunk, err) })
	default:
		step := stepKeep
		if command == admin.EndBackup {
			step = stepEnd
		}
		s.notify(fields.Holders, fields.ID, step)
		done([]byte("{}"), nil)
	}
}

// describe asks the catalog's leader, since this node may not have heard that backups are continuous.
// A drain of release 0.6 would end if that fails, so it may get this node's own answer.
func (s *Service) describe(isFresh bool, done func(reply []byte, err error)) {
	reply := func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		backups := s.node.View().Backups()
		backups.Lineage = s.lineage()
		done(json.Marshal(backups))
	}
	if isFresh || s.node.View().Backups().IsContinuous() {
		s.node.Sync(reply)
	} else {
		reply(nil)
	}
}

func (s *Service) notify(nodes []consensus.NodeID, backup uint64, step orderStep) {
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		s.sendOrder(node, Order{Backup: backup, Step: step})
	}
}

// order calls done once, later, with a reply that is never nil.
func (s *Service) order(to consensus.NodeID, m Order, done func(*Reply, error)) {
	m.ID = s.env.Random() | 1
	s.orders = append(s.orders, &openOrder{m.ID, to, s.sendOrder(to, m), s.node.Awake() + stepTimeout[m.Step] + m.slack(), done})
}

// sendOrder goes through another node if the holder is out of this one's reach. It returns where it sent m.
func (s *Service) sendOrder(to consensus.NodeID, m Order) (via consensus.NodeID) {
	if via = s.detours[to]; via == 0 && s.node.IsDown(to) {
		via = s.takeDetour(to)
	}
	if via == 0 {
		via = to
	} else {
		m.Origin, m.Holder = uint64(s.node.Self()), uint64(to)
	}
	s.node.SendOrder(via, &m)
	return via
}

// takeDetour chooses the node through which orders go to a holder from now on, or zero for none.
func (s *Service) takeDetour(to consensus.NodeID) consensus.NodeID {
	via := s.node.Neighbour()
	if via == to || to == s.node.Self() {
		via = 0
	}
	if s.detours == nil {
		s.detours = map[consensus.NodeID]consensus.NodeID{}
	}
	s.detours[to] = via
	return via
}

// OnReply ends the order that m answers, or passes m on to the node that gave it.
func (s *Service) OnReply(m *Reply) {
	if origin := consensus.NodeID(m.Origin); origin != 0 && origin != s.node.Self() {
		s.sendReply(origin, m)
		return
	}
	for _, o := range s.takeOrders(func(o *openOrder) bool { return o.id == m.ID }) {
		if m.Failure == "" {
			o.done(m, nil)
		} else {
			o.done(m, errcode.New(errcode.Overloaded, "%s: %s", s.node.AddrOf(o.to), m.Failure))
		}
	}
}

// Tick is called every env.TickInterval.
func (s *Service) Tick() {
	seeking := s.seeking
	s.seeking = nil
	for _, k := range seeking {
		k.start()
	}
	for _, o := range s.takeOrders(func(o *openOrder) bool { return s.node.Awake() >= o.deadline || s.node.IsDown(o.via) }) {
		if o.via == o.to {
			s.takeDetour(o.to)
		} else {
			delete(s.detours, o.to)
		}
		o.done(&Reply{}, errcode.New(errcode.Unavailable, "%s does not answer %s", s.node.AddrOf(o.to), s.node.AddrOf(s.node.Self())))
	}
	s.dropPins(func(p *pin) bool { return s.node.Awake()-p.usedAt > limits.BackupIdle })
}

func (s *Service) takeOrders(match func(*openOrder) bool) (taken []*openOrder) {
	s.orders = slices.DeleteFunc(s.orders, func(o *openOrder) bool {
		if !match(o) {
			return false
		}
		taken = append(taken, o)
		return true
	})
	return taken
}
