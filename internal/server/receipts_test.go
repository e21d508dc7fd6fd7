package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestANodeSaysThatItIsStillReadingAFrame(t *testing.T) {
	f := start(t, 1)
	c := f.dial(0, nil).greet(wire.AppendFrame([]byte(wire.ClientPreamble), &wire.Hello{Version: wire.Version, Client: 1, Receipts: true}))
	frame := c.frame(wire.Request{Op: wire.OpPing, Body: make([]byte, limits.TupleBytes)})
	go func() {
		for i := range frame {
			if _, err := c.Write(frame[i : i+1]); err != nil { // the test's end closes it
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
	}()
	require.True(t, c.reply().Receipt)
}
