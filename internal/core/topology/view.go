// Package topology is a node's immutable view of the cluster: its members, its spaces and
// where the shards are. Packages that only read this view need not import the cluster.
package topology

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/shard/policy"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// NodeID names a node. A node that loses its data comes back under a new one.
type NodeID = consensus.NodeID

// SmallCluster is the most members with which idle traffic is too little to matter.
const SmallCluster = 32

// LargeCluster is the most members that may all link to each other.
const LargeCluster = 128

// View is one version of the catalog. It never changes, so any goroutine may use
// it. Callers must not change what its methods return.
type View struct {
	ClusterID uint64
	Shards    uint32
	Version   uint64
	// ClusterVersion is at least wire.OldestVersion, and every member that is heard can follow it.
	ClusterVersion uint32
	// Restoring, unless it is nil, is why clients must still wait for a restored cluster.
	Restoring *errcode.Error

	state  *catalog.State
	byName map[string]admin.Space
	byID   map[uint64]admin.Space
	bags   map[uint64]spaceBags
	pauses map[uint64][]*tuple.Pattern
	// policies has those that are not empty.
	policies     map[uint64]*policy.Policy
	withPolicies []uint64
	// gateways is worked out when the first client comes.
	gateways func() *gateways
	// See changes.go.
	changes      *atomic.Pointer[policyChanges]
	bagsForHomes func() []admin.BagRecord
}

// NewView indexes a version of the catalog.
func NewView(state *catalog.State) *View {
	v := &View{
		ClusterID: state.Cluster, Shards: state.Shards, Version: state.Version, Restoring: restoring(state), state: state,
		ClusterVersion: max(state.ClusterVersion, wire.OldestVersion),
		byName:         make(map[string]admin.Space, len(state.Spaces)),
		byID:           make(map[uint64]admin.Space, len(state.Spaces)),
		bags:           indexBags(state.Bags),
		gateways:       sync.OnceValue(func() *gateways { return chooseGateways(state.Members) }),
	}
	for _, space := range state.Spaces {
		v.byName[space.Name], v.byID[space.ID] = admin.Space(space), admin.Space(space)
	}
	v.indexPolicies()
	v.changes, v.bagsForHomes = new(atomic.Pointer[policyChanges]), sync.OnceValue(v.listBagsForHomes)
	return v
}

// SpaceByName finds a space.
func (v *View) SpaceByName(name string) (admin.Space, bool) {
	space, ok := v.byName[name]
	return space, ok
}

// SpaceByID finds a space. IDs start at 1.
func (v *View) SpaceByID(id uint64) (admin.Space, bool) {
	space, ok := v.byID[id]
	return space, ok
}

// WasSpace reports whether id has been dropped or skipped, so that no space will ever have it.
func (v *View) WasSpace(id uint64) bool {
	_, exists := v.byID[id]
	return !exists && id >= 1 && id <= v.state.LastSpace
}

// Precedes reports whether only a later version can have a space with this ID. v may be nil.
func (v *View) Precedes(id uint64) bool {
	return v != nil && id > v.state.LastSpace && v.byID[id].ID == 0
}

// Heir returns the present ID of a space that has been emptied since it had this one. name may be empty.
func (v *View) Heir(id uint64, name string) (uint64, bool) { return v.state.Heir(id, name) }

// LastSpace returns the highest space ID that has been given out, or 0 if v is nil.
func (v *View) LastSpace() uint64 {
	if v == nil {
		return 0
	}
	return v.state.LastSpace
}

// Spaces returns every space, in order of ID.
func (v *View) Spaces() []admin.Space {
	spaces := make([]admin.Space, len(v.state.Spaces))
	for i, space := range v.state.Spaces {
		spaces[i] = admin.Space(space)
	}
	return spaces
}

// Setting returns a cluster-wide value.
func (v *View) Setting(key string) (string, bool) { return v.state.Setting(key) }

// Settings returns every cluster-wide value, in order of key.
func (v *View) Settings() []admin.Setting {
	settings := make([]admin.Setting, len(v.state.Settings))
	for i, setting := range v.state.Settings {
		settings[i] = admin.Setting(setting)
	}
	return settings
}

// MemberCount returns the size of the cluster. v may be nil.
func (v *View) MemberCount() int {
	if v == nil {
		return 0
	}
	return len(v.state.Members)
}

// IsLarge reports whether only some members are gateways. v may be nil.
func (v *View) IsLarge() bool { return v.MemberCount() > LargeCluster }

// TimeoutScale multiplies the silences after which a node acts. In a cluster of hundreds, a
// burst of open requests can delay every message, and all nodes acting on that at once
// would add to it.
func (v *View) TimeoutScale() time.Duration {
	if v.IsLarge() {
		return 4
	}
	return 1
}

// Replicas returns, in a new slice, the nodes that hold a shard.
func (v *View) Replicas(shard uint32) (nodes []NodeID) {
	for _, id := range v.state.Groups[shard].Holders() {
		nodes = append(nodes, NodeID(id))
	}
	return nodes
}

// restoring is why clients must wait, or nil.
func restoring(state *catalog.State) *errcode.Error {
	switch lacking, nodes := state.Unreplicated(), state.StorageNodes(); {
	case lacking == 0:
		return nil
	case nodes < state.Replicas:
		return errcode.New(errcode.Unavailable, "the cluster is being restored, and %d of the %d nodes that it needs have joined", nodes, state.Replicas)
	default:
		return errcode.New(errcode.Unavailable, "the cluster is being restored, and is still copying %d of its %d shards", min(lacking, int(state.Shards)), state.Shards)
	}
}
