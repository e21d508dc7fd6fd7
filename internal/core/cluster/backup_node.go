package cluster

import (
	"time"

	"github.com/shardline/shardline/internal/core/cluster/backup"
	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// backupNode is the Cluster as its backup.Service sees it.
type backupNode struct{ *Cluster }

func (n backupNode) Awake() time.Duration    { return n.awake }
func (n backupNode) Catalog() *catalog.State { return n.state }
func (n backupNode) AddrOf(id NodeID) string { return n.addrOf(id) }
func (n backupNode) IsDown(id NodeID) bool   { return n.peers.IsDown(id) }

func (n backupNode) IsUnsettled() bool { return n.me.Copy != nil }

func (n backupNode) Branch() (id uint64, ancestors []uint64) { return n.me.BranchID(), n.ancestors() }

// ancestors returns the branches that this node's has gone on from. Backups and joining nodes get the same.
func (c *Cluster) ancestors() []uint64 {
	b := c.me.OwnBranch()
	// A restored folder founds a branch at its first start, while its catalog is still new. No cluster has run before that one.
	if _, isRestored := c.state.Setting(admin.OriginsKey); isRestored && b.Version == 1 && len(b.Ancestors) == 1 {
		return nil
	}
	return b.Ancestors
}

func (n backupNode) PrepareCut(done func(error)) (*consensus.Cut, error) {
	return n.host.PrepareCut(done)
}

func (n backupNode) SendOrder(to NodeID, m *backup.Order) { n.post(to, envelope.BackupOrder, m) }

func (n backupNode) SendReply(to NodeID, lane env.Lane, m *backup.Reply) {
	n.transmit(to, lane, wire.Append(n.gate.Seal(envelope.BackupReply, to, m.Msgsize()), m))
}
