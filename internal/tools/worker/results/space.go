package results

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// FitSpace readies the rules for the client's space. One from before cluster version 4 has ints and floats on
// different shards, so no update can compare them. There each rule needs its types declared, and they must be those of what is stored.
func (s *Spec) FitSpace(ctx context.Context, client *shardline.Client) error {
	names := slices.Concat(slices.Sorted(maps.Keys(s.Rules.KeepMax)), slices.Sorted(maps.Keys(s.Rules.KeepMin)), slices.Sorted(maps.Keys(s.Rules.Add)))
	if len(names) == 0 {
		return nil
	}
	connection, spaceName := session.Of(client)
	space, err := connection.Call(ctx, &wire.Request{Op: wire.OpSpace, Name: spaceName})
	if err != nil || space.JoinsNumbers {
		return err
	}
	s.isTyped = true
	for _, name := range names {
		shapes := slices.DeleteFunc(slices.Clone(s.Shapes), func(p *tuple.Pattern) bool {
			return !p.Fields[0].Accepts(&tuple.Field{Kind: tuple.String, Data: []byte(name)})
		})
		if len(shapes) != 1 || slices.ContainsFunc(shapes[0].Fields, func(f tuple.Field) bool { return f.Kind == tuple.Any }) {
			return errcode.New(errcode.Invalid, "the space %q is from before release 0.4, and keeps ints and floats apart. "+
				"Give the types of the %q tuples in one --results, such as '(%q, ?float, ?int)', or use a new space", spaceName, name, name)
		}
		if err := checkStoredTypes(ctx, client, name, shapes[0].Fields); err != nil {
			return err
		}
	}
	return nil
}

// checkStoredTypes refuses a shape if a stored tuple has an int for one of its floats, or the reverse.
func checkStoredTypes(ctx context.Context, client *shardline.Client, name string, shape []tuple.Field) error {
	for i := 1; i < len(shape); i++ {
		if !shape[i].Kind.IsNumber() {
			continue
		}
		others := anyNumbers(name, shape)
		others[i] = tuple.Int + tuple.Float - shape[i].Kind
		stored, found, err := client.Rdp(ctx, others)
		if err != nil {
			return err
		}
		if found {
			return errcode.New(errcode.Invalid, "the stored %.200s has other types than --results gives, and this space keeps ints and floats apart; replace that tuple", notation.Text(encode(stored)))
		}
	}
	return nil
}

// anyNumbers returns a pattern with a name and the types of these fields, but with none for the numbers.
func anyNumbers(name string, fields []tuple.Field) shardline.Pattern {
	pattern := shardline.Pattern{name}
	for _, field := range fields[1:] {
		if field.Kind.IsNumber() {
			field.Kind = tuple.Any
		}
		pattern = append(pattern, field.Kind)
	}
	return pattern
}

// SumWatch finds out whether the int sums that were added to have overflowed. It is safe for concurrent use.
type SumWatch struct{ patterns sync.Map }

// Note takes the updates that [Spec.Effects] has made.
func (s *SumWatch) Note(updates []wire.Update) {
	for i := range updates {
		if u := &updates[i]; u.Kind == wire.Add && tuple.FieldAt(u.Operand, 0).Kind == tuple.Int {
			result := rule.Result(u)
			sums := anyNumbers(string(result[0].Data), result)
			sums[u.Field] = tuple.Int
			s.patterns.LoadOrStore(string(encode(sums)), sums)
		}
	}
}

// Check returns an error if a shard has parked one of the sums.
func (s *SumWatch) Check(ctx context.Context, client *shardline.Client) error {
	for encoded, sums := range s.patterns.Range {
		counts, err := client.Count(ctx, sums.(shardline.Pattern))
		if err != nil && !errcode.Is(err, errcode.NoSpace) {
			return errcode.New(errcode.OutcomeUnknown, "the results are written, but whether a sum has outgrown 64 bits is unknown: %v", err)
		}
		if counts.Parked > 0 {
			return errcode.New(errcode.Overflow, "a sum does not fit a 64-bit int, so its parts are parked; 'shardline parked list' with %s shows them", notation.Text([]byte(encoded.(string))))
		}
	}
	return nil
}
