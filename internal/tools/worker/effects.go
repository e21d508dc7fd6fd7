package worker

import (
	"slices"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Rules turn some of a job's result tuples into updates. Each maps a first field to
// the field to compare or add.
type Rules struct{ KeepMax, KeepMin, Add map[string]int }

// Apply parses one result tuple and adds it to effects.
func (r Rules) Apply(effects *shardline.Effects, text []byte) error {
	encoded, err := notation.ParseTuple(nil, text)
	if err != nil {
		return err
	}
	values, _, _ := tuple.Decode(encoded) // checked above
	name, named := values[0].(string)
	field, highest := r.KeepMax[name]
	lowField, lowest := r.KeepMin[name]
	addField, adds := r.Add[name]
	if !named || !highest && !lowest && !adds {
		effects.Outs = append(effects.Outs, values)
		return nil
	}
	fields := tuple.Fields(encoded, nil)
	field = max(field, lowField, addField)
	if field < 1 || field >= len(fields) || fields[field].Kind != tuple.Int && fields[field].Kind != tuple.Float {
		return errcode.New(errcode.Invalid, "field %d of a %q tuple must be a number to update it", field, name)
	}
	// A best tuple is one for its signature. A sum is one for each value of its other fields.
	pattern, _, _ := tuple.Decode(tuple.AppendSignature(nil, fields).Pattern())
	var update shardline.Update
	switch {
	case highest:
		update = shardline.KeepMax(pattern, field, values).OrCreate(values)
	case lowest:
		update = shardline.KeepMin(pattern, field, values).OrCreate(values)
	default:
		zero, pattern := slices.Clone(values), slices.Clone(values)
		zero[field], pattern[field] = (&tuple.Field{Kind: fields[field].Kind}).Value(), fields[field].Kind
		update = shardline.Add(pattern, field, values[field]).OrCreate(zero)
	}
	effects.Updates = append(effects.Updates, update)
	return nil
}

// Check refuses a name with two rules, or a rule for the first field.
func (r Rules) Check() error {
	seen := map[string]bool{}
	for _, rule := range []map[string]int{r.KeepMax, r.KeepMin, r.Add} {
		for name, field := range rule {
			if seen[name] || field < 1 {
				return errcode.New(errcode.Invalid, "%q tuples need one rule, for a field after the first", name)
			}
			seen[name] = true
		}
	}
	return nil
}
