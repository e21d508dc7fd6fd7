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
// bag that stays left out because a field has another type than the pattern's.
//
// It settles one field at a time with probes that leave the later ones open, so the
// number of requests grows with the bags that exist, and not with those that could.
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
	found := [][]tuple.Field{open}
	for _, i := range typed {
		wanted := e.Pattern.Fields[i].Kind
		var probes, narrowed [][]tuple.Field
		var replies []session.Awaited
		for _, fields := range found {
			for _, kind := range []tuple.Kind{tuple.Float, tuple.Int, tuple.String, tuple.Bool, tuple.Bytes} {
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
			case probe[i].Kind == wanted, isNumber(probe[i].Kind) && isNumber(wanted):
				narrowed = append(narrowed, probe)
			default:
				strays = append(strays, reply.Tuples)
			}
		}
		found = narrowed
	}
	e.Bags, e.widened = nil, true
	for _, fields := range found {
		bag := slices.Clone(e.Pattern.Fields)
		for _, i := range typed {
			bag[i].Kind = fields[i].Kind
		}
		e.Bags = append(e.Bags, tuple.AppendFields(nil, bag))
	}
	return strays, nil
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
