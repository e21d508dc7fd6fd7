package topology

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/policy"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// indexPolicies makes the policy of each space that has a setting.
func (v *View) indexPolicies() {
	caps, tags := map[uint64][]policy.Cap{}, map[uint64][]policy.RequiredTag{}
	rates := map[uint64][]policy.Rate{}
	for _, bag := range v.state.Bags {
		if signature := tuple.Signature(bag.Signature); bag.Rate > 0 && signature.IsValid() {
			placement := v.Placement(v.byID[bag.Space])
			rates[bag.Space] = append(rates[bag.Space], policy.Rate{Signature: string(signature), PerSecond: bag.Rate, Home: placement.Home(signature)})
		}
		if bag.RequiredTag != "" {
			tags[bag.Space] = append(tags[bag.Space], policy.RequiredTag{Signature: string(bag.Signature), Tag: bag.RequiredTag})
		}
		if c := bag.Cap; c.Serial != 0 && tuple.Signature(bag.Signature).IsValid() {
			caps[bag.Space] = append(caps[bag.Space], policy.Cap{Signature: string(bag.Signature), Serial: c.Serial, Keep: c.Keep, Field: c.Field, Lowest: c.Lowest})
		}
	}
	v.policies, v.pauses = map[uint64]*policy.Policy{}, map[uint64][]*tuple.Pattern{}
	for _, space := range v.state.Spaces {
		p := v.Policy(space.ID)
		if space.MaxBytes > 0 {
			p.Quota = policy.Quota{Bytes: space.MaxBytes, SpaceName: space.Name}
		}
		for _, text := range space.Paused {
			pattern := catalog.PausedPattern(text)
			p.Jobs, v.pauses[space.ID] = append(p.Jobs, policy.JobRule{Bags: string(pattern.Encoded)}), append(v.pauses[space.ID], pattern)
		}
		p.Caps = slices.SortedStableFunc(slices.Values(caps[space.ID]), func(a, b policy.Cap) int { return cmp.Compare(a.Serial, b.Serial) })
		p.Tags = slices.SortedFunc(slices.Values(tags[space.ID]), func(a, b policy.RequiredTag) int { return cmp.Compare(a.Signature, b.Signature) })
		p.Rates = slices.SortedFunc(slices.Values(rates[space.ID]), func(a, b policy.Rate) int { return cmp.Compare(a.Signature, b.Signature) })
		if !p.IsEmpty() {
			v.policies[space.ID] = p
		}
	}
	v.withPolicies = slices.Sorted(maps.Keys(v.policies))
}

// Policy returns what this version says of a space. That is empty if the space has no setting, or does not exist.
func (v *View) Policy(space uint64) *policy.Policy {
	if p := v.policies[space]; p != nil {
		return p
	}
	return &policy.Policy{Space: space, Cluster: v.ClusterID, Catalog: v.Version}
}

// SpacesWithPolicies returns, in order, those whose policy is not empty.
func (v *View) SpacesWithPolicies() []uint64 { return v.withPolicies }

// MeetsPause reports whether some bag that a pattern could match is paused.
func (v *View) MeetsPause(space uint64, pattern *tuple.Pattern) bool {
	return slices.ContainsFunc(v.pauses[space], func(paused *tuple.Pattern) bool { return catalog.PausedBags(paused).Meets(pattern) })
}

// MeetsRate reports whether some bag that a pattern could match has a rate.
func (v *View) MeetsRate(space uint64, pattern *tuple.Pattern) bool {
	p := v.policies[space]
	return p != nil && policy.MeetsRate(p.Rates, pattern)
}
