package cli_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// With --until-done, exit code 0 means that wait would succeed, whatever has ended the worker.
func TestAWorkerSucceedsOnlyWhenItsCampaignIsDone(t *testing.T) {
	const left = `("job", 9, "left")`
	tests := map[string]func(*shell){}
	for way, flags := range map[string][]string{
		"idle": {"--exit-when-idle", "300ms"}, "limit": {"--limit", "1"}, "notice": {"--stop-after", "1s"},
	} {
		for kind, leave := range map[string]func(s *shell, space string){
			"delayed": func(s *shell, space string) { s.ok("out", left, "--delay", "1h", "--space", space) },
			"claimed": func(s *shell, space string) {
				s.ok("out", left, "--space", space)
				s.ok("claim", left, "--lease", "1h", "--space", space)
			},
		} {
			for _, suffix := range []string{"", "-other"} {
				tests[way+", "+kind+suffix] = func(s *shell) {
					served := s.space
					if suffix != "" {
						served = s.andAnother()
					}
					leave(s, s.space+suffix)
					s.add("a")
					s.start(slices.Concat([]string{"work", jobs, "--until-done", "--signal-grace", "0", "--space", served}, flags, []string{"--", "true"})...).exits(3)
				}
			}
		}
	}
	tests["limit, and none left"] = func(s *shell) {
		s.add("a", "b")
		s.ok("work", jobs, "--until-done", "--limit", "2", "--", "true")
	}
	tests["limit, and one parked"] = func(s *shell) {
		s.add("a", "b")
		s.start("work", jobs, "--until-done", "--limit", "2", "--tries", "1", "--", s.script(`[ $3 = a ]`)).exits(5)
	}
	runAll(t, tests)
}

// andAnother makes a second space, and returns the names of both.
func (s *shell) andAnother() string {
	s.ok("space", "create", s.space+"-other")
	return s.space + "," + s.space + "-other"
}

func TestFinishedWorkIsKept(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"a long signal grace at a notice": func(s *shell) {
			s.add("a", "wait")
			program := s.script(`[ $3 = wait ] && { echo > waiting; exec sleep 600; }; echo "('result', $2)"`)
			worker := s.start("work", jobs, "--ahead", "--signal-grace", "14s", "--grace", "1ms", "--", program)
			s.awaitFile("waiting")
			require.Contains(s, worker.signal(syscall.SIGUSR1).exits(0), "1 job finished")
		},
		"a suspended worker": func(s *shell) {
			s.add("a", "b", "c", "d", "e", "f")
			program := s.script(`echo > began.$3; until [ -e go ]; do sleep 0.02; done`)
			worker := s.start("work", jobs, "-j", "6", "--until-done", "--time-limit", "8s", "--", program)
			for _, name := range "abcdef" {
				s.awaitFile("began." + string(name))
			}
			worker.signal(syscall.SIGSTOP)
			s.write("go", "")
			time.Sleep(8 * time.Second)
			require.Contains(s, worker.signal(syscall.SIGCONT).exits(0), "6 jobs finished, 0 failed (0 parked), 0 handed back", worker.stderr.String())
		},
	})
}

func TestTheLimitOfSeveralSpacesCountsOnlyJobsThatHaveRun(t *testing.T) {
	runAll(t, map[string]func(*shell){"children leave": func(s *shell) {
		s.add(slices.Repeat([]string{"leave"}, 8)...)
		require.Contains(s, child{s, "json"}.work("--space", s.andAnother(), "--limit", "6").exits(0), "6 jobs finished")
	}})
}

func TestDroppedJobsDoNotShowThatAWorkerIsBroken(t *testing.T) {
	runAll(t, map[string]func(*shell){"parked drop": func(s *shell) {
		s.add(append([]string{"good"}, slices.Repeat([]string{"bad"}, 16)...)...)
		worker := s.start("work", jobs, "--tries", "1", "--signal-grace", "0", "--", s.script(`[ $3 = good ] && echo "('result', $2)"`))
		s.untilPrints(`"parked":16`, "count", jobs, "--json")
		s.ok("parked", "drop", jobs)
		s.ok("out", `("job", 20, "bad")`, `("job", 21, "good")`)
		s.ok("rd", `("result", 21)`)
		worker.signal(syscall.SIGTERM).exits(0)
	}})
}

func TestEmptyingASpaceDoesNotFinishItsCampaign(t *testing.T) {
	runAll(t, map[string]func(*shell){"space empty": func(s *shell) {
		s.add("a")
		worker := s.start("work", jobs, "--until-done", "--", s.script(`echo > began; until [ -e go ]; do sleep 0.02; done`))
		s.awaitFile("began")
		s.ok("space", "empty", s.space)
		s.write("go", "")
		worker.exits(3)
	}})
}

func TestAWorkerGoesOnWithItsOtherSpacesWhenOneIsEmptied(t *testing.T) {
	runAll(t, map[string]func(*shell){"under a job": func(s *shell) {
		other := s.space + "-other"
		s.ok("space", "create", other)
		s.ok("out", "--space", other, `("job", 0, "emptied")`)
		s.add("a")
		held, _, _ := strings.Cut(s.ok("claim", jobs), "\t")
		worker := s.start("work", jobs, "--space", other+","+s.space, "--until-done", "--", s.script(`echo > began.$3; until [ -e go ]; do sleep 0.02; done; echo "('result', $2)"`))
		s.awaitFile("began.emptied")
		s.ok("space", "empty", other)
		s.ok("out", `("job", 1, "b")`, `("job", 2, "c")`, `("job", 3, "d")`)
		s.ok("finish", held)
		s.write("go", "")
		require.Contains(s, worker.exits(3), "3 jobs finished")
		s.sameLines(numbered("(\"result\", %d)\n", 1, 4), s.ok("scan", childResults))
	}})
}

func TestAWorkerLeavesTheNextCampaignOfAnEmptiedSpaceAlone(t *testing.T) {
	withSlots := func(slots string) func(*shell) {
		return func(s *shell) {
			s.add("a", "b")
			last, _, _ := strings.Cut(s.ok("claim", jobs), "\t")
			worker := s.start("work", jobs, "--until-done", "-j", slots, "--", s.script(`echo "('result', $2)"`))
			s.ok("rd", childResults)
			worker.signal(syscall.SIGSTOP)
			s.ok("finish", last)
			s.ok("space", "empty", s.space)
			s.add("next")
			require.Contains(s, worker.signal(syscall.SIGCONT).exits(0), "1 job finished")
			s.isUntouched(1)
		}
	}
	runAll(t, map[string]func(*shell){"one slot": withSlots("1"), "two slots": withSlots("2"), "cut short": func(s *shell) {
		s.add("a")
		worker := s.start("work", jobs, "--until-done", "--", s.script(`echo > began; until [ -e go ]; do sleep 0.02; done`))
		s.awaitFile("began")
		s.ok("space", "empty", s.space)
		s.add("next")
		s.write("go", "")
		worker.exits(3)
		s.isUntouched(1)
	}})
}
