package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
)

func TestRulesKeepOneExactTuple(t *testing.T) {
	runAll(t, map[string]func(*shell){"large IDs": largeIDs, "many fields": manyFields, "the claim's space": finishInTheClaimsSpace,
		"other sums": firstFloatConvertsOtherSums, "exact order": largeIntsCompareExactly, "wide bags": rulesInWideBags, "keys": keysKeepTheirTypes,
		"largest tuples": noTupleIsWidenedPastTheLimit})
}

// finishWith finishes a new job with these results and flags.
func (s *shell) finishWith(args ...string) *process {
	s.ok("out", `("job", 1, "a")`)
	return s.start(append([]string{"finish", s.claimID(jobs), "--keep-max", "best:1", "--add", "total:2"}, args...)...)
}

func firstFloatConvertsOtherSums(s *shell) {
	s.ok("out", `("total", "urgent", 5)`, `("best", 3)`, "--priority", "4")
	s.finishWith(`("total", "a", 1)`, `("total", "b", 2)`).exits(0)
	s.finishWith(`("total", "a", 0.5)`, `("total", "c", 3)`, `("best", 3.5)`).exits(0)
	s.sameLines(`("total", "a", 1.5)
("total", "b", 2.0)
("total", "c", 3.0)
("total", "urgent", 5.0)`, s.ok("scan", `("total", ?string, ?)`))
	s.prints(`("total", "urgent", 5.0)`, "rd", `("total", ?string, ?float)`)
	s.prints(`("best", 3.5)`, "scan", `("best", ?)`)
}

func pauseAndOrderFollowASumToFloats(s *shell) {
	const ints, floats = `("total", ?string, ?int)`, `("total", ?string, ?float)`
	s.finishWith(`("total", "a", 1)`).exits(0)
	s.ok("pause", ints)
	s.ok("bag", "set", ints, "--ordered")
	s.finishWith(`("total", "a", 0.5)`).exits(0)
	require.Contains(s, s.ok("bag", "show", floats, "--json"), `"ordered"`)
	s.fails(3, "paused", "claim", floats, "--timeout", "300ms")
	s.fails(3, "paused", "claim", `(?string, ?string, ?float)`, "--timeout", "300ms")
	s.ok("unpause", floats)
	s.ok("claim", floats)
}

func largeIntsCompareExactly(s *shell) {
	for _, step := range [][2]string{
		{"nan", "nan"}, {"9007199254740992.0", "9.007199254740992e+15"}, {"9007199254740993", "9007199254740993"},
		{"9007199254740992.0", "9007199254740993"}, {"nan", "9007199254740993"}, {"1e16", "1e+16"},
	} {
		s.finishWith(`("best", ` + step[0] + `)`).exits(0)
		s.counts(`("best", ?)`, 1, 0, 0)
		s.counts(`("best", `+step[1]+`)`, 1, 0, 0)
	}
}

func rulesInWideBags(s *shell) {
	s.finishWith(`("total", "a", 1)`, `("best", 4)`).exits(0)
	s.ok("bag", "set", `("total", ?string, ?float)`, "--wide")
	s.ok("bag", "set", `("best", ?float)`, "--wide")
	s.finishWith(`("total", "a", 2)`, `("best", 3)`).exits(0)
	s.finishWith(`("total", "a", 0.5)`, `("best", 3.5)`).exits(0)
	s.prints(`("total", "a", 3.5)`, "scan", `("total", ?string, ?)`)
	s.prints(`("best", 4.0)`, "scan", `("best", ?)`)

	s.ok("bag", "set", `("total", ?bool, ?int)`, "--wide")
	s.finishWith(`("total", true, 2)`).exits(0)
	s.finishWith(`("total", true, 0.5)`).exits(0)
	s.prints(`("total", true, 2.5)`, "scan", `("total", ?bool, ?)`)

	s.finishWith(`("total", 0x00, 1)`, `("total", 0x00, 0.5)`).exits(0)
	s.ok("bag", "set", `("total", ?bytes, ?int)`, "--wide")
	s.finishWith(`("total", 0x00, 2)`).exits(0)
	s.prints("1", "count", `("total", ?bytes, ?)`)
	s.prints("1", "count", `("total", ?bytes, 3.5)`)
}

func noTupleIsWidenedPastTheLimit(s *shell) {
	largest := `("total", "` + strings.Repeat("x", limits.TupleBytes-14) + `", 1)`
	s.start("out", "-").feed(largest).exits(0)
	s.finishWith(`("total", "a", 0.5)`).exits(0)
	s.finishWith("-").feed(largest).exits(2)
	s.counts(`("total", ?string, 1)`, 1, 0, 0)
}

func keysKeepTheirTypes(s *shell) {
	s.space += "-keyed"
	s.ok("space", "create", s.space, "--key", "total:1")
	var results []string
	for key := range 20 {
		results = append(results, fmt.Sprintf(`("total", %d, 1)`, key), fmt.Sprintf(`("total", %d.5, 1)`, key), fmt.Sprintf(`("total", %d, 0.5)`, key))
	}
	s.finishWith(results...).exits(0)
	for key := range 20 {
		s.counts(fmt.Sprintf(`("total", %d, 1.5)`, key), 1, 0, 0)
	}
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
