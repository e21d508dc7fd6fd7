// Package starter is the side of package witness that runs in the new process. It takes over while packages are being
// initialised, and imports so little that it comes before the slow ones. Only Linux has it.
package starter
