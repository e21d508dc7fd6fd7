package cli_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestRulesKeepOneExactTuple(t *testing.T) {
	runAll(t, map[string]func(*shell){"large IDs": largeIDs, "many fields": manyFields, "the claim's space": finishInTheClaimsSpace})
}

func largeIDs(s *shell) {
	const first, second = "1152921504606846977", "1152921504606846978"
	program := s.script(`printf '("best", %s, %s)\n("total", %s, %s)\n' $2 $3 $3 $2`)
	for _, scores := range [][]string{{"1 " + first, "2 " + second, "3 7", "2.5 nan"}, {"2.5 nan", "3 7", "2 " + second, "1 " + first}} {
		for _, line := range append(scores, "4 "+first) {
			score, id, _ := strings.Cut(line, " ")
			s.ok("out", fmt.Sprintf(`("job", %q, %q)`, score, id))
			s.ok("work", `("job", ?string, ?string)`, "--until-done", "--keep-min", "best:1", "--add", "total:2", "--", program)
		}
		s.prints(`("best", 1.0, `+first+`)`, "in", `("best", ?, ?)`)
		s.prints("0", "count", `("best", ?, ?)`)
		s.sameLines(`("total", `+first+", 5.0)\n"+`("total", `+second+", 2.0)\n"+`("total", 7.0, 3.0)`+"\n"+`("total", nan, 2.5)`, s.ok("scan", `("total", ?, ?)`))
		s.ok("cancel", `("total", ?, ?)`)
	}
}

func manyFields(s *shell) {
	const six = "1.5, 1.5, 1.5, 1.5, 1.5, 1.5"
	for id, last := range []string{"0, 0.5", "0.5, 0"} {
		s.ok("out", fmt.Sprintf(`("job", %d, %q)`, id, last))
		s.ok("work", jobs, "--until-done", "--keep-min", "best:1", "--", s.script(`echo "('best', $2.5, `+six+`, $3)"`))
	}
	s.prints(`("best", 0.5, `+six+`, 0.0, 0.5)`, "scan", `("best"`+strings.Repeat(", ?", 9)+")")
}

func finishInTheClaimsSpace(s *shell) {
	s.ok("out", `("job", 1, "a")`, `("best", -11)`)
	claim, _, _ := strings.Cut(s.ok("claim", jobs), "\t")
	s.ok("finish", claim, `("best", -7.5)`, "--keep-min", "best:1", "--space", "default")
	s.prints(`("best", -11.0)`, "scan", `("best", ?)`)
}
