// Package catalog is what a cluster knows of itself: its members, where each
// shard's replicas are, its spaces and its settings. A small Raft group keeps
// it, and every node holds a copy.
//
// A State never changes once it is made: Apply returns a new one that shares
// what it can with the old.
package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/protocol/admin"
)

//go:generate go tool msgp -io=false -tests=false -file . -o catalog_gen.go

//msgp:tuple Member Group Configuration Replica
//msgp:ignore Result

// MemberState is how far a member is from leaving.
type MemberState uint8

// A member only moves down this list, unless it is reinstated. Removed and Replaced ones
// are forgotten once they hold no replica.
const (
	Active MemberState = iota
	// Draining members hand their replicas to others.
	Draining
	// Removed members were told to leave by an operator.
	Removed
	// Replaced members lost their address to a node with a new identity.
	Replaced
)

// Member is one node.
type Member struct {
	ID          uint64
	Addr        string
	Zone        string
	GatewayOnly bool
	State       MemberState
}

// MemberName is a member's ID as users see it.
func MemberName(id uint64) string { return fmt.Sprintf("%016x", id) }

// Stores reports whether m may be given replicas.
func (m *Member) Stores() bool { return m.State == Active && !m.GatewayOnly }

// Group is where one Raft group should be. Its leader makes the group's own
// configuration follow.
type Group struct {
	// Voters begins with the leader's heir, if the leader is not among them.
	Voters []uint64
	// Leaving may still be in the group's configuration.
	Leaving []uint64
	// Epoch counts the changes of Voters.
	Epoch uint32
	// Settled is the configuration that the last move ended with. It proves to a node
	// that was away that its replica was removed. At Index zero it lists the group's
	// founders, who must start it even if they are to leave.
	Settled Configuration
}

// Configuration is a group's voters from one index of its log on.
type Configuration struct {
	Index    uint64
	Replicas []Replica
}

// Replica is one voter: its ID within the group, and its node.
type Replica struct {
	ID, Node uint64
}

// Moving reports whether the group has yet to reach its Voters.
func (g *Group) Moving() bool { return len(g.Leaving) > 0 || len(g.Settled.Replicas) < len(g.Voters) }

// Holds reports whether node should have a replica.
func (g *Group) Holds(node uint64) bool {
	return slices.Contains(g.Voters, node) || slices.Contains(g.Leaving, node)
}

// SettledOn reports whether node is among the voters that the last move ended with.
func (g *Group) SettledOn(node uint64) bool {
	return slices.ContainsFunc(g.Settled.Replicas, func(r Replica) bool { return r.Node == node })
}

// Holders returns the nodes that should have a replica, in a new slice.
func (g *Group) Holders() []uint64 { return slices.Concat(g.Voters, g.Leaving) }

// Space is admin.Space as it is stored.
type Space struct {
	ID   uint64
	Name string
	Keys map[string]int
	// Width is empty in the spaces of cluster versions before 4.
	Width        string           `msg:",omitempty"`
	JoinsNumbers bool             `msg:",omitempty"`
	MaxBytes     int64            `msg:",omitempty"`
	Share        int              `msg:",omitempty"`
	Paused       []string         `msg:",omitempty"`
	PauseEnds    map[string]int64 `msg:",omitempty"`
	PauseLengths map[string]int64 `msg:",omitempty"`
	Bytes        *int64           `msg:"-"`
	AtLeast      bool             `msg:"-"`
	Version      admin.Version    `msg:"-"`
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
	// Replicas is how many every group has, unless it is being restored or recovered.
	Replicas int
	Members  []Member // by ID
	// Former are the latest members to have been forgotten, oldest first.
	Former []Member
	// Groups are the shards and then the catalog's own group.
	Groups []Group
	Spaces []Space // by ID
	// LastSpace is the highest space ID ever given out.
	LastSpace uint64
	Settings  []Setting // by key
	// ClusterVersion is one that every member can follow. Zero stands for 1.
	ClusterVersion uint32 `msg:",omitempty"`
	// Requests are the records of the latest changes that had a Request, oldest first. They need version 2.
	Requests []uint64 `msg:",omitempty"`
	// Unconfirmed are the shards that have not settled since a rebuild, and Vacant the leaving members
	// that have since said that they hold no replica. See rebuild.go.
	Unconfirmed []uint32 `msg:",omitempty"`
	Vacant      []uint64 `msg:",omitempty"`
	// FounderBoots name the processes that the founders of this generation's own group ran when they were chosen.
	FounderBoots []uint64 `msg:",omitempty"`
	// Bases has, for each shard, the number above which a recovery last founded it again. It is nil until one has, and needs version 4.
	Bases []uint64 `msg:",omitempty"`
	// SpaceLead is how far the space IDs of the backup that this cluster was restored from were ahead of the clock.
	SpaceLead uint64 `msg:",omitempty"`
	// Uncounted says that the backup which this cluster was restored from has version 4, whose recoveries left groups as they were.
	Uncounted bool `msg:",omitempty"`
	// Bags has the listed ones in the order of their listings. It needs version 4.
	Bags []Bag `msg:",omitempty"`
	// GrowingTo, unless it is zero, is a higher number of replicas that the groups are being given. It needs version 6.
	GrowingTo int `msg:",omitempty"`
}

// New returns the first version of a catalog. voters has one row for each shard
// and one more for the catalog.
func New(cluster uint64, members []Member, voters [][]uint64) *State {
	s := &State{
		Cluster: cluster, Version: 1, Shards: uint32(len(voters) - 1), Replicas: len(voters[0]),
		Members: slices.SortedFunc(slices.Values(members), func(a, b Member) int { return cmp.Compare(a.ID, b.ID) }),
		Groups:  make([]Group, len(voters)),
		Spaces:  []Space{{ID: FirstSpace, Name: admin.DefaultSpace}}, LastSpace: FirstSpace,
	}
	for i := range voters {
		s.Groups[i] = Group{Voters: voters[i], Settled: foundedBy(voters[i])}
	}
	return s
}

func foundedBy(founders []uint64) (first Configuration) {
	for _, node := range founders {
		first.Replicas = append(first.Replicas, Replica{Node: node})
	}
	return first
}

// OwnGroup returns the number of the Raft group that keeps the catalog.
func (s *State) OwnGroup() uint32 { return s.Shards }

// Member returns the member with this ID, or nil.
func (s *State) Member(id uint64) *Member {
	if i, ok := s.memberIndex(id); ok {
		return &s.Members[i]
	}
	return nil
}

// FormerMember returns the forgotten member with this ID, or nil.
func (s *State) FormerMember(id uint64) *Member {
	if i := slices.IndexFunc(s.Former, func(m Member) bool { return m.ID == id }); i >= 0 {
		return &s.Former[i]
	}
	return nil
}

// MemberAt returns the member that has this address, or nil.
func (s *State) MemberAt(addr string) *Member {
	if i := slices.IndexFunc(s.Members, func(m Member) bool { return m.Addr == addr && m.State != Replaced }); i >= 0 {
		return &s.Members[i]
	}
	return nil
}

// Space returns the space with this ID, or nil.
func (s *State) Space(id uint64) *Space {
	if i := slices.IndexFunc(s.Spaces, func(space Space) bool { return space.ID == id }); i >= 0 {
		return &s.Spaces[i]
	}
	return nil
}

// Setting returns a cluster-wide value.
func (s *State) Setting(key string) (string, bool) {
	if i, ok := s.settingIndex(key); ok {
		return s.Settings[i].Value, true
	}
	return "", false
}

func (s *State) memberIndex(id uint64) (int, bool) {
	return slices.BinarySearchFunc(s.Members, id, func(m Member, id uint64) int { return cmp.Compare(m.ID, id) })
}

func (s *State) settingIndex(key string) (int, bool) {
	return slices.BinarySearchFunc(s.Settings, key, func(s Setting, key string) int { return cmp.Compare(s.Key, key) })
}

// Decode reads a State in the form in which it is sent and stored.
func Decode(encoded []byte) (*State, error) {
	state := new(State)
	_, err := state.UnmarshalMsg(encoded)
	return state, err
}
