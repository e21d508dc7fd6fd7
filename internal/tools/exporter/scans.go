package exporter

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A sum goes to another bag when it becomes a float, and only a scan that covers both bags sees it once. So an export leaves
// the types of its numbers open, and sifts what it gets. That would make a range read whole bags, so a range keeps
// its types while none of those tuples has ever been updated.

// scans are those of one Write.
type scans struct {
	export   *Export
	patterns [][]byte
	// opened are the fields whose types they leave open, and checksRanges says that one of those has a range.
	opened       []int
	checksRanges bool
	// byKinds has the export's pattern for each mix of types in those fields, or nil if it leaves that mix out.
	byKinds map[string]*tuple.Pattern
	// needsNoUpdates is set if a sum that has become a float may be missing or doubled.
	needsNoUpdates bool
}

func (e *Export) planScans(ctx context.Context) (*scans, error) {
	s := &scans{export: e, byKinds: map[string]*tuple.Pattern{}}
	var ranged []int
	for i, f := range e.Pattern.Fields {
		hasInts := func(bag []byte) bool { return tuple.MustParsePattern(bag).Fields[i].Kind == tuple.Int }
		switch {
		case !e.widened || e.KeepsInts || !f.Wild || !isNumber(f.Kind) || i == 0:
		case !f.IsRange():
			s.opened = append(s.opened, i)
		case slices.ContainsFunc(e.bags(), hasInts):
			ranged = append(ranged, i)
		}
	}
	if len(ranged) > 0 {
		isUpdated, err := e.wasUpdated(ctx)
		if err != nil {
			return nil, err
		}
		if s.checksRanges, s.needsNoUpdates = isUpdated, !isUpdated; isUpdated {
			s.opened = append(s.opened, ranged...)
		}
	}
	isPlanned := map[string]bool{}
	for _, bag := range e.bags() {
		fields := tuple.MustParsePattern(bag).Fields
		for _, i := range s.opened {
			fields[i] = tuple.Field{Kind: tuple.Any, Wild: true}
		}
		if pattern := tuple.AppendFields(nil, fields); !isPlanned[string(pattern)] {
			s.patterns, isPlanned[string(pattern)] = append(s.patterns, pattern), true
		}
	}
	return s, nil
}

// wasUpdated reports whether any tuple with the pattern's length and first field may have been.
func (e *Export) wasUpdated(ctx context.Context) (bool, error) {
	fields := slices.Repeat([]tuple.Field{{Kind: tuple.Any, Wild: true}}, len(e.Pattern.Fields))
	if first := e.Pattern.Fields[0]; !first.Wild {
		fields[0] = first
	}
	reply, err := e.Space.Call(ctx, wire.Request{Op: wire.OpCount, Pattern: tuple.AppendFields(nil, fields)})
	return reply.Changed, err
}

// sift returns the part of a mixed batch that belongs in the export.
func (s *scans) sift(batch []byte, count uint64) (kept []byte, keptCount uint64) {
	if len(s.opened) == 0 {
		return batch, count
	}
	var fields []tuple.Field
	kept = make([]byte, 0, len(batch))
	for like := (tuple.Layout{}); len(batch) > 0; {
		size, tuples, _ := like.Next(batch)
		if !s.checksRanges && !tuple.StartsWithColumns(batch) {
			alike, rest := tuple.SkipAlike(batch, 0, batch[size:], int(count))
			size, tuples = len(batch)-len(rest), tuples+alike
		}
		fields = tuple.Fields(batch, fields)
		if pattern := s.patternFor(fields); pattern != nil && (!s.checksRanges || pattern.Matches(batch)) {
			kept, keptCount = append(kept, batch[:size]...), keptCount+uint64(tuples)
		}
		batch = batch[size:]
	}
	return kept, keptCount
}

func (s *scans) patternFor(values []tuple.Field) *tuple.Pattern {
	kinds := make([]byte, 0, 64)
	for _, i := range s.opened {
		kinds = append(kinds, byte(values[i].Kind))
	}
	if known, isKnown := s.byKinds[string(kinds)]; isKnown {
		return known
	}
	s.byKinds[string(kinds)] = nil
	if slices.ContainsFunc(s.opened, func(i int) bool { return !isNumber(values[i].Kind) }) {
		return nil
	}
	e := s.export
	fields, written := slices.Clone(e.Pattern.Fields), columns(e.bags()).Fields
	for i := range fields {
		switch {
		case !slices.Contains(s.opened, i): // The scan has checked it.
			fields[i] = tuple.Field{Kind: tuple.Any, Wild: true}
		case values[i].Kind == tuple.Float && written[i].Kind == tuple.Int && e.Layout.Format.IsTyped():
			s.needsNoUpdates = true
			return nil
		default:
			fields[i].Kind = values[i].Kind
		}
	}
	s.byKinds[string(kinds)] = tuple.MustParsePattern(tuple.AppendFields(nil, fields))
	return s.byKinds[string(kinds)]
}

// checkWhole follows the last scan.
func (s *scans) checkWhole(ctx context.Context) error {
	if !s.needsNoUpdates {
		return nil
	}
	isUpdated, err := s.export.wasUpdated(ctx)
	if isUpdated {
		return errcode.New(errcode.ScanLost, "sums may have become floats during the export; run it again")
	}
	return err
}
