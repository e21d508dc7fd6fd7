package cli_test

import "github.com/stretchr/testify/require"

func bagWidths(s *shell) {
	s.prints("auto, on 1 shard", "bag", "show", jobs)
	s.prints("ordered, on 1 shard", "bag", "set", jobs, "--ordered")
	require.Regexp(s, `^wide, on \d+ shards$`, s.ok("bag", "set", jobs, "--wide"))
	require.Regexp(s, `^\{"width":"wide","shards":\[\d+(,\d+)+\]\}$`, s.ok("bag", "show", jobs, "--json"))
	s.fails(2, "one of the flags", "bag", "set", jobs)
	s.fails(2, "none of the others", "bag", "set", jobs, "--wide", "--auto")
	s.fails(2, "a type in each other", "bag", "show", `("job", 1)`)
}

func bagKeepsItsBest(s *shell) {
	const scores = `("score", ?int, ?float)`
	s.ok("out", `("score", 1, -7.5)`, `("score", 2, -9.5)`, `("score", 3, -8.5)`)
	s.fails(2, "would delete up to 1 for good", "bag", "set", scores, "--keep", "2", "--lowest")
	s.prints("3", "count", scores)
	s.prints("auto, on 1 shard, keeps the 2 lowest by field 2", "bag", "set", scores, "--keep", "2", "--lowest", "--yes")
	s.prints("0", "count", `("score", 1, ?float)`)
	require.Regexp(s, `^\{"width":"auto","keep":2,"field":2,"lowest":true,"shards":\[\d+\]\}$`, s.ok("bag", "show", scores, "--json"))
	s.fails(2, `a number from 1, or "all"`, "bag", "set", scores, "--keep", "0")
	s.fails(2, "at most the best 100000", "bag", "set", scores, "--keep", "100001")
	s.fails(2, "field 0", "bag", "set", scores, "--keep", "2", "--field", "0")
	s.fails(2, "need a number of tuples to keep", "bag", "set", scores, "--wide", "--lowest")
	s.fails(2, "keeps only its best", "work", scores, "--until-done", "--", "true")
	s.prints("auto, on 1 shard", "bag", "set", scores, "--keep", "all")
}
