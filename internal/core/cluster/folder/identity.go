package folder

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// knownAddrs bounds Identity.Known.
const knownAddrs = 16

// ErrForgotten is why a node that its cluster no longer lists gives up its data.
var ErrForgotten = errors.New("another node has taken this one's place in the cluster")

// Identity is who a node is and how it was last started.
type Identity struct {
	ID consensus.NodeID `json:"id"`
	// Cluster outlives ID, so that a repaired node goes back to the same cluster.
	Cluster uint64 `json:"cluster,omitempty"`
	// Joined is set once the catalog has been saved under this ID.
	Joined bool `json:"joined,omitempty"`
	// Newcomer is set from then until the cluster has been seen whole; see readiness.go.
	Newcomer bool `json:"newcomer,omitempty"`
	// Replicas is the cluster's, kept here in case the catalog is damaged.
	Replicas int `json:"replicas,omitempty"`
	// Repaired nodes once had data, so they never found a cluster.
	Repaired bool `json:"repaired,omitempty"`
	// Former is the ID that a repaired node had, until it has joined again. If that
	// ID's data returns first, the node is that member once more.
	Former consensus.NodeID `json:"former,omitempty"`
	// Displaced is the ID whose data was set aside under this one's name; see returned_log.go.
	Displaced consensus.NodeID `json:"displaced,omitempty"`
	// Separated is set in a copy of a cluster that has become one of its own.
	Separated bool `json:"separated,omitempty"`
	// OwnMirror names the folder of the mirror, if the usual one may be an original's; see SuspectCopies.
	OwnMirror uint64 `json:"own_mirror,omitempty"`
	// Branch is nil in the history that the cluster was founded with. Copy is set until a
	// node that may be a copy has settled. See branch.go.
	Branch *Branch    `json:"branch,omitempty"`
	Copy   *CopyState `json:"copy,omitempty"`
	// Pause is set from when a recovery has stopped the node until it has entered the new branch.
	Pause *Pause `json:"pause,omitempty"`
	// Listing is what an operator was last told that a recovery would give up.
	Listing *Listing `json:"listing,omitempty"`
	// Rehearsal is the last branch that the node has found to be a rehearsal; see identity/left_out.go.
	Rehearsal uint64 `json:"rehearsal,omitempty"`
	// StartsSince is the branch at whose entry the node last forgot the other nodes' starts.
	StartsSince uint64 `json:"starts_since,omitempty"`
	// Place, LogPlace and Boot are those of the data, its log and the machine at the last start.
	Place    string `json:"place,omitempty"`
	LogPlace string `json:"log_place,omitempty"`
	Boot     uint64 `json:"boot,omitempty"`
	// Hardware names a part of that machine.
	Hardware string `json:"hardware,omitempty"`
	// MemoryDir is where the mirror was at the last start.
	MemoryDir string `json:"memory_dir,omitempty"`
	// Condemned says why the data must be set aside at the next start.
	Condemned string `json:"condemned,omitempty"`
	// Marked is the cluster version that a program must support to use the folder. It is
	// also the file's format, which is what older programs look at.
	Marked uint32 `json:"marked,omitempty"`
	// Known are the addresses of some members.
	Known []string `json:"known,omitempty"`

	Addr        string   `json:"addr"`
	Zone        string   `json:"zone,omitempty"`
	Join        []string `json:"join,omitempty"`
	GatewayOnly bool     `json:"gateway_only,omitempty"`

	// Fresh is set if ID was chosen at this start. It is not saved.
	Fresh bool `json:"-"`
}

// ReadIdentity returns the saved identity. See Lost.
func (f *Folder) ReadIdentity() (id Identity, err error) {
	content, err := f.readEither(f.Path(IdentityName))
	if err == nil {
		err = json.Unmarshal(content, &id)
	}
	return id, err
}

// WriteIdentity replaces it.
func (f *Folder) WriteIdentity(id Identity) error {
	content, err := json.Marshal(id)
	if err != nil {
		return err
	}
	return f.writeTwice(wire.OrVersion1(id.Marked), f.Path(IdentityName), append(content, '\n'))
}

// RefuseRepair keeps the data in place if the cluster cannot go on without it.
func (me *Identity) RefuseRepair(damage error) error {
	if me.Replicas == 0 || me.Replicas >= 3 || me.GatewayOnly || errors.Is(damage, ErrForgotten) || me.Condemned != "" {
		return nil
	}
	return fmt.Errorf("%w. With --replicas %d the other nodes cannot rebuild it, so the data folder was left as it is", damage, me.Replicas)
}

// Remember keeps enough of the catalog to find the cluster again without it.
func (me *Identity) Remember(state *catalog.State) {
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

// Member describes the node for the catalog.
func (me *Identity) Member() catalog.Member {
	return catalog.Member{ID: uint64(me.ID), Addr: me.Addr, Zone: me.Zone, GatewayOnly: me.GatewayOnly}
}

// MayRepair reports whether other nodes hold what this one would give up.
func (me *Identity) MayRepair() bool { return me.Joined && me.Replicas > 1 }

// CopyState is in the identity of a node that may be a copy, until it has settled.
type CopyState struct {
	// Nonce tells this copy from other copies of the node.
	Nonce uint64 `json:"nonce"`
	// Strict is set if the folder is known to be a copy. Otherwise it may be the same disk on another machine.
	Strict bool `json:"strict,omitempty"`
	// InPlace is set if it has only run with its original's address and memory folder. The two cannot run at
	// once, and the original's mirror does not outlive the copy's first start.
	InPlace bool `json:"in_place,omitempty"`
	// Unrecorded is set at the first start of a folder that is suspected only because its release kept no record. It is not saved.
	Unrecorded bool `json:"-"`
}

// BranchID is what envelopes have for the cluster.
func (me *Identity) BranchID() uint64 {
	if me.Branch != nil {
		return me.Branch.ID
	}
	return me.Cluster
}

// OwnBranch is never nil.
func (me *Identity) OwnBranch() *Branch { return cmp.Or(me.Branch, &Branch{ID: me.Cluster}) }

// Pause is a node's promise to a recovery.
type Pause struct {
	// Ballot is that of the only run that the node obeys.
	Ballot uint64 `json:"ballot"`
	// Nonce lasts as long as the pause, so it proves that the node has done nothing since an earlier report.
	Nonce uint64 `json:"nonce"`
}

// Listing bounds what a recovery may give up; see recovery/listing.go.
type Listing struct {
	// Branch is the node's at that time. The Listing with the highest Serial counts.
	Branch uint64 `json:"branch"`
	Serial uint64 `json:"serial"`
	// Nodes have answered.
	Nodes []uint64 `json:"nodes"`
	// Shards may lose writes, and the Empty ones lose all.
	Shards      []uint32 `json:"shards,omitempty"`
	Empty       []uint32 `json:"empty,omitempty"`
	CatalogLost bool     `json:"catalog_lost,omitempty"`
	// Spaces are dropped.
	Spaces []uint64 `json:"spaces,omitempty"`
}
