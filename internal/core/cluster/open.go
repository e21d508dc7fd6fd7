package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/backup"
	"github.com/shardline/shardline/internal/core/cluster/liveness"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/core/wal"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	defaultReplicas     = 3
	defaultRebuildAfter = time.Minute
	// knownAddrs bounds identity.Known.
	knownAddrs = 16
)

// Open starts a node from its data folder, and repairs the folder if it must. It
// never waits for the network.
func Open(e env.Env, config Config, app App) (*Cluster, error) {
	if err := config.complete(); err != nil {
		return nil, err
	}
	f, err := lockFolder(e.Disk(), config.Dir)
	if err != nil {
		return nil, err
	}
	c, err := open(e, config, app, f, nil)
	if needsSalvage(err) {
		c, err = open(e, config, app, f, nil) // The first attempt has marked the store.
	}
	if isDamage(err) {
		c, err = open(e, config, app, f, err)
	}
	if err != nil {
		return nil, errors.Join(err, f.lock.Close())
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
	if usage, err := c.folder.fs.GetDiskUsage(c.folder.dir); err == nil && usage.TotalBytes > 0 {
		bytes = min(bytes, int64(store.DiskReserve(usage.TotalBytes)/segmentsPerReserve))
	}
	return bytes
}

// open makes one attempt. damage is what the attempt before it found.
func open(e env.Env, config Config, app App, f *folder, damage error) (*Cluster, error) {
	c := &Cluster{env: e, config: config, app: app, log: config.Log, folder: f, boot: e.Random() | 1, lastTick: e.Now()}
	c.peers = liveness.New(e, watcher{c}, c.log)
	c.asks.lastID, c.surveyor.lastID = e.Random()>>2, e.Random()>>2
	c.backups = backup.New(e, backupNode{c})
	state, err := c.loadFolder(damage)
	if err != nil {
		return nil, err
	}
	if state != nil {
		c.adopt(state)
		c.copy.saved = state.Version
		if c.me.Copy != nil {
			c.settler = newSettler(c)
		}
	} else {
		c.seeker = newSeeker(c)
	}
	if err := c.openReplicas(); err != nil {
		if failed := c.noteStoreDamage(err); failed != nil {
			return nil, failed
		}
		return nil, err
	}
	return c, nil
}

func (c *Cluster) openReplicas() error {
	config, f := &c.config, c.folder
	headers, err := f.readHeaders()
	if err != nil {
		return err
	}
	if c.engine, err = c.openStore(); err != nil {
		return err
	}
	logBytes, mostLogBytes, unsavedBytes := config.checkpointBytes()
	c.host, err = consensus.Open(c.env, consensus.Config{
		Self: c.me.ID, Dir: f.path(dataName, logName), Create: !c.me.Joined, Resumed: !c.me.fresh,
		Repair: c.me.mayRepair(), Headers: headers, SaveHeaders: f.writeHeaders,
		OnlyCopy:  func() bool { return c.state != nil && c.state.Replicas == 1 },
		MemoryDir: c.mirrorDir(c.me), Headroom: headroom, Log: c.log,
		CheckpointBytes: logBytes, MostCheckpointBytes: mostLogBytes, UnsavedBytes: unsavedBytes,
		SegmentBytes: c.segmentBytes(), RetainBytes: config.LogBytes * 4, RetainEntries: int(config.MemoryBytes / 512),
	}, c.engine, owner{c})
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

// loadFolder sets c.me, and returns the saved catalog if the node has joined.
func (c *Cluster) loadFolder(damage error) (*catalog.State, error) {
	if err := c.folder.refuseUnfinishedRestore(); err != nil {
		return nil, err
	}
	if err := c.reuniteWithLog(); err != nil {
		return nil, err
	}
	state, stateErr := c.folder.readCatalog()
	if stateErr != nil && !lost(stateErr) {
		return nil, stateErr
	}
	me, err := c.folder.readIdentity()
	switch {
	case err != nil && !lost(err):
		return nil, err
	case err != nil:
		me = identity{ID: c.newID(), fresh: true}
		if c.folder.hasData() {
			damage, me.Replicas = err, c.likelyReplicas()
		}
	case me.Marked > c.supports():
		return nil, unknownFormat(c.folder.path(identityName), me.Marked, c.supports())
	case me.Condemned != "":
		damage = errors.New(me.Condemned)
	case me.Joined && stateErr != nil:
		damage = stateErr
	case state != nil && me.Former != 0 && state.Member(uint64(me.Former)) != nil && state.Member(uint64(me.ID)) == nil:
		c.log.Info("the data that this node had lost is back")
		me.ID, me.Former, me.Joined = me.Former, 0, true
	}
	if me.Joined {
		same := map[string]bool{
			dataName: me.Place != "" && me.Place == c.place(dataName),
			logName:  me.LogPlace != "" && me.LogPlace == c.place(dataName, logName),
		}
		if err := cmp.Or(c.refuseRunningOriginal(me), c.folder.refuseMissingDisk(same)); err != nil {
			return nil, err
		}
		if _, err := c.folder.fs.Stat(c.folder.path(dataName, logName)); damage == nil && errors.Is(err, fs.ErrNotExist) {
			damage = err // Opening the log would leave an empty folder, which passes for a missing disk.
		}
	}
	if state != nil && (me.Joined || damage != nil) {
		me.remember(state)
	}
	formerAddr := me.Addr
	if err = me.takeFlags(&c.config); err != nil {
		return nil, err
	}
	if damage != nil {
		if me, err = c.startAfresh(me, damage); err != nil {
			return nil, err
		}
	}
	c.notePlace(&me, formerAddr)
	c.me = me
	if !me.Joined {
		state = nil
	}
	if err = c.folder.writeIdentity(me); err != nil {
		if !me.Joined {
			return nil, err
		}
		c.log.Warn("cannot save the node's flags", "error", err) // a full disk must not keep a node from starting
	}
	if state != nil {
		// This makes or mends the catalog's copy. If it fails, the file that was read is still there.
		_ = c.folder.writeCatalog(wire.Append(nil, state))
	}
	return state, c.folder.makeData()
}

// likelyReplicas stands in for the cluster's number of replicas, if both the identity and the catalog are lost.
func (c *Cluster) likelyReplicas() int {
	if wal.IsOnlyCopy(c.folder.fs, c.folder.path(dataName, logName)) {
		return 1
	}
	return c.config.Replicas
}

func (c *Cluster) newID() NodeID { return NodeID(max(c.env.Random(), 1)) }

// startAfresh gives up an identity and its data. Raft assumes that a member never
// forgets, so the node can only go on as another one.
func (c *Cluster) startAfresh(me identity, damage error) (identity, error) {
	if err := me.refuseRepair(damage); err != nil {
		return me, err
	}
	if me.Joined {
		me.Former, me.Displaced = me.ID, me.ID
	}
	c.log.Warn("setting this node's data aside; it will rejoin as a new node and copy its replicas from the others", "cause", damage)
	me.ID, me.fresh, me.Joined, me.Repaired, me.Condemned = c.newID(), true, false, true, damage.Error()
	if err := c.folder.writeIdentity(me); err != nil {
		return me, err
	}
	me.Condemned = ""
	to := c.folder.asidePath(uint64(me.ID))
	if damage.Error() == errOtherBranch.Error() { // The identity keeps only the text.
		to = c.folder.path(fmt.Sprintf("%s%016x", otherBranchPrefix, uint64(me.ID)))
	}
	return me, c.folder.setAside(to)
}

// refuseRepair keeps the data in place if the cluster cannot go on without it.
func (me *identity) refuseRepair(damage error) error {
	if me.Replicas == 0 || me.Replicas >= 3 || me.GatewayOnly || errors.Is(damage, errForgotten) || me.Condemned != "" {
		return nil
	}
	return fmt.Errorf("%w. With --replicas %d the other nodes cannot rebuild it, so the data folder was left as it is", damage, me.Replicas)
}

// remember keeps enough of the catalog to find the cluster again without it.
func (me *identity) remember(state *catalog.State) {
	me.Cluster, me.Replicas, me.Known = state.Cluster, state.Replicas, nil
	me.Marked = max(me.Marked, state.ClusterVersion)
	for _, id := range state.Groups[state.OwnGroup()].Voters {
		me.Known = append(me.Known, state.Member(id).Addr)
	}
	for _, member := range state.Members {
		if len(me.Known) < knownAddrs && !slices.Contains(me.Known, member.Addr) {
			me.Known = append(me.Known, member.Addr)
		}
	}
}

func (me *identity) takeFlags(config *Config) error {
	me.Addr, me.Zone = cmp.Or(config.Addr, me.Addr), cmp.Or(config.Zone, me.Zone)
	if len(config.Join) > 0 || config.Forget.Join {
		me.Join = config.Join
	}
	if config.Forget.Zone {
		me.Zone = ""
	}
	switch {
	case me.Addr == "":
		return errors.New("a new node needs an address")
	case config.GatewayOnly && !me.GatewayOnly && me.Joined:
		return errors.New("a node that holds replicas cannot become a gateway only; remove it, and start one from an empty folder")
	case config.Forget.GatewayOnly && me.GatewayOnly && me.Joined:
		return errors.New("a node that joined as a gateway only cannot come to hold replicas; remove it, and start one from an empty folder")
	}
	me.GatewayOnly = me.GatewayOnly && !config.Forget.GatewayOnly || config.GatewayOnly
	return nil
}

func (me *identity) member() catalog.Member {
	return catalog.Member{ID: uint64(me.ID), Addr: me.Addr, Zone: me.Zone, GatewayOnly: me.GatewayOnly}
}
