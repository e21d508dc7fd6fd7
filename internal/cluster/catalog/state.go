// Package catalog is what a cluster knows of itself: its members, where each
// shard's replicas are, its spaces and its settings. A small Raft group keeps
// it, and every node holds a copy.
//
// A State never changes once it is made: Apply returns a new one that shares
// what it can with the old.
package catalog

import (
	"cmp"
	"slices"
)

// MemberState is how far a member is from leaving.
type MemberState uint8

// The states only ever move down this list.
const (
	Active MemberState = iota
	// Draining members hand their replicas to others.
	Draining
)

// Member is one node.
type Member struct {
	ID    uint64
	Addr  string
	State MemberState
}

// Space is admin.Space as it is stored.
type Space struct {
	ID   uint64
	Name string
	Keys map[string]int
}

// Setting is admin.Setting as it is stored.
type Setting struct {
	Key   string
	Value string
}

// State is one version of the catalog.
type State struct {
	Cluster uint64
	Version uint64
	Shards  uint32
	Members []Member // by ID
	Spaces  []Space  // by ID
	// LastSpace is the highest space ID ever given out.
	LastSpace uint64
	Settings  []Setting // by key
}

// Setting returns a cluster-wide value.
func (s *State) Setting(key string) (string, bool) {
	i, ok := slices.BinarySearchFunc(s.Settings, key, func(s Setting, key string) int { return cmp.Compare(s.Key, key) })
	if !ok {
		return "", false
	}
	return s.Settings[i].Value, true
}
