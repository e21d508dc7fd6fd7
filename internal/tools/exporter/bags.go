package exporter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Each bag costs five probes of every shard for each further field, so beyond mostProbedBags a scan finds the bags.
const mostProbedBags = 32

// straysWait bounds each search that needs the shards of bags which are left out.
const straysWait = 5 * time.Second

var (
	errManyBags    = errors.New("too many bags to probe")
	errLacksShards = errors.New("some shard does not answer")
)

// FindBags makes the export cover the waiting tuples that differ from its pattern only by
// int against float, as a score of -11 does from one of -7.5. It returns a tuple for each
// bag that stays left out because a field has another type than the pattern's.
func (e *Export) FindBags(ctx context.Context) (strays [][]byte, err error) {
	var typed []int
	open := slices.Clone(e.Pattern.Fields)
	for i, f := range open {
		if f.Wild && (isNumber(f.Kind) || i > 0 && f.Kind != tuple.Any) {
			typed, open[i] = append(typed, i), tuple.Field{Kind: tuple.Any, Wild: true}
		} else if i > 0 {
			open[i] = tuple.Field{Kind: f.Kind, Wild: true} // a value would make the probe build an index
		}
	}
	e.lacksShards = false
	mixes := e.mixes(typed)
	found, strays, err := e.probeBags(ctx, open, typed, mixes != nil)
	if errors.Is(err, errManyBags) {
		found, strays, err = e.scanBags(ctx, open, typed)
	} else if errors.Is(err, errLacksShards) {
		e.lacksShards = true
		found, err = e.probeEach(ctx, mixes)
	}
	if err != nil {
		return nil, err
	}
	e.Bags, e.widened = nil, true
	for _, fields := range found {
		bag := slices.Clone(e.Pattern.Fields)
		for _, i := range typed {
			bag[i].Kind = fields[i].Kind
		}
		if e.KeepsInts {
			if bag, err = e.keepExactInts(ctx, bag); err != nil {
				return nil, err
			}
		}
		if bag != nil {
			e.Bags = append(e.Bags, tuple.AppendFields(nil, bag))
		}
	}
	return strays, nil
}

// NoteStray tells the user of a bag that is left out, unless it has done so.
func (e *Export) NoteStray(stray []byte) {
	e.noteLeftOut(stray, "their types differ from the pattern's")
}

func (e *Export) noteLeftOut(stray []byte, why string) {
	var kinds []byte
	for _, f := range tuple.Fields(stray, nil) {
		kinds = append(kinds, byte(f.Kind))
	}
	if !slices.Contains(e.notedStrays, string(kinds)) {
		e.notedStrays = append(e.notedStrays, string(kinds))
		e.Note(fmt.Sprintf("tuples such as %.200s are left out, because %s", notation.Text(stray), why))
	}
}

// probeBags settles one typed field at a time with probes that leave the later ones open, so the
// number of requests grows with the bags that exist, and not with those that could.
// With mayGiveUp, a probe that is not answered in time gives errLacksShards.
func (e *Export) probeBags(ctx context.Context, open []tuple.Field, typed []int, mayGiveUp bool) (found [][]tuple.Field, strays [][]byte, err error) {
	found = [][]tuple.Field{open}
	briefly, cancel := context.WithCancel(ctx)
	defer cancel()
	needed, giveUp := context.WithCancel(ctx)
	defer giveUp()
	patience := min(straysWait, e.Space.MaxWait/2)
	if mayGiveUp {
		defer time.AfterFunc(patience, giveUp).Stop()
	}
	var others []session.Awaited
	for _, i := range typed {
		if len(found) > mostProbedBags {
			return nil, nil, errManyBags
		}
		var probes, narrowed [][]tuple.Field
		var replies []session.Awaited
		for _, fields := range found {
			for _, kind := range []tuple.Kind{tuple.Float, tuple.Int, tuple.String, tuple.Bool, tuple.Bytes} {
				probe := slices.Clone(fields)
				probe[i].Kind = kind
				probes = append(probes, probe)
				asking := needed
				if !e.covers(i, kind) {
					asking = briefly
				}
				replies = append(replies, e.Space.Start(asking, wire.Request{Op: wire.OpRdp, Pattern: tuple.AppendFields(nil, probe)}))
			}
		}
		for n, probe := range probes {
			if !e.covers(i, probe[i].Kind) {
				others = append(others, replies[n])
			} else if reply, err := replies[n](); err != nil && needed.Err() != nil && ctx.Err() == nil {
				return nil, nil, errLacksShards
			} else if err != nil {
				return nil, nil, err
			} else if len(reply.Tuples) > 0 {
				narrowed = append(narrowed, probe)
			}
		}
		found = narrowed
	}
	defer time.AfterFunc(patience, cancel).Stop()
	for _, other := range others {
		if reply, err := other(); err != nil {
			e.lacksShards = true
		} else if len(reply.Tuples) > 0 {
			strays = append(strays, reply.Tuples)
		}
	}
	return found, strays, nil
}

// mixes returns the pattern with each mix of types that the export covers, or nil if there are too many.
func (e *Export) mixes(typed []int) [][]tuple.Field {
	mixes := [][]tuple.Field{e.Pattern.Fields}
	for _, i := range typed {
		own := e.Pattern.Fields[i].Kind
		other := tuple.Int + tuple.Float - own
		if !isNumber(own) || !e.covers(i, other) {
			continue
		}
		if 2*len(mixes) > mostProbedBags {
			return nil
		}
		for _, known := range mixes {
			mix := slices.Clone(known)
			mix[i].Kind = other
			mixes = append(mixes, mix)
		}
	}
	return mixes
}

// probeEach returns the mixes that have a match. It needs only their own shards.
func (e *Export) probeEach(ctx context.Context, mixes [][]tuple.Field) (found [][]tuple.Field, err error) {
	for i, mix := range mixes {
		pattern := tuple.AppendFields(nil, mix)
		switch reply, err := e.Space.Call(ctx, wire.Request{Op: wire.OpRdp, Pattern: pattern}); {
		case err != nil && i > 0:
			return nil, fmt.Errorf("cannot tell whether %s has matches, which --strict-types would leave out: %w", notation.Text(pattern), err)
		case err != nil:
			return nil, err
		case len(reply.Tuples) > 0:
			found = append(found, mix)
		}
	}
	return found, nil
}

// scanBags finds what probeBags would, by reading every match of open.
func (e *Export) scanBags(ctx context.Context, open []tuple.Field, typed []int) (found [][]tuple.Field, strays [][]byte, err error) {
	seen := map[string]bool{}
	var fields []tuple.Field
	var kinds []byte
	note := func(match []byte) {
		fields, kinds = tuple.Fields(match, fields), kinds[:0]
		isStray := false
		for _, i := range typed {
			kinds = append(kinds, byte(fields[i].Kind))
			if isStray = !e.covers(i, fields[i].Kind); isStray {
				break
			}
		}
		switch {
		case seen[string(kinds)]:
			return
		case isStray:
			strays = append(strays, slices.Clone(match))
		default:
			found = append(found, slices.Clone(fields))
		}
		seen[string(kinds)] = true
	}
	scan := func() error {
		for page, err := range e.Space.Scan(ctx, wire.Waiting, tuple.AppendFields(nil, open)) {
			if err != nil {
				return err
			}
			for rest := page.Tuples; len(rest) > 0; {
				var match []byte
				match, rest = tuple.Cut(rest)
				note(match)
			}
		}
		return nil
	}
	for tries := 1; ; tries++ {
		if err := scan(); !mayScanAgain(err, tries) {
			return found, strays, err
		}
	}
}

// covers reports whether the export takes tuples that have this kind in a field.
func (e *Export) covers(field int, kind tuple.Kind) bool {
	wanted := e.Pattern.Fields[field].Kind
	return kind == wanted || isNumber(kind) && (wanted == tuple.Float || wanted == tuple.Int && !e.KeepsInts)
}

func isNumber(kind tuple.Kind) bool { return kind == tuple.Int || kind == tuple.Float }

// bags returns the encoded patterns to export. The pattern itself is always among them.
func (e Export) bags() [][]byte {
	if slices.ContainsFunc(e.Bags, func(bag []byte) bool { return slices.Equal(bag, e.Pattern.Encoded) }) {
		return e.Bags
	}
	return append(slices.Clip(e.Bags), e.Pattern.Encoded)
}

// columns returns the pattern of a file that holds bags. A field that is an int in some of
// them and a float in others is a float.
func columns(bags [][]byte) *tuple.Pattern {
	fields := tuple.MustParsePattern(bags[0]).Fields
	for _, bag := range bags[1:] {
		for i, f := range tuple.MustParsePattern(bag).Fields {
			if f.Kind != fields[i].Kind {
				fields[i] = tuple.Field{Kind: tuple.Float, Wild: true}
			}
		}
	}
	return tuple.MustParsePattern(tuple.AppendFields(nil, fields))
}
