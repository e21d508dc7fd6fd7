// Package scenarios tests one known way to fail at a time, on real node processes.
// docs/testing.md lists them.
package scenarios
