package command

import "github.com/shardline/shardline/internal/protocol/tuple"

// These commands need cluster version 4. See leader/match/paused_bags.go.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Pause ReserveJob WatchJobs

// Pause is a copy of what one version of a cluster's catalog says of a space: the patterns of its paused bags, end to end.
type Pause struct {
	Space, Cluster, Catalog uint64
	Patterns                string
}

// NewPause returns the Pause of these patterns.
func NewPause(space, cluster, catalog uint64, patterns []*tuple.Pattern) *Pause {
	c := &Pause{Space: space, Cluster: cluster, Catalog: catalog}
	for _, pattern := range patterns {
		c.Patterns += string(pattern.Encoded)
	}
	return c
}

// Replaces reports whether c is newer than a shard's copy. A restored cluster counts its catalog's versions anew.
func (c *Pause) Replaces(old Pause) bool { return c.Cluster != old.Cluster || c.Catalog > old.Catalog }

// ReserveJob is a Reserve, or with IsQueue a Queue, that passes over paused bags.
type ReserveJob struct {
	Query
	IsQueue bool
}

// WatchJobs is a Watch that passes over paused bags. It gets Missed if those change. It needs cluster version 5.
type WatchJobs struct{ Query }

func (c *Pause) space() uint64 { return c.Space }

//revive:disable:exported

func (*Pause) Kind() Kind      { return KindPause }
func (*ReserveJob) Kind() Kind { return KindReserveJob }
func (*WatchJobs) Kind() Kind  { return KindWatchJobs }
