package machine

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var randomScripts = flag.Uint64("scripts", 10, "how many random scripts to play")

// randomSteps are templates. NEW stands for a number that is used once, CLAIM for a claim in force, and SPACE for any space.
// One choice is made from each list in braces.
var randomSteps = []string{
	"out job(NEW) {|priority=2} {||delay=100}",
	"group last(NEW) job(NEW) job(NEW) {|priority=2} {||delay=100} {|allow-parked=yes}",
	"claim cNEW SPACE {|tries=2|tries=3} {||tag=v1} {|shared=yes}",
	"claim cNEW SPACE {|tries=1} {||tag=v1}",
	"claim cNEW",
	"copy cNEW of=CLAIM {|tries=2} {||tag=v1} {|relieves=yes} {|proven=yes}",
	"copy cNEW of=CLAIM",
	"save CLAIM {same|sNEW} {|large=yes}",
	"save CLAIM sNEW {|large=yes}",
	"put vNEW for=CLAIM",
	"finish CLAIM {|result(NEW)} {|next=cNEW}",
	"{fail|park|interrupt|release|later|take-back} CLAIM {||delay=100}",
	"{fail|die|expire} CLAIM",
	"{move to=far|move in=far to=near|move in=near to=main|move in=far to=main|move to=near}",
	"{requeue|requeue afresh=yes|requeue|drop} SPACE",
	"{tick 200|tick 200|tick 200|take SPACE|set job(?) job(NEW) SPACE|cancel SPACE}",
}

// randomStep returns "" if its choice needs a claim, and there is none.
func (r *scriptRig) randomStep(random *rand.Rand, last *int) string {
	text := randomSteps[random.IntN(len(randomSteps))]
	text = strings.ReplaceAll(text, "SPACE", []string{"", "", "", "", "in=near", "in=far"}[random.IntN(6)])
	for strings.Contains(text, "{") {
		before, rest, _ := strings.Cut(text, "{")
		list, after, _ := strings.Cut(rest, "}")
		choices := strings.Split(list, "|")
		text = before + choices[random.IntN(len(choices))] + after
	}
	for ; strings.Contains(text, "NEW"); *last++ {
		text = strings.Replace(text, "NEW", fmt.Sprint(*last), 1)
	}
	var claims []string
	for name := range r.inForce {
		claims = append(claims, strings.TrimSuffix(name, "(copy)"))
	}
	switch {
	case !strings.Contains(text, "CLAIM"):
		return text
	case len(claims) == 0:
		return ""
	default:
		return strings.ReplaceAll(text, "CLAIM", claims[random.IntN(len(claims))])
	}
}

// checkJobs requires that no job is held twice, and that as many last jobs wait as there are groups with members.
// It returns the jobs.
func (r *scriptRig) checkJobs(story string) map[string]bool {
	jobs, groups, lastJobs := map[string]bool{}, map[uint64]bool{}, 0
	for _, t := range r.everyTuple() {
		text := notation.Text(t.encoded)
		switch {
		case strings.HasPrefix(text, `("job"`):
			require.False(r.t, jobs[text], "%s is held twice after\n%s", text, story)
			if jobs[text] = true; t.note.Group != 0 {
				groups[t.note.Group] = true
			}
		case t.bag.Area() == wire.Delayed:
			lastJobs++
		}
	}
	require.Len(r.t, groups, lastJobs, "the groups and their last jobs differ after\n%s", story)
	return jobs
}

// states returns what each job would resume from.
func (r *scriptRig) states() map[string]string {
	states := map[string]string{}
	for _, t := range r.everyTuple() {
		if states[notation.Text(t.encoded)] = ""; t.note.Saved != nil {
			states[notation.Text(t.encoded)] = r.stateOf(t)
		}
	}
	return states
}

// Random scripts cross three features and more. They have no stated outcomes, so they check what holds after any step.
func TestRandomScripts(t *testing.T) {
	t.Parallel()
	for seed := range *randomScripts {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			restarts := scriptVariants["replayed from the log"]
			restarts.repeatsRequests = true
			random, plain, restarted := rand.New(rand.NewPCG(seed, 0)), newScriptRig(t, variant{}), newScriptRig(t, restarts)
			var story string
			var before map[string]bool
			var states map[string]string
			for i, last := 0, 0; i < 150; i++ {
				text := plain.randomStep(random, &last)
				if text == "" {
					continue
				}
				s := parseStep(story+text, text)
				outcome := plain.play(s)
				story += text + " => " + outcome + "\n"
				require.Equal(t, outcome, restarted.play(s), story)
				restarts.afterStep(restarted, i)
				require.Equal(t, plain.describe(), restarted.describe(), story)

				statesNow := plain.states()
				for job, state := range states {
					if now, exists := statesNow[job]; exists && now != state && s.verb != "save" && !strings.Contains(text, "afresh") {
						require.Fail(t, "a state is lost", "%s had %s before the last of\n%s", job, state, story)
					}
				}
				states = statesNow

				after, ended := plain.checkJobs(story), 0
				for job := range before {
					if !after[job] {
						ended++
					}
				}
				switch before = after; {
				case s.verb == "cancel" || s.verb == "drop":
					require.Equal(t, outcome, fmt.Sprint(ended), story)
				case s.verb == "finish" || s.verb == "take" && strings.Contains(outcome, "job"):
					require.Equal(t, 1, ended, story)
				case s.verb != "set" || ended > 1:
					require.Zero(t, ended, "a job is lost after\n%s", story)
				}
			}
		})
	}
}
