package machine

import "github.com/shardline/shardline/internal/core/shard/command"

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
		command.KindUpdate:    {isRecorded: true, apply: m.runUpdate},
		command.KindRenew:     recorded(func(m m, c *command.Renew, _ *command.Pick) command.Outcome { return m.renew(c) }),
		command.KindClaimCopy: recorded(m.claimCopy),
		command.KindKeep:      recorded(func(m, *command.Keep, *command.Pick) command.Outcome { return command.Outcome{} }),

		command.KindAdvance: answered(m.advance),
		command.KindUndo:    answered(func(m m, c *command.Undo, _ *command.Decision) command.Outcome { return m.undo(c) }),
		command.KindAcknowledge: answered(func(m m, c *command.Acknowledge, _ *command.Decision) command.Outcome {
			return m.acknowledge(&c.Request)
		}),
		command.KindDeliver: answered(func(m m, c *command.Deliver, _ *command.Decision) command.Outcome {
			return command.Outcome{Status: command.Done, Count: m.deliver(c)}
		}),

		command.KindDelivered: plain(func(m m, c *command.Delivered) { m.trimOutbox(c.To, c.Through) }),
		command.KindAbandon:   plain(m.abandon),
		command.KindExpire:    plain(func(m m, c *command.Expire) { m.expire(c.Charged, c.Orphans) }),
		command.KindElapse:    plain(m.elapse),
		command.KindAssign:    plain(m.assign),
		command.KindPromote:   plain(m.promote),
		command.KindMark:      plain(m.addMark),
		command.KindOpenView:  plain(func(m m, c *command.OpenView) { m.OpenView(c.Name, true) }),
		command.KindDropView:  plain(func(m m, c *command.DropView) { m.Views.Drop(c.Name) }),
		command.KindSpill:     plain(m.spill),
		command.KindForget:    plain(func(m m, c *command.Forget) { m.forget(c.Before) }),
		command.KindDrop:      plain(func(m m, c *command.Drop) { m.drop(c.Space) }),
		command.KindIndex:     plain(func(m m, c *command.Index) { m.store.WantIndex(m.bag(c.Space, c.Area, c.Signature), c.Fields) }),
		command.KindVersion:   plain(m.reachVersion),
		command.KindPause:     plain(m.pause),
		command.KindCountOn:   plain(func(m m, c *command.CountOn) { m.store.CountOn(c.Space, int(c.Bytes)) }),
		command.KindBooking:   plain(m.book),
		command.KindRenumber:  plain(m.renumber),

		command.KindResolve: answered(m.resolve),
		command.KindTry:     answered(m.try),
		command.KindTried:   answered(m.tried),
		command.KindPutOff:  plain(m.putOff),
		command.KindArrived: plain(m.arrived),

		command.KindConvert:   answered(m.convert),
		command.KindConverted: plain(m.converted),

		command.KindWiden:     answered(m.widen),
		command.KindEnlist:    plain(m.enlist),
		command.KindUnlist:    plain(m.unlist),
		command.KindObey:      plain(m.obey),
		command.KindClosePart: plain(m.closePart),
		command.KindRespan:    plain(m.respan),
		command.KindRedirect:  answered(m.redirect),

		command.KindSetCap:    plain(m.setCap),
		command.KindBarClaims: answered(m.barClaims),
		command.KindTrim:      plain(m.trim),

		command.KindNoteStage: answered(m.noteStage),

		command.KindMarkTaken:   plain(m.markTaken),
		command.KindReportTaken: plain(m.reportTaken),
		command.KindRecount:     plain(m.recount),

		command.KindBeginTenure: plain(m.beginTenure),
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
