package straggler

import (
	"cmp"
	"maps"
	"slices"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Record
//msgp:ignore Survey Suspects

const (
	// Counts are halved when they reach remembered. That is far more than the running jobs of a
	// shard, so the last jobs of a campaign, which are the long ones, change little.
	remembered = 1 << 17
	// A job adds its length, in means and at most longestMeans, less slowMeans to its worker's score.
	// A worker is slow above slowScore, which no single job can reach.
	slowMeans, longestMeans, slowScore, highestScore = 2, 5, 4, 16
	// scoredWorkers bounds each of a record's two generations of scores.
	scoredWorkers = 1 << 14
	// MostListed bounds the jobs that a survey lists, and mostSuspects the workers.
	MostListed, mostSuspects = 256, 2048
	// mostKept bounds the jobs that a survey keeps for later lists.
	mostKept = 32 * MostListed
)

// Record is what a shard remembers of the finished jobs of one kind. Only its exported fields are saved.
type Record struct {
	Finished, Saves uint64
	Lengths, Gaps   Spans
	// LengthCount and LengthMillis are the count and sum of the Lengths, and GapCount counts the Gaps.
	LengthCount, LengthMillis, GapCount uint64

	scores, olderScores map[uint64]float32 `msg:"-"`
	// beaten has the workers that have lost a job to a run which began later, and have not scored well since.
	beaten map[uint64]bool `msg:"-"`
}

// Saved notes a save that has come this long after the last one, or after its run's start.
func (r *Record) Saved(gap uint64) {
	r.Saves++
	r.addGap(gap)
}

func (r *Record) addGap(gap uint64) {
	r.Gaps.Add(gap)
	if r.GapCount++; r.GapCount >= remembered {
		r.Gaps.halve()
		r.GapCount /= 2
	}
}

// Finish notes the run that has finished a job.
func (r *Record) Finish(run *Job) {
	r.addGap(run.Silence)
	r.Lengths.Add(run.Spent)
	r.Finished, r.LengthCount, r.LengthMillis = r.Finished+1, r.LengthCount+1, r.LengthMillis+run.Spent
	if r.LengthCount >= remembered {
		r.Lengths.halve()
		r.LengthCount, r.LengthMillis = r.LengthCount/2, r.LengthMillis/2
	}
	r.addScore(run.Worker, scoreOf(run.Age, r.LengthMillis/r.LengthCount))
}

// Outrun notes a run that its job's other run has beaten. A long run seldom loses unless its
// machine is sick, so that also ends whatever credit its worker has earned before.
func (r *Record) Outrun(run, winner *Job) {
	if change := scoreOf(run.Age, r.LengthMillis/max(r.LengthCount, 1)); change > 0 {
		r.addScore(run.Worker, change-min(r.scores[run.Worker]+r.olderScores[run.Worker], 0))
		if run.Age > winner.Age {
			if r.beaten == nil || len(r.beaten) == scoredWorkers {
				r.beaten = map[uint64]bool{}
			}
			r.beaten[run.Worker] = true
		}
	}
}

func scoreOf(age, mean uint64) float32 {
	return min(float32(age)/float32(max(mean, leastMillis/slowMeans)), longestMeans) - slowMeans
}

func (r *Record) addScore(worker uint64, change float32) {
	score, isRecent := r.scores[worker]
	if !isRecent {
		score = r.olderScores[worker]
		delete(r.olderScores, worker)
		if r.scores == nil || len(r.scores) == scoredWorkers {
			r.scores, r.olderScores = map[uint64]float32{}, r.scores
		}
	}
	if r.scores[worker] = min(score+change, highestScore); len(r.beaten) > 0 && score+change <= 0 {
		delete(r.beaten, worker)
	}
}

// Suspects has the workers that some shard has found to be slow, and says whether each is sick too. Workers move between
// shards, so the one that has a worker's last jobs often knows nothing else of it.
type Suspects map[uint64]bool

// Add takes in the lists of some findings.
func (s Suspects) Add(slow, sick []uint64) {
	for _, worker := range slow {
		if !s[worker] {
			s[worker] = false
		}
	}
	for _, worker := range sick {
		s[worker] = true
	}
}

// Lists returns the slow workers and the sick ones, in order.
func (s Suspects) Lists() (slow, sick []uint64) {
	slow = slices.Sorted(maps.Keys(s))[:min(len(s), mostSuspects)]
	return slow, slices.DeleteFunc(slices.Clone(slow), func(worker uint64) bool { return !s[worker] })
}

// Survey looks through one shard's running jobs.
type Survey struct {
	limits   Limits
	records  []*Record
	suspects Suspects
	found    Findings
	// behind are the jobs that may want a copy. End puts those furthest behind first.
	behind []Job
	// running has what the running jobs add to their workers' scores.
	running map[uint64]float32
}

// NewSurvey begins a survey of the jobs whose past is in these records. It keeps suspects, and adds to them.
func NewSurvey(limits Limits, suspects Suspects, records []*Record) *Survey {
	return &Survey{limits: limits, suspects: suspects, records: records, running: map[uint64]float32{}}
}

// score is what this shard knows of a worker.
func (s *Survey) score(worker uint64) float32 { return s.running[worker] + s.pastScore(worker) }

// pastScore leaves out the running jobs.
func (s *Survey) pastScore(worker uint64) (score float32) {
	for _, r := range s.records {
		score += r.scores[worker] + r.olderScores[worker]
	}
	return score
}

// isSlow lets a dozen usual jobs clear a suspect, since the shard that has named it may never see it again.
func (s *Survey) isSlow(worker uint64) bool {
	if _, isSuspect := s.suspects[worker]; isSuspect {
		return s.score(worker)+highestScore > slowScore
	}
	return s.score(worker) > slowScore
}

// Visit takes in a running job.
func (s *Survey) Visit(job Job) {
	s.found.Spent.Add(job.Spent)
	s.found.Silences.Add(job.Silence)
	var score float32
	if s.limits.Mean > 0 {
		if score = scoreOf(job.Age, s.limits.Mean); score > 0 {
			s.running[job.Worker] += score
		}
		job.IsOnSlowWorker = score > 0 || s.isSlow(job.Worker) // End has the whole score.
	}
	if job.Copy != 0 || s.limits.Wants(&job) {
		s.behind = append(s.behind, job)
	}
}

// End follows the last Visit.
func (s *Survey) End() {
	f := &s.found
	scores := []map[uint64]float32{s.running}
	for _, r := range s.records {
		f.Add(&Findings{Finished: r.Finished, Saves: r.Saves, Lengths: r.Lengths, Gaps: r.Gaps})
		scores = append(scores, r.scores, r.olderScores)
	}
	own := Suspects{}
	for _, some := range scores {
		for worker, score := range some {
			if score > 0 && s.score(worker) > slowScore {
				own[worker] = slices.ContainsFunc(s.records, func(r *Record) bool { return r.beaten[worker] })
			}
		}
	}
	f.SlowWorkers, f.SickWorkers = own.Lists()
	s.suspects.Add(nil, f.SickWorkers)

	for i := range s.behind {
		s.judge(&s.behind[i])
	}
	s.behind = slices.DeleteFunc(s.behind, func(job Job) bool { return !s.limits.Wants(&job) })
	slices.SortFunc(s.behind, Compare)
	s.behind = slices.Clone(s.behind[:min(len(s.behind), mostKept)])
}

func (s *Survey) judge(job *Job) *Job {
	job.IsOnSlowWorker = s.isSlow(job.Worker)
	job.IsOnSickWorker = job.IsOnSlowWorker && s.suspects[job.Worker]
	job.IsOnGoodWorker = s.pastScore(job.Worker) < 0 && !job.IsOnSickWorker
	job.IsAmongLast = s.found.Spent[0].Start > s.limits.hedgeWait()
	return job
}

// Findings may be asked for again and again after End. It lists only the jobs that still want a copy, as describe sees them now.
// That reports false for one that has ended, or may not be copied.
func (s *Survey) Findings(describe func(holder uint64) (Job, bool)) *Findings {
	f, seen := s.found, 0
	for ; seen < len(s.behind) && len(f.Behind) < MostListed; seen++ {
		if job, ok := describe(s.behind[seen].Holder); ok && s.limits.Wants(s.judge(&job)) {
			f.Behind = append(f.Behind, job)
		}
	}
	s.behind = s.behind[seen-len(f.Behind):] // The others are not looked at again.
	copy(s.behind, f.Behind)
	return &f
}

// HasLimits reports whether the survey could judge its jobs.
func (s *Survey) HasLimits() bool { return s.limits != Unknown }

// MayHaveMoreSick reports whether jobs of sick workers have filled the list.
func (f *Findings) MayHaveMoreSick() bool {
	return len(f.Behind) == MostListed && f.Behind[MostListed-1].HasSickWorker()
}

// HasSickWorker reports whether the job's worker is slow or has gone.
func (j *Job) HasSickWorker() bool { return j.IsOnSlowWorker || j.HasLostWorker }

// Compare puts first the jobs of sick workers, since a late job on a healthy one nearly always beats its copy. Then comes the one that has taken longer.
func Compare(a, b Job) int {
	switch {
	case a.HasSickWorker() == b.HasSickWorker():
		return cmp.Or(cmp.Compare(b.Spent, a.Spent), cmp.Compare(a.Holder, b.Holder))
	case a.HasSickWorker():
		return -1
	default:
		return 1
	}
}
