package results

import (
	"cmp"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Rules turn some of a job's result tuples into updates. Each maps a first field to
// the field to compare or add.
type Rules struct{ KeepMax, KeepMin, Add map[string]int }

// IsEmpty reports whether there is no rule.
func (r Rules) IsEmpty() bool { return len(r.KeepMax)+len(r.KeepMin)+len(r.Add) == 0 }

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

// Effects returns what to write for results that have passed [Rules.CheckResult]. Schedules has one for each
// result, or is nil. A result that has none gets the usual one.
func (s Spec) Effects(results []shardline.Tuple, schedules []wire.Schedule, usual wire.Schedule) (effects claimed.Effects) {
	var inForce wire.Schedule
	for i, result := range results {
		if field := s.Rules.field(result); field > 0 {
			fields := fieldsOf(result)
			update := rule.Update(s.Rules.kind(result), field, fields)
			if !s.isTyped {
				update.Numbers = rule.Numbers(fields)
			}
			effects.Updates = append(effects.Updates, update)
			continue
		}
		schedule := usual
		if schedules != nil {
			schedule = schedules[i]
			schedule.Priority, schedule.DelayMillis = cmp.Or(schedule.Priority, usual.Priority), cmp.Or(schedule.DelayMillis, usual.DelayMillis)
		}
		if schedule != inForce || schedule.IsLastJob() {
			effects.Tuples, inForce = wire.Append(effects.Tuples, &schedule), schedule
		}
		effects.Tuples = append(effects.Tuples, encode(result)...)
	}
	return effects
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
