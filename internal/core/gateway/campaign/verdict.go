package campaign

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/probes"
	"github.com/shardline/shardline/internal/core/gateway/routing"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A campaign has ended if each of its stages had begun before an instant at which none had work. A probe finds such
// an instant, and its first round shows the stages that had begun. The verdict then reads the stages' marks, and starts
// over if they have news: another stage that has begun, or an earlier stage that a worker has named. A worker
// names those before its first claim, so no job can have been finished unseen. models/verdict.pml checks this.

// firstJobPoll is how often a verdict looks whether a stage has had its first job.
const firstJobPoll = time.Second

// verdict is a wait that has a wire.Judging.
type verdict struct {
	wait
	// stages begins with the request's own pattern.
	stages []*judgedStage
	// hasNewStage is set if one has been linked since the last probe began, and hasNews if a count has found work.
	hasNewStage, hasNews bool
	// patientUntil is when the stages' time for a first job ends. isLastLook is set if the last probe began after that.
	patientUntil time.Duration
	isLastLook   bool
	// hasSeenOthers is set if the space had open jobs before the last probe.
	hasSeenOthers bool
	// number counts the room's verdicts up to this one, and lookedAfter those that had started when its last probe began.
	number, lookedAfter uint64
	// parked counts the parked jobs of all the stages; see parked.go.
	parked uint64
}

type judgedStage struct {
	*routing.Route
	// isNamed is set for the request's own stages, as opposed to those that workers have named.
	isNamed bool
	past    uint8
	// hadBegun is set if it is known to have begun before the last probe's instant.
	hadBegun bool
	// isScattered is set if its marks may be on any shard.
	isScattered bool
	parked      uint64
}

func (o *verdict) Validate(p *kernel.Preparer) error {
	if err := o.wait.Validate(p); err != nil {
		return err
	}
	if o.Area != wire.Waiting {
		return errcode.New(errcode.Invalid, "a campaign has no area")
	}
	for _, pattern := range slices.Concat([][]byte{o.Pattern}, o.After) {
		if o.stage(string(pattern)) == nil {
			to, _ := p.RouteOf(pattern, &o.Placement) // the wait has checked it
			o.stages = append(o.stages, &judgedStage{Route: to, isNamed: true})
		}
	}
	if o.Judging.HasClaimed {
		o.stages[0].past = wire.PastSome
	}
	return nil
}

func (o *verdict) stage(pattern string) *judgedStage {
	if i := slices.IndexFunc(o.stages, func(s *judgedStage) bool { return s.Text == pattern }); i >= 0 {
		return o.stages[i]
	}
	return nil
}

func (o *verdict) Start() {
	if o.Judging.OnlySearches {
		o.findOtherNumbers(o.pronounceLeft)
		return
	}
	o.room.verdicts++
	o.number, o.judged = o.room.verdicts, o
	o.patientUntil = o.Gateway.Env.Now() + time.Duration(o.Judging.FirstJobMillis)*time.Millisecond
	o.awaitQuiet()
	// This early reading only saves the probes that would have lacked a linked stage. It is not worth a call to
	// every shard while others are finding work, as they are for each machine of a fleet that boots.
	if o.room.pauses[o.scope.Key()] != nil {
		return
	}
	o.readMarks(func() {
		if o.hasNewStage && o.seat.IsTaken() {
			o.seat.Leave()
			o.awaitQuiet()
		}
	})
}

func (o *verdict) awaitQuiet() {
	o.hasNewStage, o.hasNews, o.isLastLook = false, false, o.Gateway.Env.Now() >= o.patientUntil
	o.lookedAfter = o.room.verdicts
	for _, s := range o.stages {
		s.hadBegun = s.past == wire.PastSome
	}
	o.room.prober.Join(&o.seat, o.scope, probes.ForWork, func(outcome *command.Outcome) {
		switch outcome.Status {
		case command.None:
			o.examine()
		case command.Done:
			o.noteWork(func() { o.pauseForWork(o.awaitQuiet) })
		default:
			o.Conclude(0, outcome)
		}
	})
}

// noteWork takes the work that a probe has found as proof that its stage has begun. A stage that
// is part of a bag gets a mark from that, since a wider pattern may take all its jobs.
func (o *verdict) noteWork(next func()) {
	area, found := o.seat.FoundIn()
	s := o.stage(found)
	if s != nil && !s.isNamed && o.Judging.AsksForLinks {
		o.tellOfLinks()
		return
	}
	if s == nil || area != wire.Waiting || s.past == wire.PastSome {
		next()
		return
	}
	s.past = wire.PastSome
	if !s.Parsed.Selective() && s.Parsed.Ranged == 0 || o.Gateway.ClusterVersion() < wire.Version6 {
		next()
		return
	}
	o.ask(s.Span.Home(), &command.NoteStage{Query: o.queryOf(s), HasBegun: true}, func(*command.Answer) { next() })
}

// tellOfLinks ends the request with the stages that it has not named itself. One may be a mistake, and never end.
func (o *verdict) tellOfLinks() {
	var linked []string
	for _, s := range o.stages {
		if !s.isNamed && len(linked) < limits.Stages {
			linked = append(linked, fmt.Sprintf("%.200s", notation.Text(s.Parsed.Encoded)))
		}
	}
	message := "also waiting for the earlier stages that workers have named: " + strings.Join(linked, ", ")
	o.Reply(&wire.Reply{Verdict: &wire.Verdict{Ending: wire.CampaignLinked, Message: message}})
}

func (o *verdict) queryOf(s *judgedStage) command.Query {
	return command.Query{Space: o.Space, Pattern: s.Parsed.Encoded}
}

// readMarks reads those of every stage, and of the stages that they lead to.
func (o *verdict) readMarks(done func()) {
	all := newJoin(done)
	for _, s := range o.stages {
		o.readMarksOf(s, all)
	}
	all.end()
}

func (o *verdict) readMarksOf(s *judgedStage, all *join) {
	where, wasScattered := s.Span, s.isScattered
	if wasScattered && s.past != wire.PastSome {
		where = span.All(o.Placement.Shards)
	}
	var question command.Command = &command.AskStage{Query: o.queryOf(s)}
	if o.Gateway.ClusterVersion() < wire.Version6 {
		if s.past == wire.PastSome {
			return
		}
		question = &command.Count{Query: o.queryOf(s)} // Leaders of release 0.5 tell the past only with a count.
	}
	all.add()
	o.askEach(where, question, func(a *command.Answer) { o.hearMarks(s, a, all) }, func() {
		if s.isScattered != wasScattered && s.past != wire.PastSome {
			o.readMarksOf(s, all)
		}
		all.end()
	})
}

func (o *verdict) hearMarks(s *judgedStage, a *command.Answer, all *join) {
	o.hearPast(s, a)
	var facts command.StageFacts
	if len(a.Body) > 0 {
		_ = wire.Decode(a.Body, &facts) // a leader has encoded it
	}
	s.isScattered = s.isScattered || facts.HasShrunk
	for _, pattern := range facts.After {
		if o.Ended() || o.stage(string(pattern)) != nil {
			continue
		}
		if len(o.stages) > limits.StageLinks {
			o.Fail(errcode.New(errcode.TooLarge, "the campaign has more earlier stages than the limit of %d; wait for a narrower pattern", limits.StageLinks))
			return
		}
		to, _ := routing.NewRoute(pattern, &o.Placement) // it was checked before it was recorded
		earlier := &judgedStage{Route: to}
		o.stages, o.hasNewStage = append(o.stages, earlier), true
		o.include(to)
		o.readMarksOf(earlier, all)
	}
}

func (o *verdict) hearPast(s *judgedStage, a *command.Answer) {
	past := a.Past
	if a.Outcome.Count+a.Claimed+a.Delayed+a.Parked > 0 {
		past = wire.PastSome
	}
	s.past = max(s.past, past)
}

// examine follows an instant without work. It asks all its questions at once.
func (o *verdict) examine() {
	for _, s := range o.stages {
		if o.seat.SawBegun(s.Text) {
			s.past, s.hadBegun = wire.PastSome, true
		}
	}
	if o.hasNewMarks() {
		o.awaitQuiet()
		return
	}
	var left []byte
	all := newJoin(func() { o.sumParked(nil, o.stages, func() { o.judge(left) }) })
	for _, s := range o.stages {
		if !s.hadBegun || o.seat.Lack()&wire.LacksLinks == 0 { // Otherwise round two, which followed the instant, has read all that matters.
			o.readMarksOf(s, all)
		}
		if s.parked = 0; o.lack()&wire.LacksParked == 0 {
			all.add()
			o.askEach(s.Span, &command.Count{Query: o.queryOf(s)}, func(a *command.Answer) { o.hearCount(s, a) }, all.end)
		}
	}
	if o.lack()&wire.LacksOtherNumbers == 0 {
		all.add()
		o.findOtherNumbers(func(job []byte) {
			left = job
			all.end()
		})
	}
	all.end()
}

// hasNewMarks reports whether a stage may have begun or been linked after the last probe's instant.
func (o *verdict) hasNewMarks() bool {
	return o.hasNewStage || slices.ContainsFunc(o.stages, func(s *judgedStage) bool { return s.past == wire.PastSome && !s.hadBegun })
}

// hearCount takes work for news, since it may be parked jobs that were requeued after the probe.
func (o *verdict) hearCount(s *judgedStage, a *command.Answer) {
	s.parked += a.Parked
	o.hasNews = o.hasNews || a.Outcome.Count+a.Claimed+a.Delayed > 0
	if a.Parked > 0 {
		o.hearPast(s, a)
	}
}

// judge ends the request, unless there is reason to wait on. left is a job with the other kind of number, or nil.
func (o *verdict) judge(left []byte) {
	isUnbegun := func(s *judgedStage) bool { return s.past != wire.PastSome && !o.Judging.AllowEmpty }
	// A stage that only workers have named gets its time to begin. If it does not, that is for them to report.
	empty := slices.DeleteFunc(slices.Clone(o.stages), func(s *judgedStage) bool { return !isUnbegun(s) || !s.isNamed })
	unknown := slices.IndexFunc(empty, func(s *judgedStage) bool { return s.past == wire.PastUnknown })
	hasParked := slices.ContainsFunc(o.stages, func(s *judgedStage) bool { return s.parked > 0 })
	defer o.wakeOthers()
	switch {
	case o.hasNewMarks():
		o.awaitQuiet()
	case left != nil:
		o.pronounceLeft(left)
	case o.hasNews:
		o.lookAgain(o.awaitQuiet)
	case !o.isLastLook && slices.ContainsFunc(o.stages, isUnbegun):
		o.Later(min(firstJobPoll, max(o.patientUntil-o.Gateway.Env.Now(), 0)), o.awaitQuiet)
	case hasParked && !o.Judging.AllowParked: // Those of an earlier stage may be why a later one has had no job.
		o.pronounce(wire.CampaignParked, "the campaign ended with parked jobs")
	case len(empty) == 0:
		o.pronounce(wire.CampaignDone, "")
	case !o.Judging.ExpectsJobs && o.Gateway.ClusterVersion() < wire.Version6:
		o.pronounce(wire.CampaignDone, "") // So do the nodes of release 0.5, which refuse HTTP's allow_empty.
	case unknown >= 0:
		o.pronounce(wire.CampaignPastUnknown, "no job matches %.200s, and the cluster cannot tell whether one ever has", notation.Text(empty[unknown].Parsed.Encoded))
	case o.Judging.ExpectsJobs:
		o.pronounce(wire.CampaignNoJobs, "the pattern %.200s has never had a job", notation.Text(empty[0].Parsed.Encoded))
	case o.hasSeenOthers:
		o.pronounce(wire.CampaignNoJobs, "the pattern %.200s has never had a job, while other tuples are waiting or claimed in its space", notation.Text(empty[0].Parsed.Encoded))
	default:
		o.seekOpenJobs()
	}
}

// seekOpenJobs accepts a stage that has never had a job if its space has none that the caller may have meant.
// Those that it finds may be the stage's first, so another probe follows.
func (o *verdict) seekOpenJobs() {
	o.askEach(span.All(o.Placement.Shards), &command.FindOpenJobs{Space: o.Space}, func(a *command.Answer) {
		if a.Outcome.Status == command.Done && !o.hasSeenOthers {
			o.hasSeenOthers = true
			o.awaitQuiet()
		}
	}, func() {
		if !o.hasSeenOthers {
			o.pronounce(wire.CampaignDone, "")
		}
	})
}

// pronounceLeft ends the request with what the search for the other kind of number has found.
func (o *verdict) pronounceLeft(job []byte) {
	if job == nil {
		o.pronounce(wire.CampaignDone, "")
		return
	}
	o.pronounce(wire.CampaignJobsLeft, "jobs are left that differ from %.200s only by int against float, such as %.200s", notation.Text(o.Pattern), notation.Text(job))
}

func (o *verdict) pronounce(ending, format string, args ...any) {
	v := &wire.Verdict{Ending: ending, Message: fmt.Sprintf(format, args...), Parked: o.parked}
	var parked []string
	for _, s := range o.stages {
		if s.parked > 0 && len(parked) <= limits.Stages {
			parked = append(parked, fmt.Sprintf("%d of %.200s", s.parked, notation.Text(s.Parsed.Encoded)))
		}
	}
	v.ParkedStages = strings.Join(parked, ", ")
	if ending == wire.CampaignParked {
		v.Message += ": " + v.ParkedStages
	}
	o.Reply(&wire.Reply{Verdict: v})
	o.tellOthers(v)
}

// linkStage records the earlier stages of a worker's pattern, on each home of its bags.
type linkStage struct{ wait }

func (o *linkStage) Start() {
	if o.Gateway.ClusterVersion() < wire.Version6 {
		o.Fail(errcode.New(errcode.Version, "recording earlier stages needs release 0.6 on every node"))
		return
	}
	note := &command.NoteStage{Query: command.Query{Space: o.Space, Pattern: o.Pattern}, After: o.After}
	o.askEach(o.Span.Fixed(), note, func(*command.Answer) {}, func() { o.Reply(&wire.Reply{}) })
}

// ask calls hear with an answer, unless that is a refusal, which ends the request.
func (o *wait) ask(shard uint32, c command.Command, hear func(*command.Answer)) {
	o.Call(shard, c, func(a *command.Answer) {
		if a.Outcome.Status == command.Refused {
			o.Conclude(shard, &a.Outcome)
		} else {
			hear(a)
		}
	})
}

// askEach asks each shard of a span, and then calls done, unless the request has ended.
func (o *wait) askEach(where span.Span, c command.Command, hear func(*command.Answer), done func()) {
	shards := &kernel.Sweep{Request: &o.Request, Span: o.Gateway.Spans.Current(where), IsSmall: true, Done: done}
	shards.Ask = func(shard uint32) {
		o.ask(shard, c, func(a *command.Answer) {
			if hear(a); !o.Ended() {
				shards.Hear(shard, a)
				shards.Advance()
			}
		})
	}
	shards.Start()
}

// join calls done once each task that was added has ended, and so has the one that made it.
type join struct {
	pending int
	done    func()
}

func newJoin(done func()) *join { return &join{1, done} }

func (j *join) add() { j.pending++ }

func (j *join) end() {
	if j.pending--; j.pending == 0 {
		j.done()
	}
}
