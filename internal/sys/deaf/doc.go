// Package deaf lets benchmarks and tests make a socket as silent as a lost machine's.
package deaf
