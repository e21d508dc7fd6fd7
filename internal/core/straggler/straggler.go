// Package straggler decides which running jobs get a second copy, and on which idle worker. It has no clock and makes no
// requests, so that model_test.go can run whole campaigns on it. journal/jobs/a-copy-only-helps.md has their figures.
//
// Each shard keeps a [Record] of its finished jobs. A gateway that has idle workers asks all shards for a [Survey], adds up
// their [Findings], and derives the [Limits] that say which jobs are behind. None of this bears on safety.
package straggler

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/protocol/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Job Limits Findings
//msgp:ignore Taker

const (
	// A job is late at the age beyond which lies lateShare of all work. So copies of healthy jobs
	// cost at most that share, even if slots are idle all the time.
	lateShare = 0.01
	// Short jobs finish first, so the lengths are trusted only while at most one job, and trustedPercent of the others, outlast that age.
	trustedPercent = 2
	// leastMillis keeps a brief stall from making stragglers of short jobs.
	leastMillis = 500
	// So many copies of a job may end before the next has to wait.
	promptCopies = 3
	// MostSetAside bounds the copies of a job that go on beside a later one.
	MostSetAside = 4
	// Never is a limit that no job reaches.
	Never = math.MaxUint64 >> 1
)

// Job is a running job whose worker allows second copies. Its times are in milliseconds.
type Job struct {
	// Holder is the secret of its first claim, and Worker that claim's client.
	Holder, Worker uint64
	// Age is that claim's. Spent adds the time of the earlier runs that the job's save embodies.
	Age, Spent uint64
	// Silence is the time since the last save, or since the youngest run began.
	Silence uint64
	// A survey sets these. A worker is sick if it is slow, and has also lost a job to a run that began later.
	IsOnSlowWorker, IsOnSickWorker bool
	// HasLostWorker is set while its first claim only waits for its lease to end, or has been overtaken by a copy.
	HasLostWorker bool
	// Copy is the secret of its latest copy, or 0 if that has ended.
	Copy uint64
	// Copier is the client of the latest copy. Since is that copy's age, or the time since it ended.
	Copier, Since uint64
	// While it has a copy, Ended counts those that were set aside or replaced. Otherwise it counts those that have failed, were lost, or have stopped a first run.
	Ended uint32
	// Company is encoded apart; see [Findings.Encode].
	Company `msg:"-"`
}

// Company is what version 7 adds to a [Job].
type Company struct {
	// EarlierCopiers are the clients of the copies that are set aside, and go on.
	EarlierCopiers []uint64
	// HasRoom is set if a further copy on a further worker would stop no run.
	HasRoom bool
	// A survey sets IsAmongLast if its shard has begun none of the pattern's jobs for a while.
	IsAmongLast bool
	// It sets IsOnGoodWorker if the job's worker has finished others in their usual time, and has lost no long run since.
	IsOnGoodWorker bool
}

// Limits say when a job is behind.
type Limits struct {
	// Late bounds a job's Spent, and Quiet its Silence.
	Late, Quiet uint64
	// Mean is that of the jobs' lengths, or 0 if those are not trusted.
	Mean uint64
}

// Unknown are the limits before any survey.
var Unknown = Limits{Late: Never, Quiet: Never}

// Wants reports whether a job should get a copy now, beside those that it may have.
// Both waits double with each copy, so a job that is merely long, or whose copies all fail, gets few.
func (l Limits) Wants(job *Job) bool {
	switch {
	case l.Ousts(job):
		return true
	case job.Copy != 0:
		return l.isCopyOverdue(job) || l.hedges(job)
	case job.Ended >= promptCopies && job.Since>>(job.Ended-promptCopies) < max(min(l.Late, l.Quiet)/8, leastMillis):
		return false
	case l.keepsSaving(job):
		return l.needsRelief(job)
	default:
		return l.isSlow(job) || job.Silence > l.Quiet || job.HasLostWorker
	}
}

// isCopyOverdue reports whether a job's latest copy has been silent for longer than nearly all healthy ones.
func (l Limits) isCopyOverdue(job *Job) bool {
	if job.Silence < job.Since { // It saves.
		return job.Silence>>job.Ended > l.Quiet
	}
	limit := min(l.Late, l.Quiet) // It has to fetch the state, and its first save waits for its second.
	return job.Since>>job.Ended > limit+limit/2
}

// hedges reports whether a job gets a further copy long before its latest is overdue. With a sick first
// run, the campaign's end rests on that copy alone, whose machine may have hung too. This stops no run.
func (l Limits) hedges(job *Job) bool {
	return job.HasRoom && job.IsAmongLast && job.IsOnSickWorker && job.Silence >= job.Since && job.Since>>job.Ended > l.hedgeWait()
}

func (l Limits) hedgeWait() uint64 { return max(l.Late/4, leastMillis) }

// keepsSaving reports whether a job's only run is likely to save before a copy could, which ends that copy.
func (l Limits) keepsSaving(job *Job) bool {
	return job.Copy == 0 && job.Silence < job.Spent && job.Silence <= l.Quiet && !job.HasLostWorker
}

// Ousts reports whether a further copy would replace the job's first run, and not its copy. The copy of a late job has then saved
// a quarter of the job's time, while the first run has saved nothing. The copy may be on a slow machine too, which only the next can change.
func (l Limits) Ousts(job *Job) bool {
	return job.Copy != 0 && job.Spent > l.Late && job.Silence <= l.Quiet && job.Since > job.Silence+max(job.Spent/4, leastMillis)
}

// Relieves reports whether a copy on this worker should make the first run hand its job on at its next save. A slow machine saves
// as often as a fast one, so no copy gets ahead of it otherwise. That loses no work, and a job's turns grow with its time.
func (l Limits) Relieves(job *Job, taker Taker) bool {
	return taker.HasFinished && !taker.IsSlow && l.needsRelief(job)
}

func (l Limits) needsRelief(job *Job) bool {
	turn := job.Age
	if l.Ousts(job) {
		turn = job.Since
	}
	return l.isSlow(job) && (job.IsOnSlowWorker || turn > job.Spent/4)
}

// isSlow reports whether a job is behind for another reason than its silence or a lost connection.
func (l Limits) isSlow(job *Job) bool {
	return job.Spent > l.Late || job.IsOnSlowWorker && l.Mean > 0 && job.Age > leastMillis
}

// Findings are what one or more shards know of a pattern's jobs.
type Findings struct {
	// Finished and Saves count all that there have been. Lengths are those of the recent jobs, and Gaps their times between saves.
	Finished, Saves uint64
	Lengths, Gaps   Spans
	// Spent and Silences are those of the running jobs.
	Spent, Silences Spans
	// SickWorkers are among the slow ones.
	SlowWorkers, SickWorkers []uint64
	// Behind are the jobs that the survey's limits want copied, those furthest behind first.
	Behind []Job
}

// Add takes in another shard's findings, but for its lists.
func (f *Findings) Add(other *Findings) {
	f.Finished, f.Saves = f.Finished+other.Finished, f.Saves+other.Saves
	f.Lengths.Merge(other.Lengths)
	f.Gaps.Merge(other.Gaps)
	f.Spent.Merge(other.Spent)
	f.Silences.Merge(other.Silences)
}

// companies follows the findings of a shard of version 7, and has one for each job that is behind. Release 0.6 has fixed their arrays.
type companies []Company

// Encode returns a shard's answer.
func (f *Findings) Encode() []byte {
	var all companies
	for i := range f.Behind {
		all = append(all, f.Behind[i].Company)
	}
	encoded := wire.Append(nil, f)
	if !slices.ContainsFunc(all, func(c Company) bool { return c.HasRoom || len(c.EarlierCopiers) > 0 }) {
		return encoded
	}
	return wire.Append(encoded, all)
}

// Decode reads what Encode has returned.
func (f *Findings) Decode(encoded []byte) error {
	rest, err := f.UnmarshalMsg(encoded)
	if err != nil || len(rest) == 0 {
		return err
	}
	var all companies
	_, err = all.UnmarshalMsg(rest)
	for i := range min(len(all), len(f.Behind)) {
		f.Behind[i].Company = all[i]
	}
	return err
}

// Limits returns those that follow from the findings of all shards.
func (f *Findings) Limits() Limits {
	l := Unknown
	l.Late, l.Mean = limit(f.Lengths, f.Finished, f.Spent, f.Finished)
	if f.Saves > 0 { // A save is late for many harmless reasons, so silence gets twice the time.
		quiet, _ := limit(f.Gaps, f.Gaps.From(0), f.Silences, f.Finished+f.Spent.From(0))
		l.Quiet = min(2*quiet, Never)
	}
	return l
}

// limit returns the time after which a running span is unusually long among so many jobs, and the spans' mean if that
// can be trusted. The ended spans stand for count.
func limit(ended Spans, count uint64, running Spans, jobs uint64) (millis, mean uint64) {
	if len(ended) == 0 || jobs == 0 {
		return Never, 0
	}
	all := estimate(ended, count, running)
	millis = max(uint64(all.startOfTail(lateShare)), leastMillis)
	outlasting := running.From(millis)
	if outlasting <= 1+jobs*trustedPercent/100 {
		return millis, max(uint64(all.mean()), 1)
	}
	// Either much of a small fleet is sick, or the long jobs have yet to finish. The more there are, the likelier is the second.
	return max(2*ended.Longest(), leastMillis) * max(outlasting, jobs) / jobs, 0
}

// Taker is an idle worker.
type Taker struct {
	Worker uint64
	// SharesHost is set if it is on the host of the job's holder.
	SharesHost bool
	// HasFinished is set if it is known to have finished a job, which a hung machine never does.
	HasFinished bool
	IsSlow      bool
}

// isCopiedBy reports whether a worker runs a copy of the job, which a further one on that worker would replace.
func (j *Job) isCopiedBy(worker uint64) bool {
	return j.Copy != 0 && worker == j.Copier || slices.Contains(j.EarlierCopiers, worker)
}

// Doubt ranks the workers that suit a job. It is 0 if nothing speaks against this one.
func (t Taker) Doubt(job *Job) int {
	switch {
	case job.isCopiedBy(t.Worker):
		return 4
	case t.IsSlow || t.Worker == job.Copier:
		return 3
	case !t.HasFinished:
		return 2
	case t.SharesHost:
		return 1
	default:
		return 0
	}
}

// Suits reports whether a worker should run the copy of a job that has waited this long for one. A job is
// choosy at first, since a better worker may be idle at another gateway, or become so.
func (l Limits) Suits(job *Job, taker Taker, waitedMillis uint64) bool {
	switch {
	case taker.Worker == job.Worker, l.Ousts(job) && taker.Worker == job.Copier:
		return false
	case (l.keepsSaving(job) || l.Ousts(job)) && !l.Relieves(job, taker):
		return false
	case job.Copy != 0 && job.isCopiedBy(taker.Worker) && !l.isCopyOverdue(job):
		return false
	case slices.Contains(job.EarlierCopiers, taker.Worker):
		return waitedMillis > min(l.Late, l.Quiet)
	case taker.IsSlow || taker.Worker == job.Copier:
		return waitedMillis > min(l.Late, l.Quiet)/4
	case taker.SharesHost || !taker.HasFinished:
		return waitedMillis > l.Period()/2
	default:
		return true
	}
}

// The time between two surveys lies within these bounds, in milliseconds.
const ShortestPeriod, longestPeriod = 100, 3000

// Period is the time between two surveys.
func (l Limits) Period() uint64 {
	return min(max(min(l.Late, l.Quiet)/32, ShortestPeriod), longestPeriod)
}
