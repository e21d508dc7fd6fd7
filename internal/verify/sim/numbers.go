package sim

import (
	"encoding/json"
	"slices"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// In some campaigns each job also adds to one of a few sums and offers a best tuple as a script would, in ints and floats.

const mixedSums = 5

func (s *simulation) chooseMixedNumbers(t *world.Task, c *client) {
	var spaces []admin.Space
	if s.seed%4 == 3 && json.Unmarshal(c.admin(t, admin.ListSpaces, nil), &spaces) == nil {
		s.jobs.mixesNumbers = slices.ContainsFunc(spaces, func(space admin.Space) bool { return space.ID == s.space && space.JoinsNumbers })
	}
}

func mixedUpdates(job int64) []wire.Update {
	printed := func(n, floatEvery int64) any {
		if job%floatEvery == floatEvery-1 {
			return float64(n)
		}
		return n
	}
	update := func(kind wire.UpdateKind, result ...any) wire.Update {
		return mixedUpdate(kind, append(result, true, true)...) // no other workload's pattern has five fields
	}
	return []wire.Update{
		update(wire.Add, "sum", printed(job%mixedSums, 13), printed(1, 7)), update(wire.KeepMax, "peak", printed(job, 11), printed(job, 4)),
	}
}

func mixedUpdate(kind wire.UpdateKind, result ...any) wire.Update {
	return rule.ByValue(kind, 2, tuple.Fields(encode(result...), nil))
}

// allFloats returns the tuple of an update with Numbers in the bag where its family ends up.
func allFloats(u *wire.Update) []byte {
	fields := rule.Result(u)
	rule.Widen(u, fields, u.Numbers)
	return tuple.AppendFields(nil, fields)
}

func (s *simulation) auditMixedNumbers(t *world.Task, c *client) {
	s.counts["jobs with ints and floats"] += s.jobs.loaded
	check := func(name string, want [][2]int) {
		var found [][2]int
		for _, values := range c.scan(t, name, tuple.Any, tuple.Any, true, true) {
			found = append(found, [2]int{wholeValue(values[1]), wholeValue(values[2])})
		}
		if slices.SortFunc(found, func(a, b [2]int) int { return a[0] - b[0] }); !slices.Equal(found, want) {
			s.Failf("the %s tuples of ints and floats should be %v, and are %v", name, want, found)
		}
	}
	var sums [][2]int
	for key := range min(s.jobs.loaded, mixedSums) {
		sums = append(sums, [2]int{key, (s.jobs.loaded - key + mixedSums - 1) / mixedSums})
	}
	check("sum", sums)
	check("peak", [][2]int{{s.jobs.loaded - 1, s.jobs.loaded - 1}})
}

func wholeValue(number any) int {
	if x, isFloat := number.(float64); isFloat {
		return int(x)
	}
	return int(number.(int64))
}
