// Package scenarios tests one known way to fail at a time, on real node processes.
// docs/internals/promises.md lists them.
package scenarios
