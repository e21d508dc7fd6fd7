package session

import (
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

// Numbers is the part of a load's plan that says which numbers its rows have. Equal ones mean the same rows.
type Numbers struct {
	Name   string `json:"-"`
	From   uint64 `json:"from"`
	Rows   uint64 `json:"rows"`
	Offset uint64 `json:"offset"`
	Digest uint64 `json:"digest"`
	Shape  struct {
		Numbered bool `json:"numbered"`
	} `json:"shape"`
}

func (n Numbers) first() int64 { return int64(n.Offset + n.From) }

// End is the number after the last.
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
		if slices.Contains(there, n) {
			continue
		}
		if moves, err := s.hasNumbered(ctx, move.Space, p, n); err != nil {
			return err
		} else if !moves {
			continue
		}
		for _, other := range there {
			if first, end := max(n.first(), other.first()), min(n.End(), other.End()); other.Name == n.Name && first < end {
				return errcode.New(errcode.Invalid, "loads in both spaces gave the numbers %d to %d to different %.64q rows, so nothing was moved; "+
					"export these jobs with --drain, and load them there with --number and --columns", first, end-1, n.Name)
			}
		}
		moving = append(moving, n)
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

// hasNumbered reports whether a match has one of the numbers. A claimed one counts, since it may come back during the move.
func (s *Session) hasNumbered(ctx context.Context, space uint64, p *tuple.Pattern, n Numbers) (bool, error) {
	first, last := n.first(), n.End()-1
	switch number := &p.Fields[1]; {
	case number.IsRange():
		allowed := number.Interval()
		first, last = max(first, int64(allowed.Low)^math.MinInt64), min(last, int64(allowed.High)^math.MinInt64)
	case !number.Wild:
		first, last = max(first, int64(number.Bits)), min(last, int64(number.Bits))
	}
	if first > last {
		return false, nil
	}
	values := []any{n.Name, tuple.Where(tuple.Int).Ge(first).Le(last)}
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
