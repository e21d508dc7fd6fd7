package exporter

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// FindBags makes the export cover the waiting tuples that differ from its pattern only by
// int against float, as a score of -11 does from one of -7.5. It returns a tuple for each
// bag that stays left out because it has text where the pattern has a number.
//
// It settles one field at a time with probes that leave the later numbers open, so the
// number of requests grows with the bags that exist, and not with those that could.
func (e *Export) FindBags(ctx context.Context) (strays [][]byte, err error) {
	var numbers []int
	open := slices.Clone(e.Pattern.Fields)
	for i, f := range open {
		if f.Wild && (f.Kind == tuple.Int || f.Kind == tuple.Float) {
			numbers, open[i] = append(numbers, i), tuple.Field{Kind: tuple.Any, Wild: true}
		} else if i > 0 {
			open[i] = tuple.Field{Kind: f.Kind, Wild: true} // a value would make the probe build an index
		}
	}
	found := [][]tuple.Field{open}
	for _, i := range numbers {
		var probes, narrowed [][]tuple.Field
		var replies []session.Awaited
		for _, fields := range found {
			for _, kind := range []tuple.Kind{tuple.Float, tuple.Int, tuple.String} {
				probe := slices.Clone(fields)
				probe[i].Kind = kind
				probes = append(probes, probe)
				replies = append(replies, e.Space.Start(ctx, wire.Request{Op: wire.OpRdp, Pattern: tuple.AppendFields(nil, probe)}))
			}
		}
		for n, probe := range probes {
			switch reply, err := replies[n](); {
			case err != nil:
				return nil, err
			case len(reply.Tuples) == 0:
			case probe[i].Kind == tuple.String:
				strays = append(strays, reply.Tuples)
			default:
				narrowed = append(narrowed, probe)
			}
		}
		found = narrowed
	}
	for _, fields := range found {
		bag := slices.Clone(e.Pattern.Fields)
		for _, i := range numbers {
			bag[i].Kind = fields[i].Kind
		}
		e.Bags = append(e.Bags, tuple.AppendFields(nil, bag))
	}
	return strays, nil
}

// bags returns the encoded patterns to export. The pattern itself is always among them.
func (e Export) bags() [][]byte { return withBag(e.Bags, e.Pattern.Encoded) }

func withBag(bags [][]byte, bag []byte) [][]byte {
	if slices.ContainsFunc(bags, func(b []byte) bool { return slices.Equal(b, bag) }) {
		return bags
	}
	return append(slices.Clip(bags), bag)
}

// columns returns the pattern of a file that holds bags. A field that is an int in some of
// them and a float in others has the kind mixed.
func columns(bags [][]byte, mixed tuple.Kind) *tuple.Pattern {
	fields := tuple.MustParsePattern(bags[0]).Fields
	for _, bag := range bags[1:] {
		for i, f := range tuple.MustParsePattern(bag).Fields {
			if f.Kind != fields[i].Kind {
				fields[i] = tuple.Field{Kind: mixed, Wild: true}
			}
		}
	}
	return tuple.MustParsePattern(tuple.AppendFields(nil, fields))
}
