package values

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A leader reads large values, gives up the puts whose clients are silent, and has the pieces of doomed
// values dropped. It keeps nothing that the next leader cannot start again. See machine/puts.go.

const idlePutCheck = time.Second

var mostDropping = threshold.Of(64, 2)

// mostEnding bounds the idle puts that end in one tick, since each has pieces to delete.
var mostEnding = threshold.Of(256, 2)

// Leader is a term's work on large values.
type Leader struct {
	*kernel.Term
	needs Needs

	// held are the pieces that wait for room in the log, oldest first.
	held []*kernel.Call
	// heardAt is when each open put last gave a sign of life, or was first seen.
	heardAt   map[uint64]time.Duration
	nextCheck time.Duration
	// dropping has the calls for each doomed value that is being dropped, until it is forgotten.
	dropping map[uint64][]*link.Call
	// ends is the next to propose.
	ends command.EndPuts
	// roomWaits has the jobs that have values on a full disk, by their claims.
	roomWaits map[uint64]*roomWait
	// ration is nil unless jobs have lately been taken back for their values.
	ration *ration
	// mending is nil unless this leader has begun to compare values after a recovery.
	mending *mending
}

func (l *Leader) serveTouchPut(c *kernel.Call, asked *command.TouchPut) {
	if l.Machine.IsOpenPut(asked.Space, asked.Serial) {
		l.heardAt[asked.Serial] = l.Now()
	}
	c.Answer(command.Outcome{Status: command.Done})
}

func (l *Leader) tickValues() {
	if l.Now() >= l.nextCheck {
		l.nextCheck = l.Now() + idlePutCheck
		l.findIdlePuts()
		l.forgetRoomWaits()
	}
	if len(l.ends.Idle)+len(l.ends.Dropped) > 0 {
		some := min(len(l.ends.Idle), mostEnding)
		l.ProposeOwn(&command.EndPuts{Idle: l.ends.Idle[:some:some], Dropped: l.ends.Dropped})
		l.ends = command.EndPuts{Idle: l.ends.Idle[some:]}
	}
	for drop, spread := range l.Machine.DoomedValues {
		if len(l.dropping) >= mostDropping || l.Links.View() == nil {
			break
		} else if l.dropping[drop.ID.Serial] == nil {
			l.startDropping(&drop, spread)
		}
	}
}

func (l *Leader) findIdlePuts() {
	now := l.Now()
	heardAt := make(map[uint64]time.Duration, len(l.heardAt))
	for serial := range l.Machine.OpenPuts() {
		switch at, isKnown := l.heardAt[serial]; {
		case !isKnown:
			heardAt[serial] = now
		case now-at < limits.PutIdle:
			heardAt[serial] = at
		default:
			l.ends.Idle = append(l.ends.Idle, serial)
		}
	}
	l.heardAt = heardAt
	slices.Sort(l.ends.Idle)
}

func (l *Leader) startDropping(drop *command.DropPieces, spread uint32) {
	serial, shards := drop.ID.Serial, drop.ID.ShardsOf(spread, l.Links.View().Shards)
	pending := len(shards)
	for _, shard := range shards {
		l.dropping[serial] = append(l.dropping[serial], l.Links.Call(shard, drop, func(*command.Answer) {
			if pending--; pending == 0 {
				l.ends.Dropped = append(l.ends.Dropped, serial)
			}
		}))
	}
}

func (l *Leader) putsEnded(c *kernel.Call, _ command.Outcome) {
	for _, serial := range c.Command.(*command.EndPuts).Dropped {
		delete(l.dropping, serial)
	}
}

func (l *Leader) stopDropping() {
	for _, serial := range slices.Sorted(maps.Keys(l.dropping)) {
		for _, call := range l.dropping[serial] {
			l.Links.Withdraw(call, nil)
		}
	}
}

func (l *Leader) getPiece(c *kernel.Call, asked *command.GetPiece) {
	if asked.Value.Piece > 0 {
		l.sendPiece(c, &asked.Value)
		return
	}
	l.WithRecord(c, machine.ValueKey(asked.Value.Serial), func(record []byte) {
		var stored wire.Value
		switch _, err := stored.UnmarshalMsg(record); {
		case err != nil || stored.Size != asked.Value.Size || !bytes.Equal(stored.Hash, asked.Value.Hash):
			c.Answer(command.NoValue())
		case asked.OnlyChecks:
			c.Answer(command.Outcome{Status: command.Done})
		default:
			l.sendPiece(c, &asked.Value)
		}
	})
}

func (l *Leader) sendPiece(c *kernel.Call, of *wire.Value) {
	l.WithRecord(c, machine.PieceKey(command.IDOf(of), of.Piece), func(record []byte) {
		l.WithRecord(c, machine.BytesKey(record), func(piece []byte) {
			l.QueueCopy(func() {
				l.SpendOnCopy(1, len(piece))
				c.Answer(command.Outcome{Status: command.Done, Tuples: piece})
			})
		})
	})
}

// WithRecord goes on with one of a value's records, or refuses the call if there is none.
func (l *Leader) WithRecord(c *kernel.Call, key string, found func(record []byte)) {
	l.Store.GetLater(c.Space, key, func(record []byte) {
		switch {
		case l.Deposed:
		case record == nil:
			c.Answer(command.NoValue())
		default:
			found(record)
		}
	})
}

func (l *Leader) listValues(c *kernel.Call, asked *command.ListValues) {
	l.QueueSearch(func() {
		records := l.Machine.StoredValues(asked.Space, asked.From, command.ValuesPerPage)
		l.Spend(len(records))
		c.Reply(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Body: records})
	})
}

func (l *Leader) withholdPiece(c *kernel.Call) { c.RefuseForRoom() }
