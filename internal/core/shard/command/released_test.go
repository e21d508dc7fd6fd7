package command

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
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
	for number, kind := range kinds {
		if kind.empty != nil {
			all[fmt.Sprintf("command %03d", number)] = kind.empty()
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

// oldestRunning is the release whose nodes and libraries may run beside this one. Of earlier ones, only the logs are read.
const oldestRunning = "testdata/messages-0.5.json"

// That release knows these, but sends them only at cluster versions that this one does not serve.
var (
	unsentCommands   = []string{"command 080", "command 125"}
	unsentAnswerKeys = []string{"moved", "stayed"}
)

// asSentNow returns a released message as this release must send it, or nil if it need not know it.
func asSentNow(t *testing.T, path, name string, encoded []byte) []byte {
	var kind Kind
	_, notCommand := fmt.Sscanf(name, "command %d", &kind)
	switch {
	case name == "decision" || notCommand == nil && kind.IsLogged():
	case path < oldestRunning || slices.Contains(unsentCommands, name):
		return nil
	case kind == KindCheckLeader: // Its lists are always empty.
		return msgp.AppendBool(msgp.AppendArrayHeader(msgp.AppendArrayHeader(msgp.AppendArrayHeader(nil, 3), 0), 0), false)
	case name == "answer":
		return withoutKeys(t, encoded, unsentAnswerKeys)
	}
	return encoded
}

func withoutKeys(t *testing.T, encoded []byte, keys []string) []byte {
	var kept []byte
	count, rest, err := msgp.ReadMapHeaderBytes(encoded)
	require.NoError(t, err)
	for len(rest) > 0 {
		key, value, err := msgp.ReadStringBytes(rest)
		require.NoError(t, err)
		next, err := msgp.Skip(value)
		require.NoError(t, err)
		if slices.Contains(keys, key) {
			count--
		} else {
			kept = append(kept, rest[:len(rest)-len(next)]...)
		}
		rest = next
	}
	return append(msgp.AppendMapHeader(nil, count), kept...)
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
			if encoded = asSentNow(t, path, name, encoded); encoded == nil {
				continue
			}
			require.Contains(t, present, name, path)
			_, err := present[name].UnmarshalMsg(encoded)
			require.NoError(t, err, "%s of %s", name, path)
			assert.Equal(t, encoded, wire.Append(nil, present[name]), "%s of %s", name, path)
		}
	}
}
