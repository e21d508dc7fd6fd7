package backup

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
)

const chunkBytes = 1 << 20

var errNoBackup = errors.New("the node has restarted or let go of the backup")

// holder is a node's work for backups of the shards that it led at their instant. It
// goes on when the leaderships or the replicas move away.
type holder struct {
	// cut is the latest, which may have ended. It belongs to the backup cutFor.
	cut            *consensus.Cut
	cutFor, freeze uint64
	pins           []*pin
}

// pin is the states of one backup that are still to be read.
type pin struct {
	backup uint64
	// follows is the cut on which the backup may build.
	follows uint64
	shards  map[uint32]*pinnedShard
	usedAt  time.Duration
}

type pinnedShard struct {
	exporter *store.Exporter
	// chunk is number read-1, kept in case its reply is lost.
	chunk []byte
	read  uint64
	last  bool
	// reader is who gets the chunk that is being read, if one is.
	reader  func(*Reply, error)
	dropped bool
}

// OnOrder carries out an order from another node, or passes it on to its holder.
func (s *Service) OnOrder(from consensus.NodeID, m *Order) {
	if holder := consensus.NodeID(m.Holder); holder != 0 && holder != s.node.Self() {
		s.node.SendOrder(holder, m)
		return
	}
	reply := func(r *Reply, err error) {
		r.ID, r.Origin = m.ID, m.Origin
		if err != nil {
			r.Failure = err.Error()
		}
		s.sendReply(from, r)
	}
	h := &s.holder
	var pinned *pin
	for _, p := range h.pins {
		if p.backup == m.Backup {
			pinned, p.usedAt = p, s.node.Awake()
		}
	}
	switch cutting := h.cut != nil && h.cutFor == m.Backup; {
	case m.Step == stepKeep:
	case m.Step == stepEcho:
		reply(&Reply{}, nil)
	case m.Step == stepEnd:
		if cutting {
			h.cut.Abort()
		}
		s.dropPins(func(p *pin) bool { return p == pinned })
	case m.Step == stepPrepare:
		s.prepareCut(m.Backup, func(err error) { reply(&Reply{}, err) })
	case m.Step == stepFreeze && cutting:
		shards, err := h.cut.Freeze(s.node.Catalog().Shards, m.slack())
		reply(&Reply{Shards: shards, Freeze: h.freeze, Clock: s.env.Wall().UnixMilli()}, err)
	case m.Step == stepCapture && cutting && m.Freeze == h.freeze:
		backup, mark := m.Backup, consensus.CutMark{ID: m.Cut, Follows: m.Follows}
		h.cut.Capture(mark, func(exporters map[uint32]*store.Exporter, err error) {
			if err == nil {
				s.addPin(backup, mark.Follows, exporters)
			}
			reply(&Reply{}, err)
		})
	case m.Step == stepRead && pinned != nil:
		s.readPinned(pinned, m, reply)
	default:
		reply(&Reply{}, errNoBackup)
	}
}

func (s *Service) sendReply(to consensus.NodeID, r *Reply) {
	lane := env.Fast
	if len(r.Chunk) > 0 {
		lane = env.Bulk
	}
	s.node.SendReply(to, lane, r)
}

func (s *Service) prepareCut(backup uint64, done func(error)) {
	h := &s.holder
	if len(h.pins) >= limits.Backups {
		done(fmt.Errorf("%d backups are running, which is the limit", limits.Backups))
		return
	}
	cut, err := s.node.PrepareCut(done)
	if err != nil {
		done(errors.New("another backup is starting"))
		return
	}
	h.cut, h.cutFor, h.freeze = cut, backup, s.env.Random()
}

func (s *Service) addPin(backup, follows uint64, exporters map[uint32]*store.Exporter) {
	p := &pin{backup: backup, follows: follows, shards: map[uint32]*pinnedShard{}, usedAt: s.node.Awake()}
	for shard, exporter := range exporters {
		p.shards[shard] = &pinnedShard{exporter: exporter}
	}
	s.pins = append(s.pins, p)
}

func (s *Service) readPinned(p *pin, m *Order, reply func(*Reply, error)) {
	switch held := p.shards[m.Shard]; {
	case held == nil: // The reply that freed it was lost.
		reply(&Reply{}, nil)
	case m.Number+1 == held.read:
		reply(&Reply{Chunk: held.chunk}, nil)
	case m.Number != held.read:
		reply(&Reply{}, fmt.Errorf("chunk %d of shard %d was asked for out of turn", m.Number, m.Shard))
	case held.last:
		s.dropPinned(p, m.Shard)
		reply(&Reply{}, nil)
	case held.reader != nil:
		held.reader = reply
	default:
		held.reader = reply
		s.readChunk(p, m.Shard, slices.Clone(m.Parent))
	}
}

func (s *Service) readChunk(p *pin, shard uint32, parent []byte) {
	held := p.shards[shard]
	follows := held.read == 0 && len(parent) > 0
	var chunk []byte
	var last bool
	var err error
	s.env.Go(func() {
		if follows && consensus.HasPassed(held.exporter.Header(), p.follows) {
			held.exporter.FollowParent(parent)
		}
		chunk, last, err = held.exporter.Next(chunkBytes)
	}, func() {
		held.reader(&Reply{Chunk: chunk}, err)
		held.reader, held.chunk, held.last, held.read = nil, chunk, last, held.read+1
		if held.dropped || err != nil {
			s.dropPinned(p, shard)
		}
	})
}

// dropPinned lets the store free a state's files, once no read is using them.
func (s *Service) dropPinned(p *pin, shard uint32) {
	held := p.shards[shard]
	held.dropped = true
	if held.reader == nil {
		delete(p.shards, shard)
		s.env.Go(held.exporter.Close, func() {})
	}
}

func (s *Service) dropPins(match func(*pin) bool) {
	s.pins = slices.DeleteFunc(s.pins, func(p *pin) bool {
		if !match(p) {
			return false
		}
		for _, shard := range slices.Sorted(maps.Keys(p.shards)) {
			s.dropPinned(p, shard)
		}
		return true
	})
}
