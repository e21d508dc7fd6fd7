package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// freshFailure is how long a worker's last error is shown while other workers go on.
const freshFailure = 10 * time.Minute

// Advice returns what is wrong with the workers of a fleet in the space of this name.
func (f *Fleet) Advice(space string, bags []Bag) (advice []string) {
	pattern := tuple.MustParsePattern(f.Pattern)
	var isWaiting bool
	var required string
	for _, bag := range bags {
		if bag.Space == f.Space && pattern.MayOverlap(tuple.MustParsePattern(bag.Pattern)) {
			if isWaiting = isWaiting || bag.Waiting > 0; bag.RequiredTag != "" {
				required = bag.RequiredTag
			}
		}
	}
	workers := fmt.Sprintf("In the space %q, workers of %s", space, notation.Text(f.Pattern))
	switch tags := f.byTag(); {
	case required != "" && tags[required] < f.Workers:
		delete(tags, required)
		advice = append(advice, fmt.Sprintf("%s get no job without %s: %s.", workers, wire.DescribeTag(required), describeTags(tags)))
	case len(tags) > 1:
		advice = append(advice, fmt.Sprintf("%s run different code: %s. `shardline bag set --require-tag` lets only one version have jobs.", workers, describeTags(tags)))
	}
	if e := f.LastError; e != nil && isWaiting && (f.Workers == 0 || e.Age() < freshFailure) {
		advice = append(advice, fmt.Sprintf("%s have ended with errors, and jobs are waiting. The last ended %v ago on %q: %q", workers, e.Age().Round(time.Second), e.Host, e.Text))
	}
	return advice
}

// byTag counts the workers without a tag too.
func (f *Fleet) byTag() map[string]int64 {
	tags, untagged := map[string]int64{}, f.Workers
	for tag, count := range f.Tags {
		tags[tag], untagged = count, untagged-count
	}
	if untagged > 0 {
		tags[""] = untagged
	}
	return tags
}

func describeTags(counts map[string]int64) string {
	const mostShown = 8
	var parts []string
	for _, tag := range slices.Sorted(maps.Keys(counts)) {
		if len(parts) == mostShown {
			parts = append(parts, "and others")
			break
		}
		parts = append(parts, fmt.Sprintf("%d with %s", counts[tag], wire.DescribeTag(tag)))
	}
	return strings.Join(parts, ", ")
}
