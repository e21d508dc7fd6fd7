package machine

import (
	"github.com/shardline/shardline/internal/core/shard/command"
)

// handler is how a replica applies one kind of command. A Settle has several outcomes, and so no handler.
type handler struct {
	apply func(*Machine, *command.Logged) command.Outcome
	// isRecorded has the outcome kept for retries, so that the command's request runs once.
	isRecorded bool
}

var handlers [command.Kinds]handler

// The table is filled here because its functions refer to it.
func init() {
	type m = *Machine
	handlers = [command.Kinds]handler{
		command.KindOut:       recorded(m.out),
		command.KindTake:      recorded(m.take),
		command.KindClose:     recorded(m.close),
		command.KindUpdate:    {isRecorded: true, apply: func(m m, c *command.Logged) command.Outcome { return m.Updates.Run(c) }},
		command.KindRenew:     recorded(func(m m, c *command.Renew, _ *command.Pick) command.Outcome { return m.renew(c) }),
		command.KindKeep:      recorded(func(m, *command.Keep, *command.Pick) command.Outcome { return command.Outcome{} }),
		command.KindClaimCopy: recorded(m.claimCopy),
		command.KindGiveWay:   answered(m.giveWay),
		command.KindBreak:     plain(func(m m, c *command.Break) { m.copies.NoteBreak(c.From, m.Stamp) }),

		command.KindAdvance: answered(func(m m, c *command.Advance, d *command.Decision) command.Outcome { return m.Requests.Advance(c, d) }),
		command.KindUndo:    answered(func(m m, c *command.Undo, _ *command.Decision) command.Outcome { return m.Requests.Undo(c) }),
		command.KindAcknowledge: answered(func(m m, c *command.Acknowledge, _ *command.Decision) command.Outcome {
			return m.Requests.Acknowledge(&c.Request)
		}),
		command.KindDeliver: answered(func(m m, c *command.Deliver, _ *command.Decision) command.Outcome {
			return command.Outcome{Status: command.Done, Count: m.deliver(c)}
		}),
		command.KindOvertake: answered(func(m m, c *command.Overtake, _ *command.Decision) command.Outcome {
			return command.Outcome{Status: command.Done, Count: m.overtake(c)}
		}),

		command.KindDelivered: plain(func(m m, c *command.Delivered) { m.Outboxes.Trim(c.To, c.Through) }),
		command.KindAbandon:   plain(func(m m, c *command.Abandon) { m.Moves.Abandon(c) }),
		command.KindExpire:    plain(func(m m, c *command.Expire) { m.expire(c.Charged, c.Orphans) }),
		command.KindElapse:    plain(m.elapse),
		command.KindAssign:    plain(m.assign),
		command.KindPromote:   plain(func(m m, c *command.Promote) { m.Delays.Promote(c) }),
		command.KindMark:      plain(func(m m, c *command.Mark) { m.Probes.AddMark(c) }),
		command.KindOpenView:  plain(func(m m, c *command.OpenView) { m.OpenView(c.Name, true) }),
		command.KindDropView:  plain(func(m m, c *command.DropView) { m.Views.Drop(c.Name) }),
		command.KindSpill:     plain(func(m m, c *command.Spill) { m.Requests.Spill(c) }),
		command.KindForget:    plain(func(m m, c *command.Forget) { m.Requests.Forget(c.Before) }),
		command.KindDrop:      plain(func(m m, c *command.Drop) { m.drop(c.Space) }),
		command.KindIndex:     plain(func(m m, c *command.Index) { m.store.WantIndex(m.Bag(c.Space, c.Area, c.Signature), c.Fields) }),
		command.KindVersion:   plain(m.reachVersion),
		command.KindCountOn:   plain(func(m m, c *command.CountOn) { m.store.CountOn(c.Space, int(c.Bytes)) }),
		command.KindBooking:   plain(m.book),
		command.KindRenumber:  plain(func(m m, c *command.Renumber) { m.Outboxes.Renumber(c) }),

		command.KindResolve: answered(func(m m, c *command.Resolve, d *command.Decision) command.Outcome { return m.Updates.Resolve(c, d) }),
		command.KindTry:     answered(func(m m, c *command.Try, d *command.Decision) command.Outcome { return m.Updates.Try(c, d) }),
		command.KindTried:   answered(func(m m, c *command.Tried, d *command.Decision) command.Outcome { return m.Updates.Tried(c, d) }),
		command.KindPutOff:  plain(func(m m, c *command.PutOff) { m.Updates.PutOff(c) }),
		command.KindArrived: plain(func(m m, c *command.Arrived) { m.Outboxes.Arrived(c) }),

		command.KindConvert:   answered(func(m m, c *command.Convert, d *command.Decision) command.Outcome { return m.Updates.Convert(c, d) }),
		command.KindConverted: plain(func(m m, c *command.Converted) { m.Updates.Converted(c) }),

		command.KindWiden:     answered(func(m m, c *command.Widen, d *command.Decision) command.Outcome { return m.Spans.Widen(c, d) }),
		command.KindEnlist:    plain(func(m m, c *command.Enlist) { m.Spans.Enlist(c) }),
		command.KindUnlist:    plain(func(m m, c *command.Unlist) { m.Spans.Unlist(c) }),
		command.KindObey:      plain(func(m m, c *command.Obey) { m.Spans.Obey(c) }),
		command.KindClosePart: plain(func(m m, c *command.ClosePart) { m.Spans.ClosePart(c) }),
		command.KindRespan:    plain(func(m m, c *command.Respan) { m.Spans.Respan(c) }),
		command.KindRedirect:  answered(func(m m, c *command.Redirect, d *command.Decision) command.Outcome { return m.Requests.Redirect(c, d) }),

		command.KindSetPolicy: plain(func(m m, c *command.SetPolicy) { m.Policies.Set(&c.Policy) }),
		command.KindPause:     plain(func(m m, c *command.Pause) { m.Policies.Pause(c) }),
		command.KindSetCap:    plain(func(m m, c *command.SetCap) { m.Caps.Set(c) }),
		command.KindBarClaims: answered(func(m m, c *command.BarClaims, d *command.Decision) command.Outcome { return m.Caps.BarClaims(c, d) }),
		command.KindTrim:      plain(func(m m, c *command.Trim) { m.Caps.Trim(c) }),

		command.KindPostAccounts: plain(func(m m, c *command.PostAccounts) { m.Bills.Post(c) }),

		command.KindNoteStage: answered(m.noteStage),

		command.KindMarkTaken:   plain(func(m m, c *command.MarkTaken) { m.Groups.MarkTaken(c) }),
		command.KindReportTaken: plain(func(m m, c *command.ReportTaken) { m.Groups.ReportTaken(c) }),
		command.KindRecount:     plain(func(m m, c *command.Recount) { m.Groups.Recount(c) }),

		command.KindBeginTenure: plain(func(m m, c *command.BeginTenure) { m.Tenures.Begin(c) }),
		command.KindBeginPut:    recorded(m.beginPut),
		command.KindPutPiece:    recorded(m.putPiece),
		command.KindSealPut:     recorded(m.sealPut),
		command.KindDeleteValue: recorded(m.deleteValue),
		command.KindDropPieces:  plain(m.dropPieces),
		command.KindEndPuts:     plain(m.endPuts),
		command.KindGiveBack:    plain(m.giveBack),
		command.KindMendValues:  plain(m.mendValues),
	}
}

// recorded is for a client's request that runs once.
func recorded[C command.Command](run func(*Machine, C, *command.Pick) command.Outcome) handler {
	return handler{isRecorded: true, apply: func(m *Machine, logged *command.Logged) command.Outcome {
		return run(m, logged.Command.(C), logged.Pick)
	}}
}

// answered is for a command that has an outcome, and copes with its own repeats.
func answered[C command.Command](run func(*Machine, C, *command.Decision) command.Outcome) handler {
	return handler{apply: func(m *Machine, logged *command.Logged) command.Outcome {
		return run(m, logged.Command.(C), &logged.Decision)
	}}
}

// plain is for a command that always succeeds.
func plain[C command.Command](run func(*Machine, C)) handler {
	return handler{apply: func(m *Machine, logged *command.Logged) command.Outcome {
		run(m, logged.Command.(C))
		return command.Outcome{Status: command.Done}
	}}
}
