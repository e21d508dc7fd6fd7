package exporter

import (
	"context"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A sum goes to another bag when it becomes a float, and only a scan that covers both bags sees it once. So an export leaves
// the types of its numbers open, and sifts what it gets. That would make a range read whole bags, so a range keeps
// its types while none of those tuples has ever been updated. It would also need the shards of other bags, so all
// numbers keep their types while one of those is away. The floats are then read first, and again at the end if there was an update.

// scans are those of one Write.
type scans struct {
	export   *Export
	patterns [][]byte
	// opened are the fields whose types they leave open, and checksRanges says that one of those has a range.
	opened       []int
	checksRanges bool
	// kept are the fields that keep their types, although they have ints.
	kept []int
	// floats adds up the hashes of the tuples that were read with a float in a kept field.
	floats uint64
	// byKinds has the export's pattern for each mix of types in the opened fields, or nil if it leaves that mix out.
	byKinds map[string]*tuple.Pattern
	// leftFloatsOut is set if a float came for a column of ints.
	leftFloatsOut bool
}

func (e *Export) planScans(ctx context.Context) (*scans, error) {
	s := &scans{export: e, byKinds: map[string]*tuple.Pattern{}}
	for i, f := range e.Pattern.Fields {
		hasInts := func(bag []byte) bool { return tuple.MustParsePattern(bag).Fields[i].Kind == tuple.Int }
		switch {
		case !e.widened || e.KeepsInts || !f.Wild || !isNumber(f.Kind) || i == 0:
		case !f.IsRange() && !e.lacksShards:
			s.opened = append(s.opened, i)
		case slices.ContainsFunc(e.bags(), hasInts):
			s.kept = append(s.kept, i)
		}
	}
	hasFloats := func(bag []byte) bool { return s.keptFloats(bag) > 0 }
	if len(s.kept) > 0 && (!e.lacksShards || slices.ContainsFunc(e.Bags, hasFloats)) {
		isUpdated, err := e.wasUpdated(ctx)
		if err != nil {
			return nil, err
		}
		if s.checksRanges = isUpdated; isUpdated {
			s.opened, s.kept = append(s.opened, s.kept...), nil
		}
	}
	s.patterns = s.patternsOf(e.bags())
	return s, nil
}

// patternsOf returns the scans that cover bags, in an order that shows no sum twice.
func (s *scans) patternsOf(bags [][]byte) (patterns [][]byte) {
	isPlanned := map[string]bool{}
	for _, bag := range bags {
		fields := tuple.MustParsePattern(bag).Fields
		for _, i := range s.opened {
			fields[i] = tuple.Field{Kind: tuple.Any, Wild: true}
		}
		if pattern := tuple.AppendFields(nil, fields); !isPlanned[string(pattern)] {
			patterns, isPlanned[string(pattern)] = append(patterns, pattern), true
		}
	}
	slices.SortStableFunc(patterns, func(a, b []byte) int { return s.keptFloats(b) - s.keptFloats(a) })
	return patterns
}

func (s *scans) keptFloats(pattern []byte) (count int) {
	fields := tuple.Fields(pattern, nil)
	for _, i := range s.kept {
		if fields[i].Kind == tuple.Float {
			count++
		}
	}
	return count
}

// pages yields those of one scan.
func (s *scans) pages(ctx context.Context, pattern []byte) iter.Seq2[wire.Reply, error] {
	e, isOfFloats := s.export, s.keptFloats(pattern) > 0
	scan := wire.Request{Pattern: pattern, Columns: e.Layout.Format.IsTyped() && e.Ranking == nil && !s.checksRanges && !isOfFloats}
	return func(yield func(wire.Reply, error) bool) {
		for page, err := range session.Pages(ctx, scan, e.Space.Start) {
			for rest := page.Tuples; isOfFloats && len(rest) > 0; {
				var row []byte
				row, rest = tuple.Cut(rest)
				s.floats += xxhash.Sum64(row)
			}
			if !yield(page, err) {
				return
			}
		}
	}
}

// wasUpdated reports whether a tuple of the export's bags may have been.
func (e *Export) wasUpdated(ctx context.Context) (bool, error) {
	fields := slices.Repeat([]tuple.Field{{Kind: tuple.Any, Wild: true}}, len(e.Pattern.Fields))
	if first := e.Pattern.Fields[0]; !first.Wild {
		fields[0] = first
	}
	patterns := [][]byte{tuple.AppendFields(nil, fields)}
	if e.lacksShards {
		patterns = e.bags()
	}
	for _, pattern := range patterns {
		if reply, err := e.Space.Call(ctx, wire.Request{Op: wire.OpCount, Pattern: pattern}); err != nil || reply.Changed {
			return reply.Changed, err
		}
	}
	return false, nil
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
			s.leftFloatsOut = true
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
	if len(s.kept) == 0 && !s.leftFloatsOut {
		return nil
	}
	mayLack, err := s.export.wasUpdated(ctx)
	if mayLack && !s.leftFloatsOut {
		mayLack, err = s.haveFloatsChanged(ctx)
	}
	if mayLack {
		return errcode.New(errcode.ScanLost, "sums may have become floats during the export; run it again")
	}
	return err
}

// haveFloatsChanged reads the floats again. A sum that the scans have missed is among them by now.
func (s *scans) haveFloatsChanged(ctx context.Context) (bool, error) {
	now, before := *s.export, s.floats
	if _, err := now.FindBags(ctx); err != nil {
		return false, err
	}
	s.floats = 0
	for _, pattern := range s.patternsOf(now.bags()) {
		if s.keptFloats(pattern) == 0 {
			break
		}
		for _, err := range s.pages(ctx, pattern) {
			if err != nil {
				return false, err
			}
		}
	}
	return s.floats != before, nil
}
