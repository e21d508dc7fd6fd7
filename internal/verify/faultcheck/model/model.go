// Package model says what a tuple space is, for Porcupine to check histories against.
package model

import (
	"cmp"
	"slices"
)

// Tuple is a key, which decides the shard, and a value. As a pattern, either may be Any.
type Tuple struct{ Key, Value int64 }

// Any is the wildcard.
const Any = -1

func (p Tuple) matches(t Tuple) bool {
	return (p.Key == Any || p.Key == t.Key) && (p.Value == Any || p.Value == t.Value)
}

// Kind is what an operation does.
type Kind string

// The kinds. An operation that surely changed nothing is left out of a history.
const (
	Out     Kind = "out"      // stores Operand
	Take    Kind = "take"     // removes a match
	Read    Kind = "read"     // sees a match
	Count   Kind = "count"    // sees N matches
	Add     Kind = "add"      // adds Operand's value to a match
	KeepMax Kind = "keep-max" // replaces a match with Operand if that is higher
	Swap    Kind = "swap"     // replaces a match with Operand if its value is N
	Claim   Kind = "claim"    // holds a match under the number N
	Finish  Kind = "finish"   // ends claim N; its effects are Outs of their own
	Release Kind = "release"  // ends claim N and frees its tuple, as expiry does too
	Renew   Kind = "renew"    // sees that claim N stands
)

// Op is one request and its answer.
type Op struct {
	Kind             Kind
	Pattern, Operand Tuple
	N                int64
	Answer           Tuple
	// None says that there was no match, or that the claim was lost.
	None bool
	// Unknown says that there was no answer: the operation happened once, or not at all.
	Unknown bool
}

// entry is a tuple, free if claim is 0. A state is a sorted list of them.
type entry struct {
	Tuple
	claim int64
}

// step returns each state that op can leave s in. None means that op was impossible.
func step(s []entry, op Op) (next [][]entry) {
	var targets []int
	for i, e := range s {
		if op.Kind == Finish || op.Kind == Release || op.Kind == Renew {
			if e.claim == op.N {
				targets = append(targets, i)
			}
		} else if e.claim == 0 && op.Pattern.matches(e.Tuple) {
			targets = append(targets, i)
		}
	}
	if op.Unknown || op.None && len(targets) == 0 || op.Kind == Count && int64(len(targets)) == op.N {
		next = append(next, s)
	}
	if op.Kind == Out {
		return append(next, replace(s, 0, 0, entry{Tuple: op.Operand}))
	}
	if op.None || op.Kind == Count {
		return next
	}
	for _, i := range targets {
		after := entry{Tuple: s[i].Tuple}
		switch {
		case op.Kind == Claim, op.Kind == Renew:
			after.claim = op.N
		case op.Kind == Add:
			after.Value += op.Operand.Value
		case op.Kind == KeepMax && op.Operand.Value > after.Value, op.Kind == Swap && after.Value == op.N:
			after.Tuple = op.Operand
		}
		switch {
		case !op.Unknown && after.Tuple != op.Answer:
		case op.Kind == Take || op.Kind == Finish:
			next = append(next, replace(s, i, i+1))
		default:
			next = append(next, replace(s, i, i+1, after))
		}
	}
	return next
}

func replace(s []entry, from, to int, with ...entry) []entry {
	s = slices.Concat(s[:from], with, s[to:])
	slices.SortFunc(s, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Value, b.Value), cmp.Compare(a.claim, b.claim))
	})
	return s
}
