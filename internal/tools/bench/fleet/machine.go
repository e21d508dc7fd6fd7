package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

const (
	// restartPause is how long a machine takes to start its worker again after an error.
	restartPause = time.Second
	// tail is how long after the end a run may go on, and still be waited for.
	tail = 30 * time.Second
)

var errStopped, errNoState = errors.New("the machine was stopped"), errors.New("the job could not fetch its state")

// machine is one worker with one connection, on the public library with its default settings.
type machine struct {
	life
	host *host
	line *line
	// When working ends, the worker is told to stop. When running does, its jobs are cut short. When powered does, it is off.
	working, running, powered          context.Context
	stopWorking, stopRunning, cutPower context.CancelFunc
	dockers                            []screen.Worker

	mu sync.Mutex
	// Each is never until it has come.
	onAt, connectedAt, offAt time.Duration
	// idleSince is never for a slot that has a job.
	idleSince []time.Duration
	// ended has the runs whose outcomes the library has yet to report, by job.
	ended map[int64][]run
}

func newMachine(ctx context.Context, h *host, l life) *machine {
	m := &machine{life: l, host: h, onAt: never, connectedAt: never, offAt: never}
	m.line = newLine(h.links[l.Site], l.Number, l.KillAt != never || h.Links[l.Site].CutFor > 0, h.fail)
	m.powered, m.cutPower = context.WithCancel(ctx)
	m.running, m.stopRunning = context.WithCancel(m.powered)
	m.working, m.stopWorking = context.WithCancel(m.powered)
	return m
}

// boot waits until the machine is due and wanted, and begins the time that is paid for. It reports false if that never comes.
func (m *machine) boot() bool {
	h, at := m.host, m.BootAt
	if !pace.Sleep(m.working, at-h.now()) {
		return false
	}
	if m.Number != m.Place && h.vacancies != nil {
		if !h.vacancies.await(m.working, m.Slots) {
			return false
		}
		at = h.now()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.offAt != never {
		return false
	}
	m.onAt, m.ended = at, map[int64][]run{}
	m.dockers, m.idleSince = make([]screen.Worker, m.Slots), slices.Repeat([]time.Duration{at}, m.Slots)
	h.on.Add(1)
	return true
}

func (m *machine) live() {
	h := m.host
	defer m.turnOff()
	if m.NoticeAt < h.Duration {
		h.at(m.NoticeAt, m.stopWorking)
		h.at(m.NoticeAt+h.Grace, m.stop)
	}
	if m.KillAt < h.Duration {
		h.at(m.KillAt, m.kill)
	}
	for isOn := m.boot(); isOn; isOn = pace.Sleep(m.working, restartPause) {
		err := m.work()
		if err == nil || m.powered.Err() != nil {
			return
		}
		h.note(func(n *news) { n.WorkerErrors = append(n.WorkerErrors, err.Error()) })
	}
}

func (m *machine) work() error {
	if m.Kind != simulated {
		m.connected() // A real worker does not say when it has, so that is part of the wait for its first job.
		return m.runWorker()
	}
	client, err := m.host.Access.connect(m.working, shardline.WithDialer(m.line.dial), shardline.WithLog(func(string) {}))
	if err != nil {
		if m.working.Err() != nil {
			return nil
		}
		return err
	}
	m.connected()
	defer func() { _ = client.Close() }() // Work has reported what is undecided
	defer context.AfterFunc(m.powered, func() { _ = client.Close() })()
	options := []shardline.Option{shardline.WithSlots(m.Slots), screen.WithParam, shardline.WithObserver(m.observe), shardline.WithGrace(m.host.Grace), shardline.WithLease(m.host.Lease)}
	if m.host.SecondCopies {
		options = append(options, secondCopies()...)
	}
	if m.host.isWhole() {
		options = append(options, shardline.UntilDone(), shardline.AllowParked(), shardline.After(loadingPattern))
	}
	err = client.Work(m.working, screen.JobPattern, m.handle, options...)
	if errors.Is(err, errStopped) || isNotNeeded(err) || errors.Is(err, shardline.ErrTimeout) && m.working.Err() != nil { // It was stopped before the campaign's end.
		return nil
	}
	return err
}

func (m *machine) connected() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.connectedAt = min(m.connectedAt, m.host.now())
}

// stop is what SIGTERM does to a worker. The loop hears first, or it would take its jobs' ends for failures.
func (m *machine) stop() {
	m.stopWorking()
	m.stopRunning()
}

// kill ends the machine without a word to the cluster.
func (m *machine) kill() {
	if m.Crashes {
		m.line.sever()
	} else {
		m.line.cut()
		if after := m.host.HangUpAfter; after > 0 {
			time.AfterFunc(after, m.line.sever)
		}
	}
	m.turnOff()
}

// turnOff ends the time that is paid for.
func (m *machine) turnOff() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.offAt != never {
		return
	}
	m.offAt = m.host.now()
	m.cutPower()
	if m.onAt == never {
		return
	}
	dryAt := slices.Min(m.idleSince)
	for slot := range m.idleSince {
		m.endWait(slot, m.offAt)
	}
	for _, runs := range m.ended {
		for _, r := range runs {
			m.host.record(r, unanswered)
		}
	}
	m.ended = nil
	paid := paidLife{
		Number: m.Number, Site: m.Site, Slots: m.Slots, Kind: m.Kind, Health: m.Health, From: m.onAt, To: m.offAt, ConnectedAt: m.connectedAt, DryAt: dryAt,
		IsReplacement: m.Number != m.Place, WasPreempted: m.offAt >= min(m.NoticeAt, m.KillAt),
	}
	m.host.note(func(n *news) { n.Lives = append(n.Lives, paid) })
	m.host.on.Add(-1)
}

// endWait notes how long a slot has been without a job. The caller has the lock.
func (m *machine) endWait(slot int, now time.Duration) {
	h := m.host
	waited := min(now, h.Duration, m.NoticeAt) - max(m.idleSince[slot], h.WarmUp)
	m.idleSince[slot] = never
	if waited > 0 {
		h.note(func(n *news) { n.LongestWait = max(n.LongestWait, waited) })
	}
}

// unpad checks and removes a parameter's padding.
func (m *machine) unpad(param shardline.Tuple) shardline.Tuple {
	value, padding, _ := strings.Cut(param.Text(2), "\n")
	if h := m.host; len(padding) != h.ParamBytes {
		h.fail(fmt.Errorf("parameter %d came with %d of its %d bytes", param.Int(1), len(padding), h.ParamBytes))
	}
	return shardline.Tuple{param[0], param[1], value}
}

func (m *machine) handle(ctx context.Context, job shardline.Tuple) (shardline.Effects, error) {
	slot, param := shardline.SlotOf(ctx), m.unpad(shardline.ClaimOf(ctx).Reads[0])
	r, ok := m.begin(slot, job.Int(1))
	if !ok { // the fleet falls quiet while its last runs end
		<-m.running.Done()
	} else if isComplete := m.compute(ctx, &r, libraryKeeper{m.host}); m.end(slot, r, isComplete) {
		return m.dockers[slot].Dock(job, param), nil
	}
	if m.running.Err() != nil {
		return shardline.Effects{}, shardline.Abort(errStopped)
	}
	return shardline.Effects{}, cmp.Or(ctx.Err(), errNoState)
}

// begin reports false if the machine is off, or the measurement over.
func (m *machine) begin(slot int, job int64) (r run, ok bool) {
	h := m.host
	r = run{Job: job, Machine: m.Number, Site: m.Site, Kind: m.Kind, Health: m.Health, Length: h.lengthOf(job)}
	m.mu.Lock()
	defer m.mu.Unlock()
	r.Start = h.now()
	r.Waited, r.IsSlotsFirst = r.Start-max(m.idleSince[slot], m.connectedAt), m.idleSince[slot] == m.onAt
	m.endWait(slot, r.Start)
	if m.offAt != never || r.Start >= h.Duration {
		return r, false
	}
	h.busy.Add(1)
	if h.awaits(r) {
		h.awaited.Add(1)
	}
	return r, true
}

// end reports whether the run has a result.
func (m *machine) end(slot int, r run, isComplete bool) bool {
	h := m.host
	h.busy.Add(-1)
	m.mu.Lock()
	defer m.mu.Unlock()
	r.End = min(h.now(), m.offAt)
	switch {
	case isComplete && m.offAt == never && m.Kind != simulated: // only its results can tell what became of it
		m.idleSince[slot] = r.End
		h.record(r, unanswered)
		return true
	case isComplete && m.offAt == never:
		m.idleSince[slot], m.ended[r.Job] = r.End, append(m.ended[r.Job], r)
		return true
	case r.End >= h.Duration || h.isInterrupted():
		h.record(r, unended)
	case m.working.Err() == nil:
		m.idleSince[slot] = r.End
		h.record(r, cancelled)
	case m.NoticeAt == never:
		h.record(r, killed)
	default:
		h.record(r, stopped)
	}
	return false
}

func (m *machine) observe(report shardline.JobReport) {
	job := report.Job.Int(1)
	m.mu.Lock()
	defer m.mu.Unlock()
	runs := m.ended[job]
	switch {
	case len(runs) == 0 || report.Outcome == shardline.JobHeldUp:
		return
	case report.Outcome == shardline.JobFinished:
		m.host.record(runs[0], stored)
	default:
		m.host.record(runs[0], refused)
	}
	if m.ended[job] = runs[1:]; len(runs) == 1 {
		delete(m.ended, job)
	}
}
