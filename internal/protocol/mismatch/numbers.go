package mismatch

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// mostNumberPatterns bounds NumberPatterns, which doubles with each whole number in a pattern.
const mostNumberPatterns = 64

// With up to mostDirectedNumbers numbers, each mix of types gets a pattern, so that only those bags' shards are needed.
const mostDirectedNumbers = 3

// NumberPatterns returns patterns that together match the tuples which differ from a valid
// pattern only by int against float. They match others too: see [DiffersByNumberType].
func NumberPatterns(pattern []any) [][]any {
	encoded, _ := tuple.Append(nil, pattern...) // it is valid
	loose, loosened := slices.Clone(pattern), false
	fields := tuple.Fields(encoded, nil)
	var typed []int
	for i, field := range fields {
		if field.Wild && !field.IsRange() && field.Kind.IsNumber() {
			typed = append(typed, i)
		}
	}
	isOther := func(field tuple.Field) bool { return !field.Kind.IsNumber() }
	if len(slices.DeleteFunc(slices.Clone(fields), isOther)) > mostDirectedNumbers {
		for _, i := range typed {
			loose[i], loosened = tuple.Any, true
		}
	}
	patterns := [][]any{loose}
	for i, field := range fields {
		other, ok := otherType(field)
		if !loosened && slices.Contains(typed, i) {
			other, ok = tuple.Int+tuple.Float-field.Kind, true
		}
		if !ok || len(patterns) == mostNumberPatterns {
			continue
		}
		for _, known := range patterns {
			variant := slices.Clone(known)
			variant[i] = other
			patterns = append(patterns, variant)
		}
	}
	if !loosened {
		return patterns[1:] // the first is the pattern itself
	}
	return patterns
}

// otherType returns an int value as a float, a whole float as an int, or a range of the other type.
func otherType(field tuple.Field) (value any, ok bool) {
	switch {
	case field.IsRange():
		field.Kind = tuple.Int + tuple.Float - field.Kind
		return field.Value(), true
	case field.Wild:
		return nil, false
	case field.Kind == tuple.Int:
		return float64(int64(field.Bits)), true
	case field.Kind == tuple.Float:
		whole := int64(field.Float())
		return whole, float64(whole) == field.Float()
	default:
		return nil, false
	}
}

// DiffersByNumberType reports whether a tuple that one of [NumberPatterns] matched misses
// wanted, and only by int against float.
func DiffersByNumberType(wanted *tuple.Pattern, encoded []byte) bool {
	for i, field := range tuple.Fields(encoded, nil) {
		if wanted.Fields[i].Kind.IsNumber() && !field.Kind.IsNumber() {
			return false
		}
	}
	return !wanted.Matches(encoded)
}
