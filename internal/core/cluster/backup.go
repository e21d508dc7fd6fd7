package cluster

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The node that a backup's client uses leads the steps of a consensus.Cut, and then passes
// reads on to the holders (backup_holder.go). It keeps nothing between commands, so the
// client may move to another node. A lost message fails its command.

// stepTimeout is how long a reply may take.
var stepTimeout = map[backupStep]time.Duration{
	stepPrepare: 5 * time.Second, stepFreeze: 300 * time.Millisecond, stepCapture: 20 * time.Second, stepRead: 10 * time.Second,
}

// leaderSeekTime is how long a try looks for leaders. A node learns of one beyond a cut link only while it looks.
const leaderSeekTime = 500 * time.Millisecond

// backups is this node's orders to holders, and its work as a holder.
type backups struct {
	orders []*openOrder
	// seeking are the tries that have yet to learn of some shard's leader.
	seeking []*cutting
	// detours hold the nodes through which holders are reached that left an order unanswered.
	detours map[NodeID]NodeID
	holder
}

type openOrder struct {
	id uint64
	// to is the holder, and via the node that the order was sent to.
	to, via  NodeID
	deadline time.Duration
	done     func(*backupReply, error)
}

func isBackupCommand(command string) bool {
	return slices.Contains([]string{admin.BeginBackup, admin.ReadBackup, admin.KeepBackup, admin.EndBackup}, command)
}

// backupCommand fails with "unavailable" if the same command may yet succeed.
func (c *Cluster) backupCommand(command string, body []byte, done func(reply []byte, err error)) {
	var fields struct {
		admin.BackupReader
		admin.BackupChunk
		Holders []NodeID `json:"holders"`
	}
	switch {
	case len(c.backups.orders)+len(c.backups.seeking) >= limits.Nodes:
		done(nil, errBusy)
	case len(body) > 0 && json.Unmarshal(body, &fields) != nil || len(fields.Holders) > limits.Shards:
		done(nil, errcode.New(errcode.Invalid, "the body of %s is malformed", command))
	case command == admin.BeginBackup:
		(&cutting{c: c, id: c.env.Random() | 1, supports: wire.OrVersion1(fields.Supports), done: done, seekUntil: c.awake + leaderSeekTime}).start()
	case command == admin.ReadBackup:
		read := backupOrder{Backup: fields.ID, Step: stepRead, Shard: fields.Shard, Number: fields.Number}
		c.order(NodeID(fields.Holder), read, func(m *backupReply, err error) { done(m.Chunk, err) })
	default:
		step := stepKeep
		if command == admin.EndBackup {
			step = stepEnd
		}
		c.notify(fields.Holders, fields.ID, step)
		done([]byte("{}"), nil)
	}
}

func (c *Cluster) notify(nodes []NodeID, backup uint64, step backupStep) {
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		c.sendOrder(node, backupOrder{Backup: backup, Step: step})
	}
}

// order calls done once, later, with a reply that is never nil.
func (c *Cluster) order(to NodeID, m backupOrder, done func(*backupReply, error)) {
	m.ID = c.env.Random() | 1
	c.backups.orders = append(c.backups.orders, &openOrder{m.ID, to, c.sendOrder(to, m), c.awake + stepTimeout[m.Step], done})
}

// sendOrder goes through another node if the holder is out of this one's reach. It returns where it sent m.
func (c *Cluster) sendOrder(to NodeID, m backupOrder) (via NodeID) {
	if via = c.backups.detours[to]; via == 0 && c.peers.IsDown(to) {
		via = c.takeDetour(to)
	}
	if via == 0 {
		via = to
	} else {
		m.Origin, m.Holder = uint64(c.me.ID), uint64(to)
	}
	c.post(via, kindBackupOrder, &m)
	return via
}

// takeDetour chooses the node through which orders go to a holder from now on, or zero for none.
func (c *Cluster) takeDetour(to NodeID) NodeID {
	via := c.peers.Neighbour()
	if via == to || to == c.me.ID || c.version() < wire.Version3 {
		via = 0
	}
	if c.backups.detours == nil {
		c.backups.detours = map[NodeID]NodeID{}
	}
	c.backups.detours[to] = via
	return via
}

func (c *Cluster) onBackupReply(m *backupReply) {
	if origin := NodeID(m.Origin); origin != 0 && origin != c.me.ID {
		c.sendBackupReply(origin, m)
		return
	}
	for _, o := range c.takeOrders(func(o *openOrder) bool { return o.id == m.ID }) {
		if m.Failure == "" {
			o.done(m, nil)
		} else {
			o.done(m, errcode.New(errcode.Overloaded, "%s: %s", c.addrOf(o.to), m.Failure))
		}
	}
}

func (c *Cluster) tickBackups() {
	seeking := c.backups.seeking
	c.backups.seeking = nil
	for _, k := range seeking {
		k.start()
	}
	for _, o := range c.takeOrders(func(o *openOrder) bool { return c.awake >= o.deadline || c.peers.IsDown(o.via) }) {
		if o.via == o.to {
			c.takeDetour(o.to)
		} else {
			delete(c.backups.detours, o.to)
		}
		o.done(&backupReply{}, errcode.New(errcode.Unavailable, "%s does not answer %s", c.addrOf(o.to), c.me.Addr))
	}
	c.dropPins(func(p *pin) bool { return c.awake-p.usedAt > limits.BackupIdle })
}

func (c *Cluster) takeOrders(match func(*openOrder) bool) (taken []*openOrder) {
	c.backups.orders = slices.DeleteFunc(c.backups.orders, func(o *openOrder) bool {
		if !match(o) {
			return false
		}
		taken = append(taken, o)
		return true
	})
	return taken
}

// cutting is one try at catching the cluster at one instant.
//
// The catalog is read before the shards freeze and again after they all have. If its
// spaces and settings are the same both times, it had them at that instant too.
type cutting struct {
	c    *Cluster
	id   uint64
	done func(reply []byte, err error) // nil once called
	// supports is the client's. An older one would label the backup with its own format, which
	// an older program would then restore without the parts that it does not know.
	supports  uint32
	seekUntil time.Duration

	nodes []NodeID
	// freezes are the nodes' backupReply.Freeze.
	freezes map[NodeID]uint64
	backup  admin.Backup
}

func (k *cutting) start() {
	leaders := map[NodeID]bool{}
	for shard := range k.c.state.Shards {
		node, ok := k.c.Leader(shard)
		leaders[node] = true
		if !ok {
			k.seekLeaders(shard)
			return
		}
	}
	k.nodes, k.freezes = slices.Sorted(maps.Keys(leaders)), map[NodeID]uint64{}
	k.backup.Pin = admin.BackupPin{ID: k.id, Holders: make([]uint64, k.c.state.Shards)}
	k.round(stepPrepare, nil, func() {
		k.readCatalog(func(catalog admin.BackupCatalog) {
			k.backup.Catalog = catalog
			k.round(stepFreeze, k.noteFrozen, k.capture)
		})
	})
}

func (k *cutting) seekLeaders(lacking uint32) {
	if k.c.awake >= k.seekUntil {
		k.lackLeader(lacking)
		return
	}
	for shard := range k.c.state.Shards {
		if _, known := k.c.Leader(shard); !known || k.c.peers.IsDown(k.c.leaders.groups[shard].node) {
			k.c.Refresh(shard)
		}
	}
	k.c.backups.seeking = append(k.c.backups.seeking, k)
}

// noteFrozen may hear of one shard from two nodes. The deposed one then fails its capture.
func (k *cutting) noteFrozen(node NodeID, m *backupReply) {
	k.freezes[node] = m.Freeze
	for _, shard := range m.Shards {
		k.backup.Pin.Holders[shard] = uint64(node)
	}
}

func (k *cutting) capture() {
	if shard := slices.Index(k.backup.Pin.Holders, 0); shard >= 0 {
		k.lackLeader(uint32(shard))
		return
	}
	arrive := k.after(2, func() { k.finish(json.Marshal(k.backup)) })
	k.round(stepCapture, nil, arrive)
	k.readCatalog(func(catalog admin.BackupCatalog) {
		if reflect.DeepEqual(catalog, k.backup.Catalog) {
			arrive()
		} else {
			k.finish(nil, errcode.New(errcode.Overloaded, "a space or token changed at that moment"))
		}
	})
}

// round has every node take a step, and calls next if all succeed.
func (k *cutting) round(step backupStep, each func(NodeID, *backupReply), next func()) {
	arrive := k.after(len(k.nodes), next)
	for _, node := range k.nodes {
		k.c.order(node, backupOrder{Backup: k.id, Step: step, Freeze: k.freezes[node]}, func(m *backupReply, err error) {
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
	k.c.Sync(func(err error) {
		if err != nil {
			k.finish(nil, err)
			return
		}
		view, state := k.c.View(), k.c.state
		if view.ClusterVersion > k.supports {
			k.finish(nil, errcode.New(errcode.Version, "the cluster has version %d; take the backup with a newer program", view.ClusterVersion))
			return
		}
		next(admin.BackupCatalog{
			Cluster: clusterName(state.Cluster), ClusterVersion: view.ClusterVersion, Replicas: state.Replicas,
			Spaces: view.Spaces(), LastSpace: state.LastSpace, Settings: view.Settings(),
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
		k.c.notify(k.nodes, k.id, stepEnd)
		for shard := range k.c.state.Shards {
			k.c.Refresh(shard)
		}
	}
	done(reply, err)
}
