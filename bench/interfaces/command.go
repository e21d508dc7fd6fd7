package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/notation"
)

// cliDoor starts a process for each call, and that is in its time.
type cliDoor struct{ flags []string }

func (d cliDoor) do(ctx context.Context, op string, input []byte) (got []byte, took time.Duration, err error) {
	run := func(stdin []byte, args ...string) (stdout []byte) {
		if began := time.Now(); err == nil {
			stdout, err = d.run(ctx, stdin, args...)
			took += time.Since(began)
		}
		return stdout
	}
	keep := func(lines []byte) {
		for line := range bytes.Lines(lines) {
			if err == nil {
				got, err = notation.ParseTuple(got, line)
			}
		}
	}
	pattern := notation.Text(encode(shardline.Tuple(items)))
	switch op {
	case "out":
		run(bytes.Join(printEach(input, notation.AppendText), []byte("\n")), op, "-")
	case "in":
		for err == nil && len(got) < len(input) {
			keep(run(nil, op, pattern, "--max", strconv.Itoa(len(split(input)))))
		}
	case "open in":
		keep(run(nil, "in", notation.Text(encode(shardline.Tuple(open)))))
	case "rd", "inp", "scan":
		keep(run(nil, op, pattern))
	case "rdp of nothing":
		stdout := run(nil, "rdp", pattern)
		if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 {
			err = nil
		}
		keep(stdout)
	case "update":
		keep(run(nil, op, `("total", ?int)`, "--field", "1", "--add", "1", "--initial", `("total", 0)`))
	case "claim and finish":
		claim, job, _ := bytes.Cut(run(nil, "claim", pattern), []byte("\t"))
		keep(job)
		run(nil, "finish", string(claim), resultOf(decode(input)[0]))
	case "count":
		keep(fmt.Appendf(nil, `("total", %s)`, bytes.TrimSpace(run(nil, op, pattern))))
	case "load":
		run(bytes.Join(printEach(input, notation.AppendJSON), []byte("\n")), op, "--format", "jsonl", "--again")
	case "export":
		keep(run(nil, op, pattern, "--format", "jsonl"))
	case "work":
		run(nil, op, pattern, "--until-done", "--", "sh", "-c", `echo "('result', $1)"`)
	case "work ahead":
		run(nil, "work", pattern, "--until-done", "--ahead", "--", "sh", "-c", `echo "('result', $1)"`)
	default:
		err = errors.ErrUnsupported
	}
	return got, took, err
}

func (d cliDoor) run(ctx context.Context, stdin []byte, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, *program, slices.Concat(args[:1], d.flags, args[1:])...)
	cmd.Stdin = bytes.NewReader(stdin)
	stdout, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%w: %s", err, exit.Stderr)
	}
	return stdout, err
}
