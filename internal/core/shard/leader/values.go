package leader

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A leader reads large values, gives up the puts whose clients are silent, and has the pieces of doomed
// values dropped. It keeps nothing that the next leader cannot start again. See machine/puts.go.

const idlePutCheck = time.Second

var mostDropping, valuesPerPage = threshold.Of(64, 2), threshold.Of(512, 2)

type values struct {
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
}

func newValues() values {
	return values{heardAt: map[uint64]time.Duration{}, dropping: map[uint64][]*link.Call{}, roomWaits: map[uint64]*roomWait{}}
}

func (l *leader) serveTouchPut(c *call, asked *command.TouchPut) {
	if l.machine.IsOpenPut(asked.Space, asked.Serial) {
		l.values.heardAt[asked.Serial] = l.now()
	}
	c.Answer(command.Outcome{Status: command.Done})
}

func (l *leader) tickValues() {
	v := &l.values
	if l.now() >= v.nextCheck {
		v.nextCheck = l.now() + idlePutCheck
		l.findIdlePuts()
		l.forgetRoomWaits()
	}
	if len(v.ends.Idle)+len(v.ends.Dropped) > 0 {
		l.proposeOwn(new(v.ends))
		v.ends = command.EndPuts{}
	}
	for drop, spread := range l.machine.DoomedValues {
		if len(v.dropping) >= mostDropping || l.term.Links.View() == nil {
			break
		} else if v.dropping[drop.ID.Serial] == nil {
			l.startDropping(&drop, spread)
		}
	}
}

func (l *leader) findIdlePuts() {
	v, now := &l.values, l.now()
	heardAt := make(map[uint64]time.Duration, len(v.heardAt))
	for serial := range l.machine.OpenPuts() {
		switch at, isKnown := v.heardAt[serial]; {
		case !isKnown:
			heardAt[serial] = now
		case now-at < limits.PutIdle:
			heardAt[serial] = at
		default:
			v.ends.Idle = append(v.ends.Idle, serial)
		}
	}
	v.heardAt = heardAt
	slices.Sort(v.ends.Idle)
}

func (l *leader) startDropping(drop *command.DropPieces, spread uint32) {
	v, serial, shards := &l.values, drop.ID.Serial, l.term.Links.View().Shards
	pending := min(spread, shards)
	for place := range pending {
		v.dropping[serial] = append(v.dropping[serial], l.term.Links.Call(drop.ID.ShardOf(place, shards), drop, func(*command.Answer) {
			if pending--; pending == 0 {
				v.ends.Dropped = append(v.ends.Dropped, serial)
			}
		}))
	}
}

func (l *leader) putsEnded(c *call, _ result) {
	for _, serial := range c.Command.(*command.EndPuts).Dropped {
		delete(l.values.dropping, serial)
	}
}

func (l *leader) stopDropping() {
	for _, serial := range slices.Sorted(maps.Keys(l.values.dropping)) {
		for _, call := range l.values.dropping[serial] {
			l.term.Links.Withdraw(call, nil)
		}
	}
}

func (l *leader) getPiece(c *call, asked *command.GetPiece) {
	if asked.Value.Piece > 0 {
		l.sendPiece(c, &asked.Value)
		return
	}
	l.withRecord(c, machine.ValueKey(asked.Value.Serial), func(record []byte) {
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

func (l *leader) sendPiece(c *call, of *wire.Value) {
	l.withRecord(c, machine.PieceKey(command.IDOf(of), of.Piece), func(record []byte) {
		l.withRecord(c, machine.BytesKey(record), func(piece []byte) {
			l.term.QueueCopy(func() {
				l.term.SpendOnCopy(1, len(piece))
				c.Answer(command.Outcome{Status: command.Done, Tuples: piece})
			})
		})
	})
}

// withRecord goes on with one of a value's records, or refuses the call if there is none.
func (l *leader) withRecord(c *call, key string, found func(record []byte)) {
	l.store.GetLater(c.Space, key, func(record []byte) {
		switch {
		case l.term.Deposed:
		case record == nil:
			c.Answer(command.NoValue())
		default:
			found(record)
		}
	})
}

func (l *leader) listValues(c *call, asked *command.ListValues) {
	l.term.QueueSearch(func() {
		records := l.machine.StoredValues(asked.Space, asked.From, valuesPerPage)
		l.term.Spend(len(records))
		c.Reply(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Body: records})
	})
}
