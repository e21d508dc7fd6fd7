package values

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// After a recovery, a value may lack pieces, and pieces may lack their value. So each shard takes these steps:
//
//  1. It puts up the fence of every home that may send it pieces, so none of a forgotten put arrives any more.
//  2. It deletes each of its own values of which some shard lacks a piece.
//  3. It drops each piece whose home does not know its value.
//
// Both findings are final. A value is sealed only after its pieces were confirmed, and a piece is sent only after its
// put was. A shard that does not answer is waited for. Only the end is logged, so the next leader starts again.

var valuesPerCheck = threshold.Of(128, 2)

type mending struct {
	l *Leader
	// base is the generation's, as in command.Respan.
	base   uint64
	shards uint32
	// spaces are still to be compared, and the first is under way.
	spaces []uint64
	calls  []*link.Call
}

// mendingCall is a command and its shard.
type mendingCall struct {
	shard   uint32
	command command.Command
}

func (l *Leader) tickMending() {
	base, view := l.Machine.Spans.Respanned(), l.Links.View()
	if base == l.Machine.ValuesMended() || l.mending != nil && l.mending.base == base || view == nil {
		return
	}
	l.stopMending()
	l.mending = &mending{l: l, base: base, shards: view.Shards}
	l.mending.fence()
}

func (l *Leader) stopMending() {
	if l.mending != nil {
		for _, call := range l.mending.calls {
			l.Links.Withdraw(call, nil)
		}
	}
	l.mending = nil
}

// ask makes all the calls at once, and gives next their answers in the same order. Only Serials and Count are kept of those.
func (m *mending) ask(calls []mendingCall, next func(answers []*command.Answer)) {
	answers, pending := make([]*command.Answer, len(calls)), len(calls)+1
	arrive := func() {
		if pending--; pending > 0 {
			return
		}
		m.l.QueueSearch(func() {
			if m.l.mending == m {
				next(answers)
			}
		})
	}
	m.calls = nil
	for i, c := range calls {
		m.calls = append(m.calls, m.l.Links.Call(c.shard, c.command, func(a *command.Answer) {
			answers[i] = command.WithSerials(a.Serials())
			answers[i].Outcome.Count = a.Outcome.Count
			arrive()
		}))
	}
	arrive()
}

func (m *mending) own(c command.Command) mendingCall { return mendingCall{m.l.Shard, c} }

func (m *mending) fence() {
	var checks, fences []mendingCall
	for back := range min(m.shards, limits.ValueShards) {
		checks = append(checks, mendingCall{(m.l.Shard + m.shards - back) % m.shards, &command.CheckValues{}})
	}
	m.ask(checks, func(answers []*command.Answer) {
		for i, a := range answers {
			fences = append(fences, m.own(&command.DropPieces{ID: command.ValueID{Home: checks[i].shard}, Floor: a.Outcome.Count}))
		}
		m.ask(fences, func([]*command.Answer) {
			m.spaces = m.l.Machine.SpacesWithValues()
			m.beginSpace()
		})
	})
}

// beginSpace starts with the sealed values, since they may become stored ones meanwhile.
func (m *mending) beginSpace() {
	if len(m.spaces) == 0 {
		m.l.ProposeOwn(&command.MendValues{Base: m.base})
		return
	}
	m.checkValues(m.l.Machine.SealedValues(m.spaces[0]), 0)
}

// checkValues goes through the sealed values, and then through the stored ones from a serial on.
func (m *mending) checkValues(sealed []wire.Value, from uint64) {
	space, page := m.spaces[0], sealed[:min(len(sealed), valuesPerCheck)]
	if sealed = sealed[len(page):]; len(page) == 0 {
		if page = m.l.Machine.ValuesFrom(space, from, valuesPerCheck); len(page) == 0 {
			m.checkPieces(command.ValueID{})
			return
		}
		from = page[len(page)-1].Serial + 1
	}
	m.l.Spend(len(page))
	m.ask(m.pieceChecks(space, page), func(answers []*command.Answer) {
		var deletions []mendingCall
		for _, a := range answers {
			if broken := a.Serials(); len(broken) > 0 {
				deletions = append(deletions, m.own(&command.MendValues{Space: space, Broken: broken}))
			}
		}
		m.ask(deletions, func([]*command.Answer) { m.checkValues(sealed, from) })
	})
}

// pieceChecks leaves out the values of one piece, which has shared their home's fate.
func (m *mending) pieceChecks(space uint64, values []wire.Value) (checks []mendingCall) {
	wanted := map[uint32][]command.PieceCount{}
	for _, v := range values {
		pieces, counts := uint32(command.IDOf(&v).Pieces(v.Size)), map[uint32]uint32{}
		if pieces <= 1 {
			continue
		}
		for place := range min(pieces, limits.ValueShards) {
			counts[command.IDOf(&v).ShardOf(place, m.shards)] += 1 + (pieces-1-place)/limits.ValueShards
		}
		for shard, count := range counts {
			wanted[shard] = append(wanted[shard], command.PieceCount{Serial: v.Serial, Pieces: count})
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(wanted)) {
		checks = append(checks, mendingCall{shard, &command.CheckPieces{Space: space, Home: m.l.Shard, Values: wanted[shard]}})
	}
	return checks
}

// checkPieces goes through the pieces of the values after this one, and then on to the next space.
func (m *mending) checkPieces(after command.ValueID) {
	space := m.spaces[0]
	page := m.l.Machine.ValuesWithPieces(space, after, valuesPerCheck)
	if len(page) == 0 {
		m.spaces = m.spaces[1:]
		m.beginSpace()
		return
	}
	m.l.Spend(len(page))
	serials := map[uint32][]uint64{}
	for _, id := range page {
		serials[id.Home] = append(serials[id.Home], id.Serial)
	}
	var checks, drops []mendingCall
	for _, home := range slices.Sorted(maps.Keys(serials)) {
		checks = append(checks, mendingCall{home, &command.CheckValues{Space: space, Serials: serials[home]}})
	}
	m.ask(checks, func(answers []*command.Answer) {
		for i, a := range answers {
			for _, serial := range a.Serials() {
				drops = append(drops, m.own(&command.DropPieces{Space: space, ID: command.ValueID{Home: checks[i].shard, Serial: serial}}))
			}
		}
		m.ask(drops, func([]*command.Answer) { m.checkPieces(page[len(page)-1]) })
	})
}

// acceptCheck has the answer wait for this shard's own Respan.
func (l *Leader) acceptCheck(c *kernel.Call) {
	l.needs.FollowRecovery()
	l.Confirm(c)
}

// serveSealPut lets no seal overtake the Respan that gives its put up.
func (l *Leader) serveSealPut(c *kernel.Call) {
	l.needs.FollowRecovery()
	l.Propose(c)
}

func (l *Leader) answerCheckPieces(c *kernel.Call, asked *command.CheckPieces) {
	l.answerCheck(c, len(asked.Values), func(i int) (uint64, bool) {
		v := asked.Values[i]
		return v.Serial, l.Machine.CountPieces(asked.Space, command.ValueID{Home: asked.Home, Serial: v.Serial}) < v.Pieces
	})
}

func (l *Leader) answerCheckValues(c *kernel.Call, asked *command.CheckValues) {
	l.answerCheck(c, len(asked.Serials), func(i int) (uint64, bool) {
		return asked.Serials[i], !l.Machine.KnowsValue(asked.Space, asked.Serials[i])
	})
}

// answerCheck says nothing if the store has failed, since all then seems to be missing.
func (l *Leader) answerCheck(c *kernel.Call, count int, look func(i int) (serial uint64, isMissing bool)) {
	l.QueueSearch(func() {
		l.Spend(count)
		var missing []uint64
		for i := range count {
			if serial, isMissing := look(i); isMissing {
				missing = append(missing, serial)
			}
		}
		answer := command.WithSerials(missing)
		if answer.Outcome.Count = l.Machine.PieceFloor(); !l.Machine.Failed() {
			c.Reply(answer)
		}
	})
}
