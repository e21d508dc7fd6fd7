// Package policy defines the one record in which a space's settings reach its shards. The catalog decides it, and
// every shard logs a copy. docs/internals/architecture.md says where it acts, and how to add a setting.
package policy

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Cap RequiredTag Rate

// Policy is what one version of a cluster's catalog says of a space and its bags. Its lists are never changed in place.
// It is stored as a map, so a new field needs no new command.
type Policy struct {
	Space   uint64 `msg:"s"`
	Cluster uint64 `msg:"c"`
	Catalog uint64 `msg:"v"`
	// IsPartial is set on a copy that release 0.5 has logged, which has only the pauses of its version.
	IsPartial bool `msg:"p,omitempty"`

	// Quota decides whether a write may grow a shard.
	Quota Quota `msg:"q"`
	// Jobs decide whether a bag may hand out a job.
	Jobs []JobRule `msg:"j,omitempty"`
	// Tags decide to which workers. They are in order of their signatures.
	Tags []RequiredTag `msg:"t,omitempty"`
	// Rates decide how often. They are in order of their signatures.
	Rates []Rate `msg:"r,omitempty"`
	// Caps decide which of a bag's tuples stay as others come. They are in order of their serials, and include the lifted ones.
	Caps []Cap `msg:"k,omitempty"`
}

// Quota bounds a space's size on all shards together. It is zero for a space that has none.
type Quota struct {
	Bytes int64 `msg:"b,omitempty"`
	// SpaceName is for the text of refusals.
	SpaceName string `msg:"n,omitempty"`
}

// JobRule holds back the jobs of some bags. Every rule is a pause, which holds back all of them.
type JobRule struct {
	// Bags is an encoded pattern.
	Bags string `msg:"b"`
}

// RequiredTag is the only tag whose claims get the jobs of a bag.
type RequiredTag struct{ Signature, Tag string }

// TagOf returns the tag that a bag requires, or "".
func (p *Policy) TagOf(signature string) string {
	if i, isFound := slices.BinarySearchFunc(p.Tags, signature, func(r RequiredTag, s string) int { return cmp.Compare(r.Signature, s) }); isFound {
		return p.Tags[i].Tag
	}
	return ""
}

// Rate bounds how many of a bag's jobs start in a second, on all shards together. The leader of Home gives out the permits.
type Rate struct {
	Signature string
	PerSecond float64
	Home      uint32
}

// MeetsRate reports whether a pattern may match a job of a bag that has one of these rates.
func MeetsRate(rates []Rate, pattern *tuple.Pattern) bool {
	return slices.ContainsFunc(rates, func(r Rate) bool { return pattern.Admits(tuple.Signature(r.Signature)) })
}

// Cap is a command.Cap with the signature of its bag.
type Cap struct {
	Signature   string
	Serial      uint64
	Keep, Field uint32
	Lowest      bool
}

// Replaces reports whether p is to take the place of a shard's copy. A restored cluster counts its catalog's versions anew.
func (p *Policy) Replaces(old *Policy) bool {
	return p.Cluster != old.Cluster || p.Catalog > old.Catalog || p.Catalog == old.Catalog && !p.IsPartial
}

// SaysTheSame reports whether two policies differ in no more than their versions.
func (p *Policy) SaysTheSame(other *Policy) bool {
	return p.IsPartial == other.IsPartial && p.Quota == other.Quota && slices.Equal(p.Jobs, other.Jobs) && slices.Equal(p.Caps, other.Caps) &&
		slices.Equal(p.Tags, other.Tags) && slices.Equal(p.Rates, other.Rates)
}

// IsEmpty reports whether the space has no setting.
func (p *Policy) IsEmpty() bool { return p.SaysTheSame(new(Policy)) }
