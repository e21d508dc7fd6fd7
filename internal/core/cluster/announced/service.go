// Package announced tells every node of the results that workers are about to store, so that a job which reads over HTTP
// finds those of its slot's earlier jobs. Nothing is logged or repeated: a worker that is not told that all nodes
// know of a result stores it before its slot goes on. See internal/client/loop/announce.go and models/announcements.pml.
package announced

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	// mostMembers bounds the messages that one job causes. A larger cluster takes no announcements.
	mostMembers = 64
	// receiptWait is how long the members have to answer. By then the worker may as well store its result.
	receiptWait = 500 * time.Millisecond
	sweepGap    = 100 * time.Millisecond
	// markLife is how long the folder stays marked after the board has emptied.
	markLife = 2 * time.Second
)

// Node is what a Service needs of its node.
type Node interface {
	// Members returns all that could serve HTTP, this one included, apart from those that are known to be down.
	Members() (members []topology.NodeID, isAnyDown bool)
	SendPost(to topology.NodeID, m *Post)
	SendReceipt(to topology.NodeID, m *Receipt)
	// Mark notes for the node's next process what announcements this one may have. Nil removes the mark. It is called off the loop.
	Mark(content []byte) error
}

// Service is one node's part. Its methods are for the node's loop.
type Service struct {
	Board Board
	env   env.Env
	node  Node
	// rounds are this node's posts that lack receipts.
	rounds     map[uint64]*round
	lastSerial uint64
	summary    summary
	// No receipt is sent unless the folder is marked with the latest summary. Meanwhile they wait in owed.
	isMarked, isMarking, isMarkStale bool
	owed                             []func()
	usedAt, nextSweep                time.Duration
}

type round struct {
	missing  []topology.NodeID
	deadline time.Duration
	done     func(isKnownToAll bool)
}

// New returns a node's service. Unless mark is nil, the node expects all that it covers until what the last process knew has run out.
func New(e env.Env, node Node, boot uint64, mark []byte) *Service {
	s := &Service{Board: Board{entries: map[key]*entry{}}, env: e, node: node, rounds: map[uint64]*round{}, lastSerial: boot, summary: emptySummary()}
	if mark != nil {
		s.isMarked, s.summary = true, decodeSummary(mark)
	}
	if s.summary.spaces == nil {
		s.Board.add(key{}, &wire.Announcement{}, e.Now())
	}
	for space, a := range s.summary.spaces {
		s.Board.add(key{space: space}, &a, e.Now())
	}
	return s
}

// Announce passes an announcement on, and calls done once. A withdrawal is not waited for.
func (s *Service) Announce(space string, a wire.Announcement, done func(isKnownToAll bool)) {
	members, isAnyDown := s.node.Members()
	if len(members) > mostMembers || isAnyDown && !a.IsOver {
		members = nil
	}
	s.lastSerial++
	if a.IsOver || len(members) == 0 {
		done(false)
	} else {
		s.rounds[s.lastSerial] = &round{missing: slices.Clone(members), deadline: s.env.Now() + receiptWait, done: done}
	}
	for _, member := range members {
		s.node.SendPost(member, &Post{Serial: s.lastSerial, Space: space, Announcement: a})
	}
}

// OnPost takes in a member's post.
func (s *Service) OnPost(from topology.NodeID, m *Post) {
	switch k := (key{m.Space, m.Announcement.ID}); {
	case m.Announcement.IsOver:
		s.Board.withdraw(k)
	case s.Board.add(k, &m.Announcement, s.env.Now()):
		s.isMarkStale = s.summary.cover(m.Space, &m.Announcement) || s.isMarkStale
		s.usedAt, s.owed = s.env.Now(), append(s.owed, func() { s.node.SendReceipt(from, &Receipt{Serial: m.Serial}) })
		s.sendReceipts()
	}
}

func (s *Service) sendReceipts() {
	if len(s.owed) > 0 && (!s.isMarked || s.isMarkStale) {
		s.mark(true)
		return
	}
	for _, send := range s.owed {
		send()
	}
	s.owed = nil
}

func (s *Service) mark(isMarked bool) {
	if s.isMarking {
		return
	}
	s.isMarked, s.isMarking, s.isMarkStale = false, true, false
	var content []byte
	if isMarked {
		content = s.summary.encode()
	} else {
		s.summary = emptySummary()
	}
	var err error
	s.env.Go(func() { err = s.node.Mark(content) }, func() {
		if s.isMarked, s.isMarking = isMarked && err == nil, false; err != nil {
			s.owed = nil
		}
		s.sendReceipts()
	})
}

// OnReceipt takes in a member's receipt.
func (s *Service) OnReceipt(from topology.NodeID, m *Receipt) {
	r := s.rounds[m.Serial]
	if r == nil {
		return
	}
	if r.missing = slices.DeleteFunc(r.missing, func(id topology.NodeID) bool { return id == from }); len(r.missing) == 0 {
		delete(s.rounds, m.Serial)
		r.done(true)
	}
}

// Tick is called every env.TickInterval.
func (s *Service) Tick() {
	now := s.env.Now()
	if now < s.nextSweep {
		return
	}
	s.nextSweep = now + sweepGap
	for _, serial := range slices.Sorted(maps.Keys(s.rounds)) {
		if r := s.rounds[serial]; now >= r.deadline {
			delete(s.rounds, serial)
			r.done(false)
		}
	}
	if len(s.owed) > boardBytes/entryBytes { // The disk hangs.
		s.owed = nil
	}
	if s.Board.expire(now) {
		s.usedAt = now
	} else if s.isMarked && now-s.usedAt >= markLife {
		s.mark(false)
	}
}
