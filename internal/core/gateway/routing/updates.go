package routing

import (
	"bytes"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// checkedUpdate is a finish's update that has passed the check, without its operand.
type checkedUpdate struct {
	space uint64
	wire.Update
	route *Route
}

// checkEffect is CheckUpdate for a finish. Job after job sends the same keep-best with another operand,
// and an operand that is like the initial tuple needs no further look.
func (p *Checker) checkEffect(u *wire.Update, placement *tuple.Placement) (*Route, error) {
	last := &p.lastKeepBest
	if last.route != nil && last.space == placement.Space && last.Kind == u.Kind && last.Field == u.Field &&
		last.route.Text == string(u.Pattern) && bytes.Equal(last.Initial, u.Initial) {
		if alike, rest := tuple.SkipAlike(u.Initial, last.route.keyField, u.Operand, 1); alike == 1 && len(rest) == 0 {
			return last.route, nil
		}
	}
	to, err := p.CheckUpdate(u, placement)
	if err == nil && u.IsKeepBest() && len(u.Pattern)+len(u.Initial) <= KeptPatternBytes {
		*last = checkedUpdate{placement.Space, wire.Update{Kind: u.Kind, Field: u.Field, Initial: append(last.Initial[:0], u.Initial...)}, to}
	}
	return to, err
}

// CheckUpdate returns the route of an update's pattern, once it is sure that the update cannot
// change a tuple's signature or move it to another shard.
func (p *Checker) CheckUpdate(u *wire.Update, placement *tuple.Placement) (*Route, error) {
	to, err := p.RouteOf(u.Pattern, placement)
	if err != nil {
		return nil, err
	}
	if !to.Span.IsDirected() || to.Signature == nil {
		return nil, errcode.New(errcode.Invalid,
			"an update needs a directed pattern: a value first, and for the space's key if it has one, and a type for every other field")
	}
	pattern, signature, key := to.Parsed, to.Signature, to.keyField
	fits := func(role string, encoded []byte) error {
		var scratch [8]tuple.Field
		var buffer [64]byte
		fields, err := readOne(role, encoded, scratch[:])
		if err == nil && (!bytes.Equal(tuple.AppendSignature(buffer[:0], fields), signature) || !pattern.Fields[key].Accepts(&fields[key])) {
			err = errcode.New(errcode.Invalid, "the %s tuple must have the pattern's types, first field and key", role)
		}
		return err
	}
	if len(u.Initial) > 0 && (u.Kind != wire.Set || !bytes.Equal(u.Initial, u.Operand)) {
		if err := fits("initial", u.Initial); err != nil {
			return nil, err
		}
		if !pattern.Matches(u.Initial) {
			return nil, errcode.New(errcode.Invalid, "the initial tuple must match the pattern")
		}
	}
	switch u.Kind {
	case wire.Swap:
		if err = fits("expected", u.Expected); err == nil {
			err = fits("new", u.Operand)
		}
	case wire.Set:
		if err = fits("new", u.Operand); err == nil && !pattern.Matches(u.Operand) {
			err = errcode.New(errcode.Invalid, "the new tuple must match the pattern, or the next set would not find it")
		}
	case wire.Add:
		if err = checkNumeric(pattern, u.Field, key); err == nil {
			err = checkDelta(u.Operand, pattern.Fields[u.Field].Kind)
		}
	case wire.KeepMax, wire.KeepMin:
		if err = checkNumeric(pattern, u.Field, key); err == nil {
			err = fits("new", u.Operand)
		}
	default:
		err = errcode.New(errcode.Invalid, "unknown kind of update %d", u.Kind)
	}
	return to, err
}

func readOne(role string, encoded []byte, scratch []tuple.Field) ([]tuple.Field, error) {
	fields, rest, err := tuple.ReadInput(encoded, scratch)
	if err == nil {
		err = tuple.CheckValues(fields)
	}
	switch {
	case err != nil:
		return nil, errcode.New(errcode.From(err).Code, "the %s tuple: %v", role, err)
	case len(rest) > 0:
		return nil, errcode.New(errcode.Invalid, "stray bytes follow the %s tuple", role)
	}
	return fields, nil
}

func checkNumeric(pattern *tuple.Pattern, field uint32, key int) error {
	switch {
	case int(field) >= len(pattern.Fields):
		return errcode.New(errcode.Invalid, "the pattern has no field %d; fields count from 0", field)
	case field == 0 || int(field) == key:
		return errcode.New(errcode.Invalid, "field %d places the tuple, so an update cannot change it", field)
	case !pattern.Fields[field].Kind.IsNumber():
		return errcode.New(errcode.Invalid, "field %d is a %s, not an int or float", field, pattern.Fields[field].Kind)
	}
	return nil
}

func checkDelta(operand []byte, kind tuple.Kind) error {
	var scratch [1]tuple.Field
	delta, err := readOne("amount's", operand, scratch[:])
	if err == nil && (len(delta) != 1 || delta[0].Kind != kind && delta[0].Kind != tuple.Int) {
		return errcode.New(errcode.Invalid, "a %s cannot be added to a field of type %s", delta[0].Kind, kind)
	}
	return err
}
