package folder

import (
	"slices"

	"github.com/shardline/shardline/internal/core/consensus"
)

//go:generate go tool msgp -io=false -tests=false

// Branch is one history of a cluster. It is also stored in the identity.
type Branch struct {
	// ID stands for the cluster's ID in envelopes.
	ID uint64 `json:"id"`
	// Ancestors are the IDs that the history had before, latest first.
	Ancestors []uint64 `json:"ancestors,omitempty"`
	// Version is that of the catalog that it began with, if all that held replicas by then were founders.
	Version uint64 `json:"version,omitempty"`
	// Founders are the copies that it began with.
	Founders []Founder `json:"founders,omitempty"`
}

// Founder is one copy of one node.
type Founder struct {
	Node  uint64 `json:"node"`
	Nonce uint64 `json:"nonce"`
}

// HasFounder reports whether a copy of this node was one of those that the branch began with.
func (b *Branch) HasFounder(id consensus.NodeID) bool {
	return slices.ContainsFunc(b.Founders, func(f Founder) bool { return consensus.NodeID(f.Node) == id })
}

// keptAncestors bounds Branch.Ancestors.
const keptAncestors = 256

// Child returns a branch that goes on from b. Its ID comes from a random number.
func (b *Branch) Child(chance uint64, founders []Founder) *Branch {
	ancestors := append([]uint64{b.ID}, b.Ancestors[:min(len(b.Ancestors), keptAncestors-1)]...)
	return &Branch{ID: max(chance, 1), Ancestors: ancestors, Founders: founders}
}
