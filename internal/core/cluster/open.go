package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/backup"
	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/cluster/identity"
	"github.com/shardline/shardline/internal/core/cluster/liveness"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/wal"
	"github.com/shardline/shardline/internal/protocol/limits"
)

const (
	defaultReplicas     = 3
	defaultRebuildAfter = time.Minute
)

// Open starts a node from its data folder, and repairs the folder if it must. It
// never waits for the network.
func Open(e env.Env, config Config, app App) (*Cluster, error) {
	if err := config.complete(); err != nil {
		return nil, err
	}
	f, err := folder.Lock(e.Disk(), config.Dir)
	if err != nil {
		return nil, err
	}
	c, err := open(e, config, app, f, nil)
	if needsSalvage(err) {
		c, err = open(e, config, app, f, nil) // The first attempt has marked the store.
	}
	if errors.Is(err, consensus.ErrOlder) {
		c, err = open(e, config, app, f, nil) // The attempt before has begun a copy.
	}
	if isDamage(err) {
		c, err = open(e, config, app, f, err)
	}
	if err != nil {
		return nil, errors.Join(err, f.Unlock())
	}
	return c, nil
}

func (c *Config) complete() error {
	c.Shards, c.Replicas = cmp.Or(c.Shards, limits.DefaultShards), cmp.Or(c.Replicas, defaultReplicas)
	c.RebuildAfter = cmp.Or(c.RebuildAfter, defaultRebuildAfter)
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	switch {
	case c.Shards < 1 || c.Shards > limits.Shards:
		return fmt.Errorf("a cluster has from 1 to %d shards, not %d", limits.Shards, c.Shards)
	case c.Replicas < 1 || c.Replicas > limits.Replicas:
		return fmt.Errorf("a shard has from 1 to %d replicas, not %d", limits.Replicas, c.Replicas)
	case c.RebuildAfter < 0:
		return errors.New("the time before a dead node's replicas are rebuilt cannot be negative")
	}
	return nil
}

// HalveBuffers is consensus.Host's method of that name.
func (c *Cluster) HalveBuffers(times uint) {
	if c.err == nil {
		c.host.HalveBuffers(times)
	}
}

// checkpointBytes returns how much log calls for a small checkpoint and for a large one, and how much
// unsaved state does. The last is well before a small store would stop for one. The others are larger, because
// a campaign's results are mostly collected before they need saving.
func (c *Config) checkpointBytes() (log, mostLog, unsaved int64) {
	const largestDefault = 64 << 20
	unsaved = min(c.MemoryBytes/16, largestDefault)
	return cmp.Or(c.LogBytes, 6*unsaved), cmp.Or(c.LogBytes, 16*unsaved), cmp.Or(c.LogBytes, unsaved)
}

// segmentBytes keeps a segment of the log and its spare, which even an empty node holds, a small part of a small disk.
func (c *Cluster) segmentBytes() int64 {
	const segmentsPerReserve = 8
	bytes := cmp.Or(c.config.LogBytes/2, wal.MostSegmentBytes)
	if usage, err := c.folder.FS.GetDiskUsage(c.disk.dirs[len(c.disk.dirs)-1]); err == nil && usage.TotalBytes > 0 {
		bytes = min(bytes, int64(store.DiskReserve(usage.TotalBytes)/segmentsPerReserve))
	}
	return bytes
}

// open makes one attempt. damage is what the attempt before it found.
func open(e env.Env, config Config, app App, f *folder.Folder, damage error) (*Cluster, error) {
	c := &Cluster{env: e, config: config, app: app, log: config.Log, folder: f, boot: e.Random() | 1, lastTick: e.Now()}
	c.peers = liveness.New(e, watcher{c}, c.log)
	c.asks.lastID, c.surveyor.lastID = e.Random()>>2, e.Random()>>2
	c.recoverer.c = c
	c.backups = backup.New(e, backupNode{c})
	c.loader = &identity.Loader{
		Env: e, Folder: f, Log: c.log, MemoryDir: config.MemoryDir, PlaceOf: config.PlaceOf, Hardware: config.Hardware,
		Replicas: config.Replicas, Supports: c.supports(),
		Flags: identity.Flags{Addr: config.Addr, Zone: config.Zone, Join: config.Join, GatewayOnly: config.GatewayOnly, Forget: config.Forget},
	}
	me, state, err := c.loader.Load(damage)
	if err != nil {
		return nil, err
	}
	c.me = me
	c.finishOlderCopy(state)
	c.gate = identity.NewGate(e, gateNode{c}, &c.me, state, c.peers, c.log)
	if state != nil {
		c.adopt(state)
		c.copy.saved = state.Version
	} else {
		c.seeker = newSeeker(c)
	}
	if err := c.openReplicas(); err != nil {
		if failed := c.noteStoreDamage(err); failed != nil {
			return nil, failed
		}
		return nil, err
	}
	if err := c.markOldFolder(); err != nil {
		return nil, errors.Join(err, c.host.Close(), c.engine.Close())
	}
	return c, nil
}

func (c *Cluster) openReplicas() error {
	c.findDisks()
	headers, err := c.folder.ReadHeaders()
	if err != nil {
		return err
	}
	if c.engine, err = c.openStore(); err != nil {
		return err
	}
	config := c.hostConfig(headers)
	config.Remnants = c.folder.DamagedStores()
	c.host, err = consensus.Open(c.env, config, c.engine, owner{c})
	if err != nil {
		for _, machine := range c.replicas.opening {
			machine.Close()
		}
		_ = c.engine.Close() // the first error says what is wrong
		return err
	}
	c.replicas.opening = nil
	return nil
}

func (c *Cluster) hostConfig(headers []byte) consensus.Config {
	config, f := &c.config, c.folder
	logBytes, mostLogBytes, unsavedBytes := config.checkpointBytes()
	return consensus.Config{
		Self: c.me.ID, Dir: f.Path(folder.DataName, folder.LogName), Create: !c.me.Joined, Resumed: !c.me.Fresh,
		Repair: c.me.MayRepair(), Headers: headers, SaveHeaders: f.WriteHeaders,
		OnlyCopy: func() bool { return c.state != nil && c.state.Replicas == 1 }, DropLastWrite: config.DropLastWrite,
		Base: c.baseOf, StartsSince: c.me.StartsSince, StopsIfOlder: c.beginOlderCopy,
		MemoryDir: c.loader.MirrorDir(c.me), Headroom: envelope.Headroom, Log: c.log,
		CheckpointBytes: logBytes, MostCheckpointBytes: mostLogBytes, UnsavedBytes: unsavedBytes,
		SegmentBytes: c.segmentBytes(), RetainBytes: config.LogBytes * 4, RetainEntries: int(config.MemoryBytes / 512),
		CacheBytes: min(config.MemoryBytes/8, consensus.UsualCacheBytes),
	}
}

func (c *Cluster) baseOf(group uint32) uint64 {
	if c.state == nil {
		return 0
	}
	return c.state.BaseOf(group)
}
