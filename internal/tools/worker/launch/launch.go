// Package launch starts a job's program together with a witness in the program's own process group.
//
// Only a descendant of a session's leader can be in its groups. So the worker runs its own executable
// as that leader, which starts the witness and then becomes the program.
package launch

// Name is the first argument of a process that is to launch. The number of the first of its Descriptors
// follows, and then the witness's path, the program's path and all the program's arguments.
const Name = "shardline-launch"

// Descriptors counts the launcher's own: the witness's input and output, and a report. To that it writes
// the witness's process ID, or 0, and then an errno if the program could not be run, with a space after each.
const Descriptors = 3
