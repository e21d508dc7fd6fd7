package campaign

import (
	"slices"

	"github.com/shardline/shardline/internal/core/gateway/routing"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// A parked job may match several stages, and counts once. So the verdict adds the stages one at a time, and takes off
// what each shares with those before it, by inclusion and exclusion. Stages that share no pattern cost no further count.

// parkedTerm is the parked matches of a pattern, which count this many times in the total.
type parkedTerm struct {
	*routing.Route
	jobs, times int64
}

// sumParked adds these stages to the terms of the earlier ones, sets the verdict's total, and calls done.
func (o *verdict) sumParked(terms []*parkedTerm, stages []*judgedStage, done func()) {
	stages = slices.DeleteFunc(slices.Clone(stages), func(s *judgedStage) bool { return s.parked == 0 })
	if len(stages) == 0 {
		var total int64
		for _, term := range terms {
			total += term.times * term.jobs
		}
		o.parked = uint64(max(total, 0)) // Jobs may have been dropped between the counts.
		done()
		return
	}
	added := []*parkedTerm{{stages[0].Route, int64(stages[0].parked), 1}}
	all := newJoin(func() { o.sumParked(mergeTerms(terms, added), stages[1:], done) })
	for _, earlier := range terms {
		shared := earlier.Parsed.Intersect(stages[0].Parsed)
		if shared == nil {
			continue
		}
		to, err := routing.NewRoute(shared, &o.Placement)
		if err != nil { // It is too large for any job to match.
			continue
		}
		term := &parkedTerm{Route: to, times: -earlier.times}
		added = append(added, term)
		all.add()
		o.askEach(to.Span, &command.Count{Query: command.Query{Space: o.Space, Pattern: shared}}, func(a *command.Answer) { term.jobs += int64(a.Parked) }, all.end)
	}
	all.end()
}

// mergeTerms joins the terms of one pattern, and drops those that come to nothing.
func mergeTerms(terms, added []*parkedTerm) []*parkedTerm {
	for _, term := range added {
		if i := slices.IndexFunc(terms, func(other *parkedTerm) bool { return other.Text == term.Text }); i >= 0 {
			terms[i].times += term.times
		} else {
			terms = append(terms, term)
		}
	}
	return slices.DeleteFunc(terms, func(term *parkedTerm) bool { return term.times*term.jobs == 0 })
}
