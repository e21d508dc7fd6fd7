package requests

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// A request without an attempt names attempt 0, which runs at its bag's home. Once the bag is wide, a take's attempt 0
// that has no outcome never runs. A named request enters its later attempts on the same shard, so that the home runs
// either attempt 0 or those. models/wide_take.pml and wide_named.pml check these rules.

var wide = command.Outcome{Status: command.Wide}

// Verdict is Decided for a request's command, or Wide if that is an attempt 0 which will never run.
func (st *State) Verdict(c command.Command) command.Outcome {
	outcome, _ := st.LookupCommand(c, command.RequestOf(c))
	return outcome
}

// LookupCommand is Verdict, and also returns the record that KeepOutcome needs.
func (st *State) LookupCommand(c command.Command, r *command.Request) (command.Outcome, *Record) {
	outcome, record := st.Lookup(r)
	if r.Attempt > 0 || st.spans.Epoch(r.Space) == 0 {
		return outcome, record
	}
	switch c := c.(type) {
	case *command.Take:
		if c.IfNone == command.Once { // a step of a requeue, which has no attempts
			return outcome, record
		}
		if outcome.Status == command.Undecided && st.spans.IsWide(c.Space, c.Area, c.Pattern) {
			return wide, nil
		}
	case *command.Out, *command.Close:
	default:
		return outcome, record
	}
	if outcome.Status == command.Missed && r.Name == "" && record == nil { // The slot has a later attempt.
		return wide, nil
	}
	if outcome.Status == command.Undecided || outcome.Status == command.Missed {
		if later := st.afterAttempts(r); later.Status != command.Undecided {
			return later, nil
		}
	}
	return outcome, record
}

// afterAttempts is the answer to attempt 0 of a name that has a home record here. It is Undecided for any other request.
func (st *State) afterAttempts(r *command.Request) command.Outcome {
	if r.Name == "" || r.Attempt > 0 || st.spans.Epoch(r.Space) == 0 {
		return command.Outcome{}
	}
	home := st.named(HomePrefix, r)
	if home.Status == command.Undecided || errcode.Code(home.Code) == errcode.IDMismatch {
		return home
	}
	return wide
}

// firstOutcome returns the outcome of a name's attempt 0, if a wide bag of the space may have run it here.
func (st *State) firstOutcome(r *command.Request) command.Outcome {
	if st.spans.Epoch(r.Space) == 0 {
		return command.Outcome{}
	}
	outcome := st.named(NamePrefix, r)
	if outcome.Status == command.Undecided || outcome.Status == command.Missed {
		return command.Outcome{}
	}
	outcome.Directed = true
	return outcome
}

// Redirect leaves its bar in the name's own record, which every attempt reads. So this shard need not be the home
// of a wide bag, as that of a group's last job may not be. models/wide_redirect.pml checks this.
func (st *State) Redirect(c *command.Redirect, d *command.Decision) command.Outcome {
	if st.Dropped(c.Space) {
		return command.SpaceDropped()
	}
	if status := st.named(NamePrefix, &c.Request).Status; status != command.Undecided && status != command.Wide {
		return command.Outcome{Status: command.Done, Directed: true}
	}
	home := st.Advance(&command.Advance{Request: c.Request, Shard: c.Shard}, d)
	if home.Status == command.Done && home.Attempt == c.Attempt+1 {
		st.putNamed(NamePrefix, &c.Request, &command.Outcome{Status: command.Wide, Attempt: home.Attempt})
	}
	return home
}
