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
