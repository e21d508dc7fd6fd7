package cli_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSchedules(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"priorities": priorities, "delays": delays, "resumed load": resumedLoadKeepsItsPriority, "move": moveJobs, "held jobs": heldJobsAreReportedAsLeft,
		"top of two kinds": topPointsOutTheOtherKindOfNumber, "bag widths": bagWidths, "the best N": bagKeepsItsBest, "watch": watchGoesOnFromItsCursor,
		"a watch of two kinds": watchTakesBothKindsOfNumber, "settings of sums": pauseAndOrderFollowASumToFloats,
		"groups": groups,
	})
}

func priorities(s *shell) {
	s.ok("out", `("job", 1, "a")`, `("next", 0)`)
	s.ok("load", s.write("urgent.csv", "2,b\n"), "--as", "job", "--priority", "3")
	s.ok("out", `("job", 3, "c")`, "--priority", "9")
	s.fails(2, "from 0 to 9", "out", `("job", 4, "d")`, "--priority", "10")
	s.prints(`("job", 3, "c")`, "rd", jobs)
	whole := s.start("export", jobs)
	s.sameLines("job,3,c\njob,2,b\njob,1,a", whole.exits(0))
	require.Contains(s, whole.stderr.String(), "1 tuple had priority 9, 1 tuple had priority 3;")
	s.prints("job,2,b", "export", jobs, "--priority", "3")
	s.prints("job,1,a", "export", `("job", ?int<9, ?string)`, "--priority", "0")
	s.fails(2, "from 0 to 9", "export", jobs, "--priority", "10")
	s.ok("work", jobs, "--until-done", "--priority", "5", "--", "sh", "-c", `printf 'next\t%s\n' "$1"`)
	s.prints(`("next", 3)`+"\n"+`("next", 2)`+"\n"+`("next", 1)`+"\n"+`("next", 0)`, "scan", `("next", ?int)`)
}

func delays(s *shell) {
	s.ok("out", `("job", 1, "a")`, "--delay", "1h")
	s.ok("out", `("job", 2, "b")`, "--delay", "50ms")
	s.fails(2, "366 days", "out", `("job", 3, "c")`, "--delay", "9000h")
	s.ok("release", s.claim(), "--delay", "1h")
	require.JSONEq(s, `{"waiting":0,"claimed":2,"parked":0,"delayed":2}`, s.ok("count", jobs, "--json"))
	s.fails(3, "timed out", "wait", jobs, "--timeout", "300ms")
	s.prints("2", "cancel", jobs)
	s.ok("wait", jobs)
}

func resumedLoadKeepsItsPriority(s *shell) {
	load := []string{"load", s.write("jobs.csv", rows(0, manyRows)), "--as", "job"}
	p := s.start(append(load, "--priority", "4")...)
	s.until(func() bool { return s.ok("count", jobs) != "0" })
	_ = p.Process.Kill() // it may have won the race
	_ = p.Wait()
	resumed := s.start(append(load, "--priority", "2")...)
	resumed.exits(0)
	require.Contains(s, resumed.stderr.String(), "priority of 4")
	s.counts(jobs, manyRows, 0, 0)
	s.prints("0", "move", jobs, "--priority", "4")
}

func heldJobsAreReportedAsLeft(s *shell) {
	s.ok("out", `("job", 1, "a")`, `("job", 2, "b")`)
	s.claim()
	for _, args := range [][]string{{"move", jobs, "--priority", "1"}, {"cancel", jobs}} {
		p := s.start(args...)
		require.Equal(s, "1", p.exits(0))
		require.Contains(s, p.stderr.String(), "leaves out 1 job")
	}
}

func moveJobs(s *shell) {
	s.ok("load", s.write("jobs.csv", rows(0, manyRows)), "--as", "job")
	s.prints("1", "move", `("job", 17, ?string)`, "--priority", "1")
	s.prints(`("job", 17, "CCO")`, "rd", jobs)
	s.fails(2, "priority", "move", jobs)

	keyed := s.space + "-keyed"
	s.ok("space", "create", keyed, "--key", "job:1")
	p := s.start("move", jobs, "--to-space", keyed)
	s.until(func() bool { return s.ok("count", jobs) != fmt.Sprint(manyRows) })
	_ = p.Process.Kill() // it may have won the race
	_ = p.Wait()
	s.ok("move", jobs, "--to-space", keyed)
	s.counts(jobs, 0, 0, 0)
	s.space = keyed
	s.untilPrints(fmt.Sprint(manyRows), "count", jobs) // the killed move's last batch may still be on its way
	s.prints("1", "move", `("job", 17, ?string)`, "--priority", "0")
}

func topPointsOutTheOtherKindOfNumber(s *shell) {
	s.ok("out", `("score", -7.5)`, `("score", -11)`, `("score", -8)`, `("score", -30)`)
	s.prints(`("score", -11)`+"\n"+`("score", -8)`+"\n"+`("score", -7.5)`, "top", `("score", ?float>-20)`, "--lowest")
	s.ok("out", `("pose", -8.5, 0)`, `("pose", -7.5, 0.5)`)
	s.prints(`("pose", -8.5, 0)`, "top", `("pose", ?float, ?float)`, "--by", "1", "-n", "1", "--lowest")
	s.ok("out", `("pose", -9.5, "text")`)
	s.prints(`("pose", -8.5, 0)`+"\n"+`("pose", -7.5, 0.5)`, "top", `("pose", ?float, ?float)`, "--by", "1", "--lowest")
	s.ok("out", `("pose", -10.5, 2)`, `("pose", -11.5, 2.5)`)
	s.prints(`("pose", -8.5, 0)`+"\n"+`("pose", -7.5, 0.5)`, "top", `("pose", ?float, ?float<1.5)`, "--by", "1", "--lowest")
}

func groups(s *shell) {
	s.fails(2, "needs --then", "out", `("job", 1, "a")`, "--allow-parked")
	s.fails(2, "--then", "out", `("job", 1, "a")`, "--then", `("reduce", ?int)`)
	s.ok("out", `("job", 1, "a")`, `("job", 2, "b")`, "--then", `("reduce", 7)`)
	s.ok("finish", s.claim())
	s.fails(3, "timed out", "wait", `("reduce", ?int)`, "--timeout", "300ms")
	s.prints("0", "count", `("reduce", ?int)`)
	s.ok("work", jobs, "--until-done", "--", "true")
	s.prints(`("reduce", 7)`, "inp", `("reduce", ?int)`)
}
