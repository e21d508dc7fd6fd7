package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/durable"
)

// A restore makes, offline, the data folder of a new cluster's first node, which is the
// only voter of every group. Other nodes join as they would any cluster, and get their
// replicas by ordinary moves. Clients are refused until every group has all of them.

const restoreMemoryBytes = 64 << 20

// Seed is what a cluster is restored from.
type Seed struct {
	Catalog admin.BackupCatalog
	Taken   time.Time
	// Shards yield the chunks of each shard's snapshot. An error is the last item.
	Shards []iter.Seq2[[]byte, error]
	// Earlier, unless it is nil, returns the layers that a shard's snapshot refers to.
	Earlier func(shard int) (*store.Layers, error)
}

// Restore fills a data folder that has never held a node. It blocks. random gives the new
// cluster and its node their IDs. After a failure, the folder holds no node.
func Restore(disk vfs.FS, dir string, seed Seed, random func() uint64) (err error) {
	config := Config{Shards: len(seed.Shards), Replicas: seed.Catalog.Replicas}
	if err := config.complete(); err != nil {
		return err
	}
	f, err := folder.Lock(disk, dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Unlock()) }()
	if _, err := f.Read(f.Path(folder.RestoringName)); err != nil && (f.Has(folder.IdentityName) || f.Has(folder.IdentityName+folder.CopySuffix) || f.Has(folder.DataName)) {
		return fmt.Errorf("%s already holds a node; restore into an empty folder", dir)
	}
	if err := f.RequireOnlyOwnData("the restore must delete what its interrupted run left"); err != nil {
		return err
	}
	if err := f.Write(f.Path(folder.RestoringName), nil); err != nil {
		return err
	}
	if err := f.RemoveNode(); err != nil {
		return err
	}
	failure := fill(f, &offline{disk: disk, random: random}, seed)
	if failure != nil {
		if err := f.RemoveNode(); err != nil {
			return errors.Join(failure, err)
		}
	}
	return errors.Join(failure, disk.Remove(f.Path(folder.RestoringName)), durable.SyncDir(f.FS, dir))
}

func fill(f *folder.Folder, e *offline, seed Seed) error {
	me := folder.Identity{ID: NodeID(max(e.Random(), 1)), Joined: true}
	header, members := consensus.SoleHeader(me.ID)
	if err := f.MakeData(); err != nil {
		return err
	}
	engine, err := store.Open(e, store.Options{Dir: f.Path(folder.DataName, folder.StoreName), MemoryBytes: restoreMemoryBytes})
	if err != nil {
		return err
	}
	// With nothing in the store yet, this only makes the log.
	host, err := consensus.Open(e, consensus.Config{Self: me.ID, Dir: f.Path(folder.DataName, folder.LogName), Create: true}, engine, nil)
	if err == nil {
		e.run()
		err = host.Close()
	}
	if err == nil {
		err = importShards(e, engine, seed, header)
	}
	if err = errors.Join(err, engine.Close()); err != nil {
		return err
	}
	state := restoredCatalog(max(e.Random(), 1), seed, members)
	me.Cluster, me.Replicas, me.Marked = state.Cluster, state.Replicas, state.ClusterVersion
	if err := f.WriteCatalog(wire.Append(nil, state)); err != nil {
		return err
	}
	return f.WriteIdentity(me)
}

// importShards installs the snapshots, and then replaces their headers.
func importShards(e *offline, engine *store.Engine, seed Seed, header []byte) (err error) {
	shards, headers := make([]*store.Shard, len(seed.Shards)), make([][]byte, len(seed.Shards))
	for i, chunks := range seed.Shards {
		importer, err := engine.Import(uint32(i))
		if err == nil && seed.Earlier != nil {
			var earlier *store.Layers
			if earlier, err = seed.Earlier(i); err == nil {
				importer.Upon(earlier)
			}
		}
		for chunk, failure := range chunks {
			if err = cmp.Or(err, failure); err == nil {
				err = importer.Write(chunk)
			}
			if err != nil {
				break
			}
		}
		if err != nil {
			importer.Abort()
			return err
		}
		engine.Install(importer, func(s *store.Shard, failure error) { shards[i], headers[i], err = s, header, failure })
		e.run()
		if err != nil {
			return err
		}
	}
	engine.Checkpoint(shards, headers, func(failure error) { err = failure })
	e.run()
	return err
}

// restoredCatalog lists the node with no address. It reports one when it starts.
func restoredCatalog(cluster uint64, seed Seed, members consensus.Membership) *catalog.State {
	self := catalog.Replica{ID: members.Members[0].ID, Node: uint64(members.Members[0].Node)}
	voters := make([][]uint64, len(seed.Shards)+1)
	for i := range voters {
		voters[i] = []uint64{self.Node}
	}
	state := catalog.New(cluster, []catalog.Member{{ID: self.Node}}, voters)
	state.ClusterVersion = wire.LatestVersion // as in any new cluster; no backup that this build opens has a later one
	// The shards count as started, so that nothing ever founds one empty.
	for shard := range state.Shards {
		state.Groups[shard].Settled = catalog.Configuration{Index: members.Index, Replicas: []catalog.Replica{self}}
	}
	state.Replicas, state.Spaces = seed.Catalog.Replicas, nil
	state.Uncounted = seed.Catalog.ClusterVersion == wire.Version4 // Groups came with that version.
	state.ResumeSpaceIDs(seed.Catalog.LastSpace, seed.Taken)
	for _, space := range seed.Catalog.Spaces {
		state.Spaces = append(state.Spaces, catalog.Space(space))
	}
	for _, setting := range seed.Catalog.Settings {
		state.Settings = append(state.Settings, catalog.Setting(setting))
	}
	for _, bag := range seed.Catalog.Bags {
		state.Bags = append(state.Bags, catalog.StoredBag(bag))
	}
	state.RetireNotedSpaces()
	return state
}

// offline is an Env with no loop, network or time. Work waits for run.
type offline struct {
	disk   vfs.FS
	random func() uint64
	queue  []func()
}

func (e *offline) run() {
	for len(e.queue) > 0 {
		next := e.queue[0]
		e.queue = e.queue[1:]
		if next != nil {
			next()
		}
	}
}

func (e *offline) Go(work, done func())        { e.queue = append(e.queue, work, done) }
func (e *offline) Random() uint64              { return e.random() }
func (e *offline) Disk() vfs.FS                { return e.disk }
func (*offline) Memory() vfs.FS                { return nil }
func (*offline) Now() time.Duration            { return 0 }
func (*offline) Wall() time.Time               { return time.Time{} }
func (*offline) Send(string, env.Lane, []byte) {}
