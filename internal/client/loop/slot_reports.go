package loop

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/meter"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// A loop tells its node how its slots are used, for the bill and the dashboard. Package meter keeps the account, and the node sets the pace.

const (
	// usualPeriod is the time between reports until a node has given one, and also how long a report waits for its answer.
	usualPeriod = 10 * time.Second
	// connectionPoll is how often a loop looks whether it has lost its node. A report that waits as long has met an outage.
	connectionPoll = time.Second
	// lastReportWait is how long a loop's end waits for its node, which a whole fleet may be leaving. It is a fifth of that without a connection.
	lastReportWait = time.Second
)

// bookLoss finds the cause for the open time of a job whose claim has ended, with a call that returned callErr.
func (l *loop) bookLoss(claim *claimed.Job, callErr error) {
	run, part := &claim.Run, bill.Failures
	if run.IsEmpty() {
		return
	}
	isLost := callErr != nil && claimIsGone(callErr)
	switch {
	case errcode.Is(callErr, errcode.NoSpace):
		l.meter.Forget(run)
		return
	case isLost && strings.Contains(callErr.Error(), errcode.TakenBack):
		part = bill.Failures
	case isLost && l.ranOutInOutage(claim, callErr), callErr != nil && !isLost:
		part = bill.Outages
	case isLost && l.Lease.MaxAgeMillis > 0 && clock()-claim.Requested >= fromMillis(l.Lease.MaxAgeMillis):
		part = bill.Failures
	case isLost && claim.IsSecondCopy:
		l.meter.BookBeaten(run)
		return
	case isLost && l.Lease.SecondCopies: // Its copy has won.
		part = bill.Slow
	case claim.HasParted():
		part = bill.Saving
	case l.noticed.Err() != nil:
		part = bill.Machines
	}
	l.meter.Book(run, part)
}

// ranOutInOutage reports whether a lost claim is older than the connection, and nothing else accounts for its loss.
func (l *loop) ranOutInOutage(claim *claimed.Job, loss error) bool {
	now := clock()
	connectedAt, expiresAt := now-l.space.Session.ConnectionAge(), claim.Requested+fromMillis(l.Lease.MaxAgeMillis)
	hasAgedSince := l.Lease.MaxAgeMillis > 0 && connectedAt < expiresAt && expiresAt <= now
	wasBeaten := strings.Contains(loss.Error(), errcode.Outrun) || strings.Contains(loss.Error(), errcode.Overtaken)
	return claim.Arrived < connectedAt && !hasAgedSince && !wasBeaten
}

// outageWatch finds how much of the time between two readings was an outage. A session does not
// notice a frozen node at once, so the reports' long waits count too, if they come to more.
type outageWatch struct {
	// counted is the session's time in outages at the last reading.
	counted, waited time.Duration
	// readAt is when that was, and doubtEnd when the first second after the last outage ends.
	readAt, doubtEnd time.Duration
}

func (w *outageWatch) noteWait(since time.Duration) {
	if waited := clock() - since; waited >= connectionPoll {
		w.waited += waited
	}
}

// take ends the time between two readings. A node that greets the session after an outage may be alone, and can
// tell only once its shards have been silent for a second. So the first second of such a connection belongs to the outage.
func (w *outageWatch) take(now, inOutages, connectionAge time.Duration) time.Duration {
	connectedAt, doubtEnd := now-connectionAge, w.doubtEnd
	if inOutages > w.counted {
		doubtEnd = connectedAt + connectionPoll
	}
	length := max(inOutages-w.counted, w.waited) + max(min(now, doubtEnd)-max(connectedAt, w.readAt), 0)
	*w = outageWatch{counted: inOutages, readAt: now, doubtEnd: doubtEnd}
	return length
}

func (l *loop) startSlotReports() (stop func()) {
	l.space.Session.NoteLoop()
	reporting, cancel := context.WithCancel(l.ending)
	var reporter sync.WaitGroup
	reporter.Go(func() { l.reportSlots(reporting) })
	return func() { cancel(); reporter.Wait() }
}

// reportSlots makes its first report at once, so that other workers know where a retry can go. It makes another
// as soon as the runs have ended after a notice. The machine may be gone before its last one, and what they saved would count as lost.
func (l *loop) reportSlots(reporting context.Context) {
	report := wire.SlotReport{Loop: rand.Uint32(), IsFirst: true}
	outages := &outageWatch{counted: l.space.Session.TimeInOutages()}
	resting, wake := context.WithCancel(reporting)
	defer wake()
	defer context.AfterFunc(l.vacated, wake)()
	for ; reporting.Err() == nil; report.IsFirst = false {
		sentAt := clock()
		if resting.Err() != nil {
			resting = reporting
		}
		period := l.sendSlotReport(reporting, report, usualPeriod, outages)
		// The node of a new connection has yet to hear of the loop.
		for pace.Sleep(resting, min(period-(clock()-sentAt), connectionPoll)) {
			if since := clock() - sentAt; since >= period || l.space.Session.ConnectionAge() < since {
				break
			}
		}
	}
	wait := lastReportWait
	if l.space.Session.ConnectionAge() == 0 {
		wait /= 5
	}
	last := wire.SlotReport{Loop: report.Loop, IsLast: true}
	if err := l.ownFailure(); err != nil {
		last.Error, last.Host = claimed.FitError(headAndTail(err.Error())), hostName()
	}
	l.sendSlotReport(l.ending, last, wait, outages)
}

// ReportFailedStart tells the node of the error with which a worker ends before it has a loop. It does without an answer.
func ReportFailedStart(ctx context.Context, space *Space, config Config, cause error) {
	ctx, cancel := context.WithTimeout(ctx, lastReportWait)
	defer cancel()
	report := wire.SlotReport{Loop: rand.Uint32(), IsFirst: true, IsLast: true, Error: claimed.FitError(headAndTail(cause.Error())), Host: hostName()}
	names := config.Spaces
	if len(names) == 0 {
		names = []string{space.Name}
	}
	for _, name := range names {
		if id, err := space.Session.SpaceID(ctx, name); err == nil {
			jobs := config.Stages[len(config.Stages)-1]
			_, _ = space.Session.Call(ctx, &wire.Request{Op: wire.OpPing, Space: id, Pattern: jobs.Encoded, Body: wire.Append(nil, &report)})
		}
	}
}

// ownFailure returns the error that is ending the loop, if the fault lies with this worker.
func (l *loop) ownFailure() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if cause := context.Cause(l.claiming); l.err == nil && errors.Is(cause, ErrWorkerBroken) {
		return cause
	}
	return l.err
}

// headAndTail returns a text's first line and its last, which is where a traceback has its cause. Python may underline that.
func headAndTail(text string) string {
	lines := strings.Split(strings.TrimSpace(text), "\n")
	if last := len(lines) - 1; last > 0 && strings.Trim(lines[last], " ^~") == "" {
		lines = lines[:last]
	}
	if len(lines) == 1 {
		return lines[0]
	}
	return lines[0] + " ... " + strings.TrimSpace(lines[len(lines)-1])
}

// isHeldBack reports whether the loop's claims wait for a pause or a rate, beside a job. It gives a silent shard
// little time, since other workers go by the report that waits for this.
func (l *loop) isHeldBack(ctx context.Context) bool {
	if !l.meter.MayBeHeldBack() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, connectionPoll/2)
	defer cancel()
	reply, err := l.space.callAtOnce(ctx, &wire.Request{Op: wire.OpRdp, Pattern: l.jobs.Encoded})
	return err != nil || reply.Count > 0
}

// sendSlotReport fills a report in, and returns when the next is due. That makes up for this one if it is lost.
func (l *loop) sendSlotReport(patience context.Context, report wire.SlotReport, limit time.Duration, outages *outageWatch) (period time.Duration) {
	ctx, cancel := context.WithTimeout(patience, limit)
	defer cancel()
	began := clock()
	space, err := l.space.Session.SpaceID(ctx, l.space.Name)
	l.meter.Enter(space, clock())
	state := meter.Supplied
	if report.IsLast {
		state = meter.Ended
	} else if l.blocked.Load() > 0 && (err != nil || !l.isHeldBack(ctx)) {
		state = meter.Dry
	}
	outages.noteWait(began)
	l.meter.NoteOutage(outages.take(clock(), l.space.Session.TimeInOutages(), l.space.Session.ConnectionAge()))
	reading := l.meter.Read(clock(), state)
	if err != nil {
		return usualPeriod
	}
	report.Slots, report.Busy, report.AgeMillis = reading.Slots, reading.Busy, uint64(reading.Age.Milliseconds())
	report.Account, report.Speed, report.Tag = &reading.Account, reading.Speed, l.Lease.Tag
	report.Offer, report.TakesNoJobs = l.offerToLeave(), l.takesNoJobs()
	l.isSidelined.Store(report.TakesNoJobs)
	defer outages.noteWait(clock())
	reply, err := l.space.Session.Call(ctx, &wire.Request{Op: wire.OpPing, Space: reading.Space, Pattern: l.jobs.Encoded, Body: wire.Append(nil, &report)})
	var advice bill.Advice
	if err == nil && len(reply.Body) > 0 && wire.Decode(reply.Body, &advice) == nil {
		if l.meter.Hear(advice, reply.Stamp); advice.MayLeave {
			l.leaveIfAtEnd(advice.Room)
		}
	}
	return cmp.Or(fromMillis(advice.PeriodMillis), usualPeriod)
}
