package witness

import "os/exec"

// Start has a command run with a witness, and calls start, which must start it. The program has no standard input.
func Start(program *exec.Cmd, start func() error) (Witness, error) { return StartEcho(program, start) }
