package cluster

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
	"github.com/shardline/shardline/internal/protocol/wire"
)

const backupChunkBytes = 1 << 20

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
	shards map[uint32]*pinnedShard
	usedAt time.Duration
}

type pinnedShard struct {
	exporter *store.Exporter
	// chunk is number read-1, kept in case its reply is lost.
	chunk []byte
	read  uint64
	last  bool
	// reader is who gets the chunk that is being read, if one is.
	reader  func(*backupReply, error)
	dropped bool
}

func (c *Cluster) onBackupOrder(from NodeID, m *backupOrder) {
	if holder := NodeID(m.Holder); holder != 0 && holder != c.me.ID {
		c.post(holder, kindBackupOrder, m)
		return
	}
	reply := func(r *backupReply, err error) {
		r.ID, r.Origin = m.ID, m.Origin
		if err != nil {
			r.Failure = err.Error()
		}
		c.sendBackupReply(from, r)
	}
	h := &c.backups.holder
	var pinned *pin
	for _, p := range h.pins {
		if p.backup == m.Backup {
			pinned, p.usedAt = p, c.awake
		}
	}
	switch cutting := h.cut != nil && h.cutFor == m.Backup; {
	case m.Step == stepKeep:
	case m.Step == stepEnd:
		if cutting {
			h.cut.Abort()
		}
		c.dropPins(func(p *pin) bool { return p == pinned })
	case m.Step == stepPrepare:
		c.prepareCut(m.Backup, func(err error) { reply(&backupReply{}, err) })
	case m.Step == stepFreeze && cutting:
		shards, err := h.cut.Freeze(c.state.Shards)
		reply(&backupReply{Shards: shards, Freeze: h.freeze}, err)
	case m.Step == stepCapture && cutting && m.Freeze == h.freeze:
		h.cut.Capture(func(exporters map[uint32]*store.Exporter, err error) {
			if err == nil {
				c.addPin(m.Backup, exporters)
			}
			reply(&backupReply{}, err)
		})
	case m.Step == stepRead && pinned != nil:
		c.readPinned(pinned, m, reply)
	default:
		reply(&backupReply{}, errNoBackup)
	}
}

func (c *Cluster) sendBackupReply(to NodeID, r *backupReply) {
	lane := env.Fast
	if len(r.Chunk) > 0 {
		lane = env.Bulk
	}
	c.transmit(to, lane, wire.Append(c.seal(kindBackupReply, to, r.Msgsize()), r))
}

func (c *Cluster) prepareCut(backup uint64, done func(error)) {
	h := &c.backups.holder
	if len(h.pins) >= limits.Backups {
		done(fmt.Errorf("%d backups are running, which is the limit", limits.Backups))
		return
	}
	cut, err := c.host.PrepareCut(done)
	if err != nil {
		done(errors.New("another backup is starting"))
		return
	}
	h.cut, h.cutFor, h.freeze = cut, backup, c.env.Random()
}

func (c *Cluster) addPin(backup uint64, exporters map[uint32]*store.Exporter) {
	p := &pin{backup: backup, shards: map[uint32]*pinnedShard{}, usedAt: c.awake}
	for shard, exporter := range exporters {
		if c.version() < wire.Version3 {
			exporter.KeepWhole() // An earlier release may have to restore it.
		}
		p.shards[shard] = &pinnedShard{exporter: exporter}
	}
	c.backups.pins = append(c.backups.pins, p)
}

func (c *Cluster) readPinned(p *pin, m *backupOrder, reply func(*backupReply, error)) {
	switch s := p.shards[m.Shard]; {
	case s == nil: // The reply that freed it was lost.
		reply(&backupReply{}, nil)
	case m.Number+1 == s.read:
		reply(&backupReply{Chunk: s.chunk}, nil)
	case m.Number != s.read:
		reply(&backupReply{}, fmt.Errorf("chunk %d of shard %d was asked for out of turn", m.Number, m.Shard))
	case s.last:
		c.dropPinned(p, m.Shard)
		reply(&backupReply{}, nil)
	case s.reader != nil:
		s.reader = reply
	default:
		s.reader = reply
		c.readChunk(p, m.Shard)
	}
}

func (c *Cluster) readChunk(p *pin, shard uint32) {
	s := p.shards[shard]
	var chunk []byte
	var last bool
	var err error
	c.env.Go(func() { chunk, last, err = s.exporter.Next(backupChunkBytes) }, func() {
		s.reader(&backupReply{Chunk: chunk}, err)
		s.reader, s.chunk, s.last, s.read = nil, chunk, last, s.read+1
		if s.dropped || err != nil {
			c.dropPinned(p, shard)
		}
	})
}

// dropPinned lets the store free a state's files, once no read is using them.
func (c *Cluster) dropPinned(p *pin, shard uint32) {
	s := p.shards[shard]
	s.dropped = true
	if s.reader == nil {
		delete(p.shards, shard)
		c.env.Go(s.exporter.Close, func() {})
	}
}

func (c *Cluster) dropPins(match func(*pin) bool) {
	c.backups.pins = slices.DeleteFunc(c.backups.pins, func(p *pin) bool {
		if !match(p) {
			return false
		}
		for _, shard := range slices.Sorted(maps.Keys(p.shards)) {
			c.dropPinned(p, shard)
		}
		return true
	})
}
