package session

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A space records which numbers its loads have given out. A move keeps its jobs' numbers, so it brings
// those records along, and is refused if the new space has given the same numbers to other rows.
// The Python client does the same in _numbers.py.

// The records are (tag, name, JSON) tuples of the loading area.
const (
	// LoadedTag starts the plans of a space's own loads.
	LoadedTag = "loaded"
	// MovedInTag starts the numbers of other spaces' loads.
	MovedInTag = "moved in"
)

// mostExactRecords is how many records a space gets before moves record all the free numbers of their loads.
// Otherwise a program that moves its jobs one by one would leave a record for each.
const mostExactRecords = 64

// Numbers is the part of a load's plan that says which numbers its rows have.
type Numbers struct {
	Name string `json:"-"`
	From uint64 `json:"from"`
	// To, unless it is 0, is the row before which a record of only some of the rows ends.
	To     uint64 `json:"to,omitempty"`
	Rows   uint64 `json:"rows"`
	Offset uint64 `json:"offset"`
	Digest uint64 `json:"digest"`
	Shape  struct {
		Numbered bool `json:"numbered"`
	} `json:"shape"`
}

// span is the numbers from first to last. It is empty if first is the greater.
type span struct{ first, last int64 }

func (a span) isEmpty() bool { return a.first > a.last }

func (a span) within(b span) span { return span{max(a.first, b.first), min(a.last, b.last)} }

// without returns what is left of the spans outside taken.
func without(spans []span, taken span) (left []span) {
	for _, a := range spans {
		left = append(left, span{a.first, min(a.last, taken.first-1)}, span{max(a.first, taken.last+1), a.last})
	}
	return slices.DeleteFunc(left, span.isEmpty)
}

func (n Numbers) span() span {
	return span{int64(n.Offset + n.From), int64(n.Offset+cmp.Or(n.To, n.Rows)) - 1}
}

// part returns the record of some of the numbers.
func (n Numbers) part(a span) Numbers {
	n.From, n.To = uint64(a.first)-n.Offset, uint64(a.last+1)-n.Offset
	return n
}

func (n Numbers) isOfSameLoad(other Numbers) bool {
	return n.Rows == other.Rows && n.Offset == other.Offset && n.Digest == other.Digest
}

// End is the number after the last of the whole load.
func (n Numbers) End() int64 { return int64(n.Offset + n.Rows) }

// ReadNumbers returns what a space's records with these tags have, for a name or a wildcard.
func (s *Session) ReadNumbers(ctx context.Context, space uint64, name any, tags ...string) (all []Numbers, err error) {
	for _, tag := range tags {
		pattern, err := tuple.Append(nil, tag, name, tuple.String)
		if err != nil {
			return nil, nil //nolint:nilerr // no record has a name that long
		}
		for page, err := range Pages(ctx, wire.Request{Space: space, Area: wire.Loading, Pattern: pattern}, s.Start) {
			for batch := page.Tuples; err == nil && len(batch) > 0; {
				var fields []tuple.Field
				if fields, batch, err = tuple.Read(batch, nil); err == nil {
					n := Numbers{Name: string(fields[1].Data)}
					if err = json.Unmarshal(fields[2].Data, &n); n.Shape.Numbered && n.From < n.Rows && !slices.Contains(all, n) {
						all = append(all, n)
					}
				}
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return all, nil
}

// BringNumbers comes before a request. It refuses a move that would give two rows of the new space one number.
func (s *Session) BringNumbers(ctx context.Context, move *wire.Request) error {
	if move.Op != wire.OpMove || move.ToSpace == 0 || move.ToSpace == move.Space {
		return nil
	}
	p, err := tuple.ParsePattern(move.Pattern)
	if err != nil || len(p.Fields) < 3 || !mayBe(p.Fields[0], tuple.String) || !mayBe(p.Fields[1], tuple.Int) {
		return nil //nolint:nilerr // the node refuses a bad pattern
	}
	var name any = tuple.String
	if !p.Fields[0].Wild {
		name = p.Fields[0].Value()
	}
	here, err := s.ReadNumbers(ctx, move.Space, name, LoadedTag, MovedInTag)
	if err != nil || len(here) == 0 {
		return err
	}
	for {
		if err := s.recordNumbers(ctx, move, p, name, here); !errors.Is(err, &errcode.Error{Code: errcode.IDMismatch}) {
			return err
		}
	}
}

// recordNumbers fails with IDMismatch if another move has recorded its own meanwhile, since each record's ID counts those before it.
func (s *Session) recordNumbers(ctx context.Context, move *wire.Request, p *tuple.Pattern, name any, here []Numbers) error {
	movedIn, err := s.ReadNumbers(ctx, move.ToSpace, name, MovedInTag)
	if err != nil {
		return err
	}
	there, err := s.ReadNumbers(ctx, move.ToSpace, name, LoadedTag)
	if err != nil {
		return err
	}
	there = append(there, movedIn...)
	var moving []Numbers
	for _, n := range here {
		free := []span{n.span()}
		if len(movedIn) < mostExactRecords {
			free[0] = picked(p, n.span())
		}
		for _, other := range there {
			shared := n.span().within(other.span())
			if other.Name != n.Name || shared.isEmpty() {
				continue
			}
			free = without(free, shared)
			if n.isOfSameLoad(other) {
				continue
			}
			if clashes, err := s.hasNumbered(ctx, move.Space, p, n.Name, shared); err != nil {
				return err
			} else if clashes {
				return errcode.New(errcode.Invalid, "loads in both spaces gave the numbers %d to %d to different %.64q rows, so nothing was moved; "+
					"export these jobs with --drain, and load them there with --number and --columns", shared.first, shared.last, n.Name)
			}
		}
		for _, numbers := range free {
			if moves, err := s.hasNumbered(ctx, move.Space, p, n.Name, numbers); err != nil {
				return err
			} else if moves {
				moving = append(moving, n.part(numbers))
			}
		}
	}
	turns := map[string]int{}
	for _, n := range movedIn {
		turns[n.Name]++
	}
	for _, n := range moving {
		text, _ := json.Marshal(n)                                       // a plain struct
		record, _ := tuple.Append(nil, MovedInTag, n.Name, string(text)) // shorter than the plan
		id := fmt.Sprintf("moved-in/%.8x/%d", sha256.Sum256([]byte(n.Name)), turns[n.Name])
		if _, err := s.Call(ctx, &wire.Request{Op: wire.OpOut, Space: move.ToSpace, Area: wire.Loading, Tuples: record, Name: id}); err != nil {
			return err
		}
		turns[n.Name]++
	}
	return nil
}

func mayBe(f tuple.Field, kind tuple.Kind) bool { return f.Kind == kind || f.Kind == tuple.Any }

// picked returns those of the numbers that a pattern allows.
func picked(p *tuple.Pattern, numbers span) span {
	switch number := &p.Fields[1]; {
	case number.IsRange():
		allowed := number.Interval()
		return numbers.within(span{int64(allowed.Low) ^ math.MinInt64, int64(allowed.High) ^ math.MinInt64})
	case !number.Wild:
		return numbers.within(span{int64(number.Bits), int64(number.Bits)})
	default:
		return numbers
	}
}

// hasNumbered reports whether a match has one of the numbers. A claimed one counts, since it may come back during the move.
func (s *Session) hasNumbered(ctx context.Context, space uint64, p *tuple.Pattern, name string, numbers span) (bool, error) {
	if numbers = picked(p, numbers); numbers.isEmpty() {
		return false, nil
	}
	values := []any{name, tuple.Where(tuple.Int).Ge(numbers.first).Le(numbers.last)}
	for i := range p.Fields[2:] {
		values = append(values, p.Fields[2+i].Value())
	}
	pattern, err := tuple.Append(nil, values...)
	if err != nil {
		return false, err
	}
	reply, err := s.Call(ctx, &wire.Request{Op: wire.OpCount, Space: space, Pattern: pattern})
	return reply.Count+reply.Claimed > 0, err
}
