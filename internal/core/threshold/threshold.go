// Package threshold holds the switch that makes the core's size thresholds small.
//
// A threshold picks between two ways to the same answer, such as searching a bag at once or a
// little in each turn. Tests seldom have enough data to pass the real ones, so they also run
// with small ones. Nodes of one cluster may differ in this, since no outcome depends on it.
// So a limit that decides what a logged command does must be a constant.
package threshold

import "os"

// Variable is the environment variable that makes the thresholds small, if it is not empty.
const Variable = "SHARDLINE_TEST_SMALL_THRESHOLDS"

// Small reports whether this process uses the small thresholds.
// Those let small tests reach the code for large data. They are off because they split work that is quicker
// done at once, by a cost that was not measured. Turn them on only in tests. See
// journal/checks/checking-the-fast-paths.md.
var Small = os.Getenv(Variable) != ""

// RestlessSpans makes bags widen at a few tuples or jobs, and narrow again at once, so that tests meet spans which keep changing.
// It is apart from Small because a wide bag has no one order. Turn it on only in tests. See journal/wide/wide-bags.md.
var RestlessSpans = os.Getenv(RestlessVariable) != ""

// RestlessVariable is the environment variable that sets RestlessSpans, if it is not empty.
const RestlessVariable = "SHARDLINE_TEST_RESTLESS_SPANS"

// Of returns the value of a threshold in this process.
func Of[T any](usual, small T) T {
	if Small {
		return small
	}
	return usual
}
