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
	"strings"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A space records which numbers its loads have given out. A move keeps its jobs' numbers, so it brings
// those records along, and is refused if the new space has given the same numbers to other rows.
// It looks at them only once a shard has said that its batch may be a load's. The Python client does the same in load_numbers.py.

// The records are (LoadedTag, name, JSON) tuples of the loading area, and so on one shard. All that give out numbers
// of a name take turns in one sequence of request IDs there, so of two that are made at once, one is refused and looks again.
const (
	// LoadedTag starts the plans of a space's own loads, and the numbers of other spaces' loads.
	LoadedTag = "loaded"
	// MovedIn comes before the name in the latter, so that loaders do not take them for plans.
	MovedIn = "\x00"
)

// TurnID is the request ID of the record that follows this many others of its name.
func TurnID(name string, turn int) string {
	return fmt.Sprintf("numbers/%.8x/%d", sha256.Sum256([]byte(name)), turn)
}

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

// Records are what a space knows of the numbers of some names.
type Records struct {
	Numbers []Numbers
	// Turns counts each name's moved-in records and plans that write rows, and MovedIn all the former.
	Turns   map[string]int
	MovedIn int
}

// ReadNumbers returns a space's records that have these second fields, which may be wildcards.
func (s *Session) ReadNumbers(ctx context.Context, space uint64, names ...any) (Records, error) {
	all, plans := Records{Turns: map[string]int{}}, map[[2]string]bool{}
	add := func(fields []tuple.Field) error {
		var record struct {
			Numbers
			ID string `json:"id"`
		}
		name, isMovedIn := strings.CutPrefix(string(fields[1].Data), MovedIn)
		record.Name = name
		if err := json.Unmarshal(fields[2].Data, &record); err != nil || record.From >= record.Rows || plans[[2]string{name, record.ID}] {
			return err
		}
		if all.Turns[name]++; isMovedIn {
			all.MovedIn++
		} else {
			plans[[2]string{name, record.ID}] = true // it is stored again when it is done
		}
		if record.Shape.Numbered && !slices.Contains(all.Numbers, record.Numbers) {
			all.Numbers = append(all.Numbers, record.Numbers)
		}
		return nil
	}
	for _, name := range names {
		pattern, err := tuple.Append(nil, LoadedTag, name, tuple.String)
		if err != nil {
			continue // no record has a name that long
		}
		for page, err := range Pages(ctx, wire.Request{Space: space, Area: wire.Loading, Pattern: pattern}, s.Start) {
			for batch := page.Tuples; err == nil && len(batch) > 0; {
				var fields []tuple.Field
				if fields, batch, err = tuple.Read(batch, nil); err == nil {
					err = add(fields)
				}
			}
			if err != nil {
				return all, err
			}
		}
	}
	return all, nil
}

// mayMoveNumbered reports whether a request moves to another space tuples that have the fields of numbered jobs.
func mayMoveNumbered(r *wire.Request) bool {
	if r.Op != wire.OpMove || r.ToSpace == 0 || r.ToSpace == r.Space {
		return false
	}
	p, err := tuple.ParsePattern(r.Pattern) // the node refuses a bad one
	return err == nil && len(p.Fields) >= 3 && mayBe(p.Fields[0], tuple.String) && mayBe(p.Fields[1], tuple.Int)
}

// bringNumbers refuses such a move if it would give two rows of the new space one number.
func (s *Session) bringNumbers(ctx context.Context, move *wire.Request) error {
	p, names := tuple.MustParsePattern(move.Pattern), []any{tuple.String}
	if name := &p.Fields[0]; !name.Wild {
		names = []any{string(name.Data), MovedIn + string(name.Data)}
	}
	here, err := s.ReadNumbers(ctx, move.Space, names...)
	if err != nil || len(here.Numbers) == 0 {
		return err
	}
	for {
		if err := s.recordNumbers(ctx, move, p, names, here.Numbers); !errors.Is(err, &errcode.Error{Code: errcode.IDMismatch}) {
			return err
		}
	}
}

// recordNumbers fails with IDMismatch if a load or another move has recorded its own meanwhile.
func (s *Session) recordNumbers(ctx context.Context, move *wire.Request, p *tuple.Pattern, names []any, here []Numbers) error {
	there, err := s.ReadNumbers(ctx, move.ToSpace, names...)
	if err != nil {
		return err
	}
	var moving []Numbers
	for _, n := range here {
		free := []span{n.span()}
		if there.MovedIn < mostExactRecords {
			free[0] = picked(p, n.span())
		}
		for _, other := range there.Numbers {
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
	for _, n := range moving {
		text, _ := json.Marshal(n)                                              // a plain struct
		record, _ := tuple.Append(nil, LoadedTag, MovedIn+n.Name, string(text)) // shorter than the plan
		id := TurnID(n.Name, there.Turns[n.Name])
		if _, err := s.Call(ctx, &wire.Request{Op: wire.OpOut, Space: move.ToSpace, Area: wire.Loading, Tuples: record, Name: id}); err != nil {
			return err
		}
		there.Turns[n.Name]++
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
