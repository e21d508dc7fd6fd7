package leader_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAnUpdateThatWaitsForRoomHoldsUpNoFinish(t *testing.T) {
	for name, updates := range map[string][2]wire.Update{"on a part": {settingBytes(0, 1000), settingBytes(1, 1)}, "of a new sum": {adding(5, 1, 0), adding(5, 1, 0)}} {
		t.Run(name, func(t *testing.T) {
			w := newWideRig(t, 1, 2)
			w.putRelative(1, 0, []byte{})
			w.putRelative(1, 1, []byte{})
			finish := w.finishing(0, updates[1])
			w.withholdRoom()
			growing := w.at(0, w.updating(updates[0]))
			finished := w.at(0, finish)
			w.pass(3 * time.Second)
			require.Equal(t, command.Done, finished.Outcome.Status)
			require.Equal(t, name == "on a part", growing.Outcome.Status == command.Undecided, "only a finish's own tuple needs no room")

			w.grantRoom()
			require.Equal(t, command.Done, growing.Outcome.Status)
		})
	}
}

// withholdRoom sets a quota under which no room is granted, since shard 2, which the rig lacks, has yet to book.
func (w *wideRig) withholdRoom() {
	w.view = topology.NewView(&catalog.State{
		Shards: 3, ClusterVersion: wire.Version5, Spaces: []catalog.Space{{ID: space, Name: "limited", MaxBytes: 1 << 20}},
	})
	w.host.ListBag = func(uint64, tuple.Signature, func(error)) {}
	w.pass(100 * time.Millisecond)
}

func (w *wideRig) grantRoom() {
	w.at(0, &command.Booking{Shard: 2, Term: 1, Sizes: command.Sizes{{Space: space}}})
	w.pass(2 * time.Second)
}

func settingBytes(key, bytes int) wire.Update {
	return wire.Update{Kind: wire.Set, Pattern: encode("a", key, tuple.Bytes), Operand: encode("a", key, make([]byte, bytes)), Initial: encode("a", key, []byte{})}
}

func TestALargeUpdateNeedsRoomBesideASmallFinish(t *testing.T) {
	for name, sizes := range map[string][]int{"alone": {1000}, "behind a small one": {1, 1000}} {
		t.Run(name, func(t *testing.T) {
			w := newWideRig(t, 1, 2)
			w.putRelative(1, 0, []byte{})
			finish := w.finishing(0, settingBytes(5, 1))
			w.withholdRoom()
			var large *command.Answer
			for _, size := range sizes {
				large = w.at(0, w.updating(settingBytes(5, size)))
			}
			w.at(0, finish)
			w.pass(3 * time.Second)
			require.Equal(t, command.Undecided, large.Outcome.Status)
			w.grantRoom()
			require.Equal(t, command.Done, large.Outcome.Status)
		})
	}
}

func TestAFinishPassesDeferredUpdatesOfAnotherBatchAndThoseKeepTheirOrder(t *testing.T) {
	overlapping := settingBytes(0, 1)
	overlapping.Pattern = encode("a", tuple.Int, tuple.Bytes)
	for name, updates := range map[string][2]wire.Update{
		"a full batch": {settingBytes(0, 600_000), settingBytes(0, 1)}, "an overlapping pattern": {settingBytes(0, 1000), overlapping},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWideRig(t, 1, 2)
			w.putRelative(1, 0, []byte{})
			finish := w.finishing(0, updates[1])
			w.withholdRoom()
			first, second := w.updating(updates[0]), w.updating(overlapping)
			command.RequestOf(second).Client, command.RequestOf(second).Slot = command.RequestOf(first).Client, command.RequestOf(first).Slot+1
			growing, later, finished := w.at(0, first), w.at(0, second), w.at(0, finish)
			w.pass(3 * time.Second)
			require.Equal(t, command.Done, finished.Outcome.Status)
			require.Equal(t, command.Undecided, growing.Outcome.Status)
			require.Equal(t, command.Undecided, later.Outcome.Status)
			w.grantRoom()
			require.Equal(t, command.Done, growing.Outcome.Status)
			require.Equal(t, command.Done, later.Outcome.Status)
		})
	}
}

// Each update is logged while it would not grow, behind an entry that gives it a small match.
func TestAnUpdateNeedsRoomForAMatchThatComesAfterItIsLogged(t *testing.T) {
	for name, race := range map[string]func(w *wideRig) *command.Answer{
		"an update": func(w *wideRig) *command.Answer {
			w.putRelative(0, 5, make([]byte, 1000))
			finish := w.finishing(0, settingBytes(5, 1))
			w.withholdRoom()
			w.shards[0].slow = true
			w.at(0, finish)
			return w.at(0, w.updating(settingBytes(5, 1000)))
		},
		"a round": func(w *wideRig) *command.Answer {
			finish := w.finishing(0, settingBytes(5, 1))
			w.withholdRoom()
			w.shards[1].frozen = true
			w.at(0, finish)
			return w.at(0, w.updating(settingBytes(5, 1000)))
		},
		"a try": func(w *wideRig) *command.Answer {
			w.putRelative(1, 5, make([]byte, 1000))
			finish := w.finishing(0, settingBytes(5, 1))
			w.withholdRoom()
			w.start(0, finish)
			return w.at(0, w.updating(settingBytes(5, 1000)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWideRig(t, 1, 2)
			w.putRelative(1, 0, []byte{})
			large := race(w)
			w.shards[0].slow, w.shards[1].frozen = false, false
			w.pass(3 * time.Second)
			require.Equal(t, command.Undecided, large.Outcome.Status)
			w.grantRoom()
			require.Equal(t, command.Done, large.Outcome.Status)
		})
	}
}

func TestAFinishPassesManyBatchesOfUpdatesWithoutRoom(t *testing.T) {
	for _, c := range []struct {
		name           string
		key, elsewhere int
		status         command.Status
	}{
		{"enlarged", 0, 0, command.Done}, {"created", 5, 0, command.Done},
		{"not enlarged", 0, 2 << 20, command.Refused}, {"not created", 5, 2 << 20, command.Refused},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWideRig(t, 1, 2)
			w.putRelative(1, 0, []byte{})
			w.putRelative(1, 100, []byte{})
			var finishes []command.Command
			for range 10 {
				finishes = append(finishes, w.finishing(0, settingBytes(100, 1)))
			}
			w.withholdRoom()
			var growing []*command.Answer
			for i := range 20 {
				u := settingBytes(c.key, 1000)
				u.Pattern, _ = notation.ParsePattern(nil, fmt.Appendf(nil, `("a", ?int>=%d<%d, ?bytes)`, c.key, 10+i))
				growing = append(growing, w.at(0, w.updating(u)))
			}
			for _, finish := range finishes {
				finished := w.at(0, finish)
				w.pass(80 * time.Millisecond)
				require.Equal(t, command.Done, finished.Outcome.Status)
			}
			for serial := range uint64(30) {
				w.at(0, &command.Booking{Shard: 2, Term: 1, Serial: serial, Sizes: command.Sizes{{Space: space, Bytes: int64(c.elsewhere)}}})
				w.pass(200 * time.Millisecond)
			}
			for _, answer := range growing {
				require.Equal(t, c.status, answer.Outcome.Status)
			}
		})
	}
}

func TestATupleCannotCreepPastAQuota(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.putRelative(0, 0, []byte{})
	w.putRelative(0, 1, 0)
	w.withholdRoom()
	require.Equal(t, command.Undecided, w.at(0, w.updating(settingBytes(0, 8))).Outcome.Status)
	require.Equal(t, command.Done, w.at(0, w.updating(adding(1, 1<<40, 0))).Outcome.Status, "a number needs no room")
}
