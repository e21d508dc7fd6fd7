package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWait(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"parked jobs": parkedJobsFail, "allowed": badLastJobsAreAllowed, "misspelt": misspeltWait, "early": waitBeforeFirstJob, "part": waitForAPart,
		"empty": waitForAnEmptyStage,
	})
}

// finishAndWait runs a campaign of one job, and checks that nothing holds up its wait.
func (s *shell) finishAndWait(job string) {
	s.ok("out", job)
	s.ok("in", job)
	s.ok("wait", job)
}

// A licence expires after 13 of 20 jobs.
func parkedJobsFail(s *shell) {
	const pattern = `("job", ?int)`
	s.start("out", "-").feed(numbered(`("job", %d)`+"\n", 0, 20)).exits(0)
	s.start("work", pattern, "--until-done", "--tries", "2", "--", s.script(`[ $2 -lt 13 ]`)).exits(5)
	s.counts(pattern, 0, 0, 7)
	s.fails(5, "--allow-parked", "wait", pattern)
	s.ok("work", pattern, "--until-done", "--allow-parked", "--", "true")
	s.prints(`{"parked":7}`, "wait", pattern, "--allow-parked", "--json")
	s.finishAndWait(`("later", 1)`)
	s.fails(5, `7 of ("job", ?int)`, "wait", `("later", ?int)`, "--after", pattern)
}

// One worker holds 16 jobs, of which every other is bad, until a second has failed its last three in a row.
func badLastJobsAreAllowed(s *shell) {
	const pattern = `("job", ?int)`
	s.start("out", "-").feed(numbered(`("job", %d)`+"\n", 0, 22)).exits(0)
	program := s.script(`if [ $2 -ge 16 ]; then [ $2 -lt 19 ]; else until [ -e go ]; do sleep 0.1; done; exit $((1 - $2 % 2)); fi`)
	work := func(slots string) *process {
		return s.start("work", pattern, "--until-done", "--allow-parked", "--tries", "1", "--jobs", slots, "--", program)
	}
	awaitCount := func(want string) {
		s.until(func() bool { return strings.Contains(s.ok("count", pattern, "--json"), want) })
	}
	busy := work("16")
	awaitCount(`"claimed":16`)
	unlucky := work("1")
	awaitCount(`"parked":3`)
	s.write("go", "")
	busy.exits(0)
	unlucky.exits(0)
	s.counts(pattern, 0, 0, 11)
}

// Each of these waits half a minute for a first job.
func misspeltWait(s *shell) {
	s.ok("out", `("job", 1, "kras")`)
	s.ok("work", jobs, "--until-done", "--", "true")
	for _, waiter := range []*process{
		s.start("wait", `("jobs", ?int, ?string)`),
		s.start("wait", `("jobs", ?int>0, ?string)`),
		s.start("wait", `("job", ?int)`),
		s.start("wait", jobs, "--after", `("dok", ?int)`),
	} {
		waiter.exits(1)
		require.Contains(s, waiter.stderr.String(), "has never had a job")
	}
}

func waitBeforeFirstJob(s *shell) {
	s.fails(3, "timed out", "wait", jobs, "--timeout", "300ms")
	waiter := s.start("wait", jobs)
	s.finishAndWait(`("job", 1, "C")`)
	waiter.exits(0)
}

// A wider pattern has taken these jobs, so the cluster cannot tell a part of them from a misspelt one.
func waitForAPart(s *shell) {
	s.ok("out", `("job", 1, "kras")`)
	s.ok("work", jobs, "--until-done", "--", "true")
	const part = `("job", ?int, "kras")`
	for _, waiter := range []*process{
		s.start("wait", part), s.start("wait", `("job", ?int, "KRAS")`), s.start("work", part, "--until-done", "--", "true"),
		s.start("work", jobs, "--until-done", "--after", `("job", ?int>=1, ?string)`, "--", "true"),
	} {
		waiter.exits(6)
		require.Regexp(s, "cannot tell .* --allow-empty", waiter.stderr.String())
	}
	s.ok("wait", part, "--allow-empty")
	s.ok("work", part, "--until-done", "--allow-empty", "--", "true")
}

func waitForAnEmptyStage(s *shell) {
	s.ok("out", `("job", 1, "kras")`)
	s.fails(3, "timed out", "wait", `("hit", ?int)`, "--after", jobs, "--allow-empty", "--timeout", "300ms")
	s.ok("work", jobs, "--until-done", "--", "true")
	s.ok("work", `("hit", ?int)`, "--until-done", "--after", jobs, "--allow-empty", "--", "true")
}
