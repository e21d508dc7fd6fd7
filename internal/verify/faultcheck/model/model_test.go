package model

import (
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
)

func TestModelTellsRightFromWrong(t *testing.T) {
	a, b, all := Tuple{0, 1}, Tuple{1, 2}, Tuple{Any, Any}
	out := func(t Tuple) Op { return Op{Kind: Out, Operand: t} }
	take := func(t Tuple) Op { return Op{Kind: Take, Pattern: all, Answer: t} }
	none := Op{Kind: Read, Pattern: all, None: true}
	unknownTake := Op{Kind: Take, Pattern: all, Unknown: true}
	claim := Op{Kind: Claim, Pattern: all, N: 1, Answer: a}
	expiry := Op{Kind: Release, N: 1, Unknown: true}
	finish := Op{Kind: Finish, N: 1, Answer: a}
	add := func(sum int64) Op {
		return Op{Kind: Add, Pattern: Tuple{0, Any}, Operand: Tuple{Value: 5}, Answer: Tuple{0, sum}}
	}
	for name, test := range map[string]struct {
		legal bool
		ops   []Op
	}{
		"taken once":                {true, []Op{out(a), take(a), none}},
		"taken twice":               {false, []Op{out(a), take(a), take(a)}},
		"lost":                      {false, []Op{out(a), none}},
		"unknown take won":          {true, []Op{out(a), unknownTake, none}},
		"unknown take lost":         {true, []Op{out(a), unknownTake, take(a)}},
		"unknown take took two":     {false, []Op{out(a), out(b), unknownTake, none}},
		"claim expires":             {true, []Op{out(a), claim, expiry, none, take(a), {Kind: Finish, N: 1, None: true}}},
		"late finish":               {false, []Op{out(a), claim, expiry, take(a), finish}},
		"claim lost with no expiry": {false, []Op{out(a), claim, {Kind: Finish, N: 1, None: true}}},
		"renewed":                   {true, []Op{out(a), claim, {Kind: Renew, N: 1, Answer: a}, none, finish}},
		"renewed after its expiry":  {false, []Op{out(a), claim, expiry, take(a), {Kind: Renew, N: 1, Answer: a}}},
		"added once":                {true, []Op{out(a), add(6), add(11)}},
		"added twice":               {false, []Op{out(a), add(11)}},
		"miscounted":                {false, []Op{out(a), out(b), {Kind: Count, Pattern: all, N: 1}}},
	} {
		var history []Event
		for i, op := range test.ops {
			history = append(history, Event{Op: op, Call: time.Duration(2 * i), Return: time.Duration(2*i + 1)})
		}
		assert.Equal(t, test.legal, Check(history, time.Minute) == porcupine.Ok, name)
		assert.Equal(t, test.legal, explainedByFew(history, time.Minute), name)
	}
}

func TestOnePassProbeIsNotLinearizable(t *testing.T) {
	a, b := Tuple{0, 1}, Tuple{1, 2}
	assert.Equal(t, porcupine.Illegal, Check([]Event{
		{Op: Op{Kind: Out, Operand: a}, Call: 0, Return: 1},
		{Op: Op{Kind: Read, Pattern: Tuple{Any, Any}, None: true}, Call: 2, Return: 9},
		{Op: Op{Kind: Out, Operand: b}, Call: 3, Return: 4},
		{Op: Op{Kind: Take, Pattern: a, Answer: a}, Call: 5, Return: 6},
	}, time.Minute))
}
