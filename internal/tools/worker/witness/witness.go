// Package witness tells whether a program's process group was told to stop from outside, which the program itself can hide.
//
// A witness is an idle process in that group. Only a descendant of a session's leader can join its groups. So the worker's
// executable runs first, as a starter that forks the witness and then becomes the program. See journal/late-stops.md.
package witness

import "errors"

// ErrNotStarted says that neither the witness nor the program has started. The caller may try the program alone, in a new command.
var ErrNotStarted = errors.New("the program could not be started with a witness")

// Witness is a process ID. The zero value has seen nothing.
type Witness int
