package command

import (
	"encoding/hex"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

func oneOfEachInVersion1() []Command {
	request := Request{1, 2, 3, 4, 5, 6, "name", 7}
	query, bytes := Query{8, wire.Parked, []byte{9}}, []byte{10, 11}
	update := wire.Update{Kind: wire.Add, Pattern: bytes, Field: 1, Operand: bytes}
	parcel, messages := Parcel{12, []Run{{Count: 13, Tuples: bytes}}, []wire.Update{update}, nil}, []Message{{Shard: 14, Space: 15, Parcel: bytes}}
	finish := SettleOne(request, wire.EndFinish, 16, "")
	finish.Local, finish.Messages, finish.Pattern, finish.Lease.Tries, finish.WantStock = []Message{Seal(1, &parcel)}, messages, bytes, 17, true
	finish.Requests[0].Max = 1
	return []Command{
		&Out{request, wire.Loading, parcel}, &Take{request, wire.Parked, bytes, 18, Once, &wire.Lease{Millis: 19}, true, 20, nil, false},
		&Update{request, update}, finish, SettleOne(request, wire.EndRelease, 21, ""), SettleOne(request, wire.EndFail, 22, "why"),
		&Renew{request, 23, false}, &Close{request, None}, &Advance{request, 24, None}, &Deliver{25, 26, messages},
		&Delivered{27, 28}, &Expire{Charged: []uint64{29}}, &Keep{request}, &Forget{30}, &Drop{31}, &Mark{query, 32},
		&Acknowledge{request}, &Index{33, wire.Parked, bytes, 34}, &Version{2},
		&Read{query, Probe, false}, &Watch{query, true, false}, &Watch{query, false, true}, &Recheck{35, 36}, &Reserve{query},
		&Decline{37}, &Count{query, bytes}, &Scan{query, bytes, 38, true}, &CheckLeader{}, &Home{request}, &Inspect{},
	}
}

func TestACallProvesItsVersionAndEndsWhereItShould(t *testing.T) {
	for _, c := range oneOfEachInVersion1() {
		call := Append(nil, c, wire.Version3)
		require.EqualValues(t, wire.Version3, VersionOf(call))
		decoded, rest, err := Decode(append(call, 42))
		require.NoError(t, err)
		require.Equal(t, []byte{42}, rest)
		require.Equal(t, call, Append(nil, decoded, wire.Version3), "%T", c)
	}
}

// The file has a line for each logged command, as version 1 encodes it.
func TestALoggedCommandMeansTheSameInVersion1(t *testing.T) {
	text, err := os.ReadFile("testdata/version1.hex")
	require.NoError(t, err)
	commands := slices.DeleteFunc(oneOfEachInVersion1(), func(c Command) bool { return !c.Kind().IsLogged() })
	lines := strings.Fields(string(text))
	require.Len(t, lines, len(commands))
	decision := Decision{Pick: &Pick{[]byte{1}, []Span{{2, 3}}, 4, 5, 6, 0, nil}, DiskFull: true, SearchHints: []SearchHint{{7, []byte{8}, 9, 10, 0}}}
	for i, c := range commands {
		old, err := hex.DecodeString(lines[i])
		require.NoError(t, err)
		for _, entry := range [][]byte{old, AppendLogged(nil, &Logged{c, decision}, Append(nil, c, wire.Version3))} {
			var logged Logged
			rest, err := new(Decoder).Next(&logged, entry)
			require.NoError(t, err)
			require.Empty(t, rest)
			require.Equal(t, appendArray(nil, c), appendArray(nil, logged.Command), "%T", c)
			require.Equal(t, decision, logged.Decision)
		}
	}
}

func TestADecoderKeepsNothingOfTheCommandBefore(t *testing.T) {
	swap := wire.Update{Kind: wire.Swap, Pattern: []byte{1}, Field: 2, Operand: []byte{3}, Expected: []byte{4}, Initial: []byte{5}}
	add := wire.Update{Kind: wire.Add, Pattern: []byte{1}, Operand: []byte{3}}
	lease := wire.Lease{Millis: 1, Detached: true, Shared: true, Ahead: true, MaxAgeMillis: 2, Tries: 3}
	var (
		decoder Decoder
		decoded Logged
	)
	for _, c := range []Logged{
		{&Take{Lease: &lease}, Decision{Pick: &Pick{From: 1}, DiskFull: true, Deferred: 1}}, {Command: &Take{Lease: &wire.Lease{}}}, {Command: &Take{}},
		{Command: &Update{Update: swap}}, {Command: &Update{Update: add}},
		{Command: &Settle{Lease: lease}}, {Command: &Settle{}},
		{Command: &Out{Parcel: Parcel{Updates: []wire.Update{swap}}}}, {Command: &Out{Parcel: Parcel{Updates: []wire.Update{add}}}},
	} {
		entry := AppendLogged(nil, &c, nil)
		_, err := decoder.Next(&decoded, entry)
		require.NoError(t, err)
		require.Equal(t, entry, AppendLogged(nil, &decoded, nil))
	}
}

// fill gives a value one of each pointer and item. Its numbers, texts and flags are n, or else empty.
func fill(v reflect.Value, n int) {
	switch {
	case !v.CanSet():
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), n)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), n)
		}
	case v.Kind() == reflect.Slice && (n > 0 || v.Type().Elem().Kind() != reflect.Uint8):
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0), n)
	case v.Kind() == reflect.String:
		v.SetString("x"[:n])
	case v.Kind() == reflect.Bool:
		v.SetBool(n > 0)
	case v.CanInt() || v.CanUint() || v.CanFloat():
		v.Set(reflect.ValueOf(n).Convert(v.Type()))
	}
}

func TestNoKindOfCommandKeepsAFieldOfTheOneBefore(t *testing.T) {
	var decoder Decoder
	for number, kind := range kinds {
		for n := 1; n >= 0 && kind.empty != nil && Kind(number).IsLogged(); n-- {
			c := kind.empty()
			fill(reflect.ValueOf(c).Elem(), n)
			entry := AppendLogged(nil, &Logged{Command: c}, nil)
			var decoded Logged
			_, err := decoder.Next(&decoded, entry)
			require.NoError(t, err, "%T", c)
			assert.Equal(t, entry, AppendLogged(nil, &decoded, nil), "%T needs a case in forgetOptions", c)
		}
	}
}

// highKind stands for a command whose kind does not fit in one byte of MessagePack.
type highKind struct {
	Drop
	kind Kind
}

func (c *highKind) Kind() Kind { return c.kind }

func TestEveryFreeKindCanBeSentAndThoseOfTheLogCanBeReplayed(t *testing.T) {
	loggable := 0
	for number := 128; number < Kinds; number++ {
		kind := Kind(number)
		if kinds[kind].empty != nil || kind == prefixSaves || kind == prefixAfresh || kind == prefixProven {
			continue
		}
		kinds[kind].empty = func() Command { return &highKind{kind: kind} }
		t.Cleanup(func() { kinds[kind].empty = nil })
		sent := &highKind{Drop{7}, kind}
		call := Append(nil, sent, wire.Version6)
		received, _, err := Decode(call)
		require.NoError(t, err)
		require.Equal(t, sent, received)

		var logged Logged
		_, err = new(Decoder).Next(&logged, AppendLogged(nil, &Logged{Command: sent}, call))
		if require.Equal(t, kind.IsLogged(), err == nil, "kind %d: %v", kind, err); err == nil {
			require.Equal(t, sent, logged.Command)
			loggable++
		}
	}
	require.Positive(t, loggable)
}
