package main

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// meetsMember reports whether a take was refused because a match is a member of a group.
func meetsMember(e *Ev) bool {
	return (e.Q.Op == "in" || e.Q.Op == "inp") && e.A.Code == "invalid" && strings.Contains(e.A.Msg, "member of a group")
}

// takeOrFinish is an inp that claims and finishes the matches instead if some are members. It returns the request that got them.
func (w *Work) takeOrFinish(take Req) *Ev {
	for {
		e := w.brisk(take)
		if !meetsMember(e) {
			return e
		}
		// Another caller may get the members first, so the claim must not wait for ever.
		claim := Req{Op: "claim", Space: take.Space, Pat: take.Pat, Max: 1000, Lease: longLease, Ref: take.Ref, ID: fmt.Sprint("members", w.serial.Add(1))}
		for again, isInDoubt := true, false; again; again = again && w.ctx.Err() == nil {
			ctx, cancel := context.WithTimeout(w.ctx, 2*time.Second)
			e = w.until(ctx, w.roamer(), claim)
			cancel()
			if again = undecided(e.A.Code); e.A.Code != "timeout" {
				isInDoubt = true
				continue
			}
			// A time-out says nothing of an earlier try, which may hold the members for its long lease.
			if again = false; isInDoubt {
				left := w.brisk(Req{Op: "count", Space: take.Space, Pat: take.Pat}).A.Counts
				again = left.Waiting+left.Claimed > 0
			}
		}
		if e.A.Code == "disk_full" && strings.Contains(e.A.Msg, "quota") { // A space that is far over its quota starts no job.
			w.send(w.ctx, w.roamer(), Req{Op: "quota", Space: take.Space})
			continue
		}
		if e.ok() {
			if end := w.brisk(Req{Op: "finish", Space: take.Space, Claims: e.A.Claims, Ref: take.Ref}); !end.ok() {
				return end
			}
		}
		if e.A.Code != "timeout" || w.ctx.Err() != nil {
			return e
		}
	}
}
