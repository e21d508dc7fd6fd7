package command

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/wire"
)

type message interface {
	msgp.Marshaler
	msgp.Unmarshaler
}

// emptyMessages has all that passes between clients, gateways and shards, and all that shards log.
func emptyMessages() map[string]message {
	all := map[string]message{
		"hello": new(wire.Hello), "welcome": new(wire.Welcome), "request": new(wire.Request), "reply": new(wire.Reply),
		"answer": new(Answer), "decision": new(Decision),
	}
	for kind := byte(1); kind <= math.MaxInt8; kind++ {
		if c, _, _ := Decode([]byte{kind}); c != nil {
			all[fmt.Sprintf("command %03d", kind)] = c
		}
	}
	return all
}

// number gives each field of a message another value.
func number(v reflect.Value, last *uint64, depth int) {
	*last = *last%100 + 1
	switch kind := v.Kind(); {
	case !v.CanSet() || depth == 0: // Some messages can hold themselves.
	case v.CanUint():
		v.SetUint(*last)
	case v.CanInt():
		v.SetInt(int64(*last))
	case v.CanFloat():
		v.SetFloat(float64(*last))
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.String:
		v.SetString(fmt.Sprint(*last))
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		number(v.Elem(), last, depth-1)
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		number(v.Index(0), last, depth-1)
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if v.Type().Field(i).Tag.Get("msg") != "-" {
				number(v.Field(i), last, depth-1)
			}
		}
	}
}

// At a release, SAVE_MESSAGES=testdata/messages-RELEASE.json adds its file. No such file ever changes.
func TestTheMessagesOfEachReleaseKeepTheirBytes(t *testing.T) {
	if path := os.Getenv("SAVE_MESSAGES"); path != "" {
		encoded := map[string][]byte{}
		for name, m := range emptyMessages() {
			number(reflect.ValueOf(m).Elem(), new(uint64), 10)
			encoded[name] = wire.Append(nil, m)
		}
		text, err := json.MarshalIndent(encoded, "", " ")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append(text, '\n'), 0o600))
	}
	paths, _ := filepath.Glob("testdata/messages-*.json") // The pattern is sound.
	require.NotEmpty(t, paths)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		var released map[string][]byte
		require.NoError(t, json.Unmarshal(text, &released))
		present := emptyMessages()
		for name, encoded := range released {
			require.Contains(t, present, name, path)
			_, err := present[name].UnmarshalMsg(encoded)
			require.NoError(t, err, "%s of %s", name, path)
			assert.Equal(t, encoded, wire.Append(nil, present[name]), "%s of %s", name, path)
		}
	}
}
