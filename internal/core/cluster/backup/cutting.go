package backup

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A freeze lasts for one round trip. Its usual limits leave ample room for nearRoundTrip.
const nearRoundTrip, echoes = 200 * time.Millisecond, 2

// cutting is one try at catching the cluster at one instant.
//
// The catalog is read before the shards freeze and again after they all have. If its
// spaces, bags and settings are the same both times, it had them at that instant too.
// If they were not, the next try keeps the shards frozen until the second reading has
// come, and takes that. It pauses them for longer, but no change can spoil it.
type cutting struct {
	s    *Service
	id   uint64
	done func(reply []byte, err error) // nil once called
	// reader is the client. An older one would label the backup with its own format, which
	// an older program would then restore without the parts that it does not know.
	reader    admin.BackupReader
	seekUntil time.Duration

	nodes []consensus.NodeID
	// freezes are the nodes' Reply.Freeze.
	freezes map[consensus.NodeID]uint64
	backup  admin.Backup
	// roundTrip is that to the farthest of the nodes.
	roundTrip time.Duration
	// readsWhileFrozen is set for a try that follows a change of the catalog.
	readsWhileFrozen bool
}

func (k *cutting) start() {
	leaders := map[consensus.NodeID]bool{}
	for shard := range k.s.node.Catalog().Shards {
		node, ok := k.s.node.Leader(shard)
		leaders[node] = true
		if !ok {
			k.seekLeaders(shard)
			return
		}
	}
	k.nodes, k.freezes = slices.Sorted(maps.Keys(leaders)), map[consensus.NodeID]uint64{}
	k.backup.Pin = admin.BackupPin{ID: k.id, Holders: make([]uint64, k.s.node.Catalog().Shards)}
	k.roundTrip = stepTimeout[stepPrepare] + nearRoundTrip
	k.measure(stepPrepare, echoes, func() {
		k.readCatalog(func(catalog admin.BackupCatalog) {
			k.backup.Catalog, k.readsWhileFrozen = catalog, k.s.isCatalogRestless
			k.round(stepFreeze, k.noteFrozen, k.readAgain)
		})
	})
}

// measure takes a step, and lowers the round trip to what that needed. While that is long, it tries again with echoes,
// so that a moment's delay is not taken for distance, and makes no client wait longer.
func (k *cutting) measure(step orderStep, echoesLeft int, next func()) {
	began := k.s.node.Awake()
	k.round(step, nil, func() {
		k.roundTrip = min(k.roundTrip, k.s.node.Awake()-began)
		if k.roundTrip > nearRoundTrip && echoesLeft > 0 {
			k.measure(stepEcho, echoesLeft-1, next)
		} else {
			next()
		}
	})
}

func (k *cutting) seekLeaders(lacking uint32) {
	if k.s.node.Awake() >= k.seekUntil {
		k.lackLeader(lacking)
		return
	}
	for shard := range k.s.node.Catalog().Shards {
		if node, known := k.s.node.Leader(shard); !known || k.s.node.IsDown(node) {
			k.s.node.Refresh(shard)
		}
	}
	k.s.seeking = append(k.s.seeking, k)
}

// noteFrozen may hear of one shard from two nodes. The deposed one then fails its capture.
func (k *cutting) noteFrozen(node consensus.NodeID, m *Reply) {
	if k.freezes[node] = m.Freeze; m.Clock != 0 {
		k.backup.Clocks = append(k.backup.Clocks, time.UnixMilli(m.Clock).UTC())
	}
	for _, shard := range m.Shards {
		k.backup.Pin.Holders[shard] = uint64(node)
	}
}

// readAgain follows once all shards are frozen.
func (k *cutting) readAgain() {
	if shard := slices.Index(k.backup.Pin.Holders, 0); shard >= 0 {
		k.lackLeader(uint32(shard))
		return
	}
	arrive := k.after(2, func() { k.finish(json.Marshal(k.backup)) })
	if !k.readsWhileFrozen {
		k.capture(arrive)
	}
	k.readCatalog(func(catalog admin.BackupCatalog) {
		switch k.s.isCatalogRestless = !reflect.DeepEqual(catalog, k.backup.Catalog); {
		case k.readsWhileFrozen:
			k.backup.Catalog = catalog
			k.capture(arrive)
		case k.s.isCatalogRestless:
			k.finish(nil, errcode.New(errcode.Overloaded, "a space, a bag's width or a token changed at that moment"))
		}
		arrive()
	})
}

func (k *cutting) capture(next func()) {
	if k.backup.Catalog.ClusterVersion >= wire.Version6 {
		// A clone of this node that parted from it before the freeze has other states, and must get another ID.
		k.backup.Cut = k.s.env.Random() ^ k.reader.Salt
	}
	if !slices.Contains(k.nodes, k.s.node.Self()) {
		k.backup.Clocks = append(k.backup.Clocks, k.s.env.Wall().UTC())
	}
	k.backup.Lineage = k.s.lineage()
	k.round(stepCapture, nil, next)
}

// freezeSlack is how much longer than nearRoundTrip the shards must stay frozen. A reading takes two round trips.
func (k *cutting) freezeSlack() time.Duration {
	needed := k.roundTrip
	if k.readsWhileFrozen {
		needed *= 3
	}
	return max(needed-nearRoundTrip, 0)
}

func (s *Service) lineage() admin.Lineage {
	branch, ancestors := s.node.Branch()
	lineage := admin.Lineage{Branch: catalog.ClusterName(branch), Recovery: catalog.Base(s.node.Catalog().Version)}
	for _, ancestor := range ancestors {
		lineage.Ancestors = append(lineage.Ancestors, catalog.ClusterName(ancestor))
	}
	return lineage
}

// round has every node take a step, and calls next if all succeed.
func (k *cutting) round(step orderStep, each func(consensus.NodeID, *Reply), next func()) {
	arrive := k.after(len(k.nodes), next)
	for _, node := range k.nodes {
		order := Order{Backup: k.id, Step: step, Freeze: k.freezes[node]}
		if step == stepFreeze {
			order.SlackMillis = uint32(k.freezeSlack().Milliseconds())
		}
		if step == stepCapture {
			order.Cut, order.Follows = k.backup.Cut, k.reader.Follows
		}
		k.s.order(node, order, func(m *Reply, err error) {
			if err != nil {
				k.finish(nil, err)
			} else if each != nil {
				each(node, m)
			}
			arrive()
		})
	}
}

// after returns a function whose count'th call runs next, unless the try has failed.
func (k *cutting) after(count int, next func()) func() {
	return func() {
		count--
		if count == 0 && k.done != nil {
			next()
		}
	}
}

func (k *cutting) readCatalog(next func(admin.BackupCatalog)) {
	k.s.node.Sync(func(err error) {
		if err != nil {
			k.finish(nil, err)
			return
		}
		view, state := k.s.node.View(), k.s.node.Catalog()
		if view.ClusterVersion > wire.OrVersion1(k.reader.Supports) {
			k.finish(nil, errcode.New(errcode.Version, "the cluster has version %d; take the backup with a newer program", view.ClusterVersion))
			return
		}
		next(admin.BackupCatalog{
			Cluster: catalog.ClusterName(state.Cluster), ClusterVersion: view.ClusterVersion, Replicas: state.Replicas,
			Spaces: view.Spaces(), LastSpace: state.LastSpace, Settings: view.SettingsToBackUp(), Bags: view.Bags(),
		})
	})
}

func (k *cutting) lackLeader(shard uint32) {
	k.finish(nil, errcode.New(errcode.Unavailable, "shard %d has no leader; see `shardline status`", shard))
}

func (k *cutting) finish(reply []byte, err error) {
	done := k.done
	k.done = nil
	if done == nil {
		return
	}
	if err != nil {
		k.s.notify(k.nodes, k.id, stepEnd)
		for shard := range k.s.node.Catalog().Shards {
			k.s.node.Refresh(shard)
		}
	}
	done(reply, err)
}
