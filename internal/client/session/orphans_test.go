package session

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestRequestsThatWereGivenUpKeepNoSlotFromOtherHosts(t *testing.T) {
	config := twoNodes
	config.InProcess = true
	script(t, config, func(t *testing.T, _ *nodes, s *Session, n *node) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		waiting := begin(t.Context(), s, out)
		live := n.expect(wire.OpOut)
		var tries []<-chan outcome
		for range limits.Slots - 1 {
			tries = append(tries, begin(ctx, s, out))
		}
		for _, try := range tries {
			requireCode(t, errcode.OutcomeUnknown, (<-try).err)
		}
		synctest.Wait()
		stuck := n.arrived()

		done := begin(t.Context(), s, wire.Request{Op: wire.OpRd})
		read := n.expect(wire.OpRd)
		for _, old := range stuck {
			if old.Slot == read.Slot {
				n.reply(old, wire.Reply{Code: string(errcode.DiskFull)})
			}
		}
		n.reply(read, wire.Reply{})
		require.NoError(t, (<-done).err)
		n.reply(live, wire.Reply{})
		require.NoError(t, (<-waiting).err)
	})
}
