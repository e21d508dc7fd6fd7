package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/quota"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A write passes the first gate as soon as its growth is known: on arrival if the command says it, and otherwise just before
// it is logged. It holds its room until it has been applied. A refusal is logged, or a late copy of the request could still run.

// admitOnArrival serves a call once its space has room for it.
func (l *leader) admitOnArrival(c *call) {
	if l.quotas.Of(c.Space) == nil || !l.servesPutBack(c) {
		l.admitBySize(c)
	}
}

func (l *leader) admitBySize(c *call) {
	space, bytes := command.SizeOf(c.Command)
	if a := l.quotas.Of(space); a == nil || isRecordOfLoad(c.Command) || l.spendsOrAsks(c, a, bytes) {
		l.run(handlers[c.Kind].serve, c)
	}
}

// isRecordOfLoad reports whether a command is a record of a load that has begun, which no quota holds back.
func isRecordOfLoad(c command.Command) bool {
	out, isOut := c.(*command.Out)
	return isOut && out.Area == wire.Loading && !slices.ContainsFunc(out.Parcel.Runs, func(run command.Run) bool { return beginsLoad.Matches(tuple.FirstRow(run.Tuples)) })
}

var beginsLoad = tuple.MustParsePattern(machine.LoadMarkers.Pattern())

// spendsOrAsks reports whether a write may go on at once. If not, it is served or refused once its ask has an answer.
func (l *leader) spendsOrAsks(c *call, a *quota.Allowance, bytes int64) bool {
	growth := c.Kind.Growth()
	if a.Spend(&c.grant, bytes) || growth != command.ByPieces && l.machine.Requests.Verdict(c.Command).Status != command.Undecided {
		return true // A repeat needs no room.
	}
	c.allowWithdrawal()
	a.Ask(quota.Write{Call: &c.Call, Bytes: bytes, IsStep: growth == command.ByPieces || growth == command.ByMove, Grant: &c.grant, Then: func(refusal string) {
		if refusal == "" {
			l.run(handlers[c.Kind].serve, c)
		} else {
			l.refuseWrite(c, refusal)
		}
	}})
	return false
}

func (l *leader) refuseWrite(c *call, refusal string) {
	if out, isOut := c.Command.(*command.Out); isOut && out.Attempt > 0 && out.Parcel.Shard != l.shard { // Its bag's home refuses it.
		l.match.ProposeEnding(&c.matching, command.Missed)
		return
	}
	if ship, isShip := c.Command.(*command.Ship); isShip { // It may have nothing left to move.
		c.refusal = refusal
		l.serveShip(c, ship)
		return
	}
	c.refuse(command.OverQuota, refusal)
	l.propose(c)
}

// refuse has a call log this ending in place of its command. Its caller gets the text, which is not logged.
func (c *call) refuse(ending command.Status, text string) {
	c.Become(&command.Close{Request: *c.Request(), Ending: ending})
	c.refusal = text
}

// admitsToLog sees a call that is about to be logged, and may change it. It reports false if the call must wait for room instead.
func (l *leader) admitsToLog(c *call) bool {
	if c.ShippingRefusal() != "" && c.Pick != nil { // It is a move that has found a match for a full space.
		l.match.DropPick(&c.matching)
		c.refuse(command.OverQuota, c.ShippingRefusal())
	}
	if take, isTake := c.Command.(*command.Take); isTake && c.IsShipping() && c.Pick != nil {
		a := l.quotas.Of(take.Move.Space)
		return a == nil || l.admitsShipment(c, a)
	}
	switch a := l.quotas.Of(c.Space); {
	case a == nil:
	case c.Kind.Growth() == command.ByMatch:
		return l.admitsUpdates(c, a)
	case c.Kind.Growth() == command.ByEnding:
		l.admitSaves(c, a)
	}
	return true
}

// noteGrowth follows each call that is applied while some space has a quota.
func (l *leader) noteGrowth(c *call, outcome *command.Outcome) {
	switch asked := c.Command.(type) {
	case *command.Out:
		if c.grant.IsHeld() {
			l.quotas.Of(c.Space).NoteGroups(asked, outcome.Receipts)
		}
	case *command.Take:
		if asked.Move != nil && outcome.Status == command.Done {
			l.quotas.Of(asked.Move.Space).NoteMove(outcome.Receipts)
		}
	case *command.Deliver:
		for i := range asked.Messages {
			l.quotas.Of(asked.Messages[i].Space).NoteChange()
		}
	}
	if !c.IsShipping() || outcome.Status != command.Undecided { // A shipment that was only announced keeps its room.
		c.grant.Release()
	}
	l.quotas.Of(command.OwnSpace(c.Space)).NoteChange()
}

// explainRefusal names the quota or the tag in an outcome, of which the replicas know only the code.
func (c *call) explainRefusal(outcome *command.Outcome) {
	if code := errcode.Code(outcome.Code); c.refusal != "" && (code == errcode.DiskFull || code == errcode.WrongTag) {
		outcome.Message, outcome.IsForQuota = c.refusal, code == errcode.DiskFull
	}
}
