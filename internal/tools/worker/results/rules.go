package results

import (
	"slices"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Rules turn some of a job's result tuples into updates. Each maps a first field to
// the field to compare or add.
type Rules struct{ KeepMax, KeepMin, Add map[string]int }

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

// field returns the field that a result's rule compares or adds, or 0 if it has no rule.
func (r Rules) field(result shardline.Tuple) int {
	name, named := result[0].(string)
	if !named {
		return 0
	}
	return max(r.KeepMax[name], r.KeepMin[name], r.Add[name])
}

// CheckResult refuses a result that its rule cannot apply to.
func (r Rules) CheckResult(result shardline.Tuple) error {
	field := r.field(result)
	if field > 0 && (field >= len(result) || !fieldsOf(result)[field].Kind.IsNumber()) {
		return errcode.New(errcode.Invalid, "field %d of a %q tuple must be a number to update it", field, result[0])
	}
	return nil
}

// Effects returns what to write for results that have passed [Rules.CheckResult].
func (r Rules) Effects(results []shardline.Tuple) (effects shardline.Effects) {
	for _, result := range results {
		if field := r.field(result); field > 0 {
			effects.Updates = append(effects.Updates, r.update(result, field))
		} else {
			effects.Outs = append(effects.Outs, result)
		}
	}
	return effects
}

// update keeps one best tuple for each signature, and one sum for each value of the other fields.
func (r Rules) update(result shardline.Tuple, field int) shardline.Update {
	switch r.kind(result) {
	case wire.KeepMax:
		return shardline.KeepMax(bagOf(result), field, result).OrCreate(result)
	case wire.KeepMin:
		return shardline.KeepMin(bagOf(result), field, result).OrCreate(result)
	}
	pattern, zero := sumOf(result, field)
	return shardline.Add(pattern, field, result[field]).OrCreate(zero)
}

// EncodedUpdate returns the update that [Rules.Effects] would make of a result, or false if it has no rule.
func (r Rules) EncodedUpdate(result shardline.Tuple) (wire.Update, bool) {
	field := r.field(result)
	if field == 0 {
		return wire.Update{}, false
	}
	kind, pattern, operand, initial := r.kind(result), bagOf(result), result, result
	if kind == wire.Add {
		pattern, initial = sumOf(result, field)
		operand = result[field : field+1]
	}
	return wire.Update{Kind: kind, Pattern: encode(pattern), Field: uint32(field), Operand: encode(operand), Initial: encode(initial)}, true
}

// kind returns the kind of a result's rule.
func (r Rules) kind(result shardline.Tuple) wire.UpdateKind {
	switch name := result.Text(0); {
	case r.KeepMax[name] > 0:
		return wire.KeepMax
	case r.KeepMin[name] > 0:
		return wire.KeepMin
	default:
		return wire.Add
	}
}

// sumOf returns the pattern of the sum that a result's field is added to, and the tuple from which that sum starts.
func sumOf(result shardline.Tuple, field int) (pattern shardline.Pattern, zero shardline.Tuple) {
	kind := fieldsOf(result)[field].Kind
	zero, pattern = slices.Clone(result), shardline.Pattern(slices.Clone(result))
	zero[field], pattern[field] = (&tuple.Field{Kind: kind}).Value(), kind
	return pattern, zero
}

// bagOf returns the pattern of all the tuples with t's signature.
func bagOf(t shardline.Tuple) shardline.Pattern {
	return shardline.Pattern(decode(tuple.AppendSignature(nil, fieldsOf(t)).Pattern()))
}
