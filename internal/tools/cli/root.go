// Package cli is the shardline program: one file for each command or family of commands.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// version is the release's number, which the Python library states too.
const version = "0.7.0"

// The exit codes. docs/reference/cli.md lists them.
const (
	exitNoMatch  = 1
	exitRefused  = 2
	exitNoAnswer = 3
	exitFailed   = 4 // stopped after changing something, or a check failed
	exitParked   = 5
	exitUnsure   = 6 // no job is left, and the cluster cannot tell whether there was one
)

// errorCodeFlag is for the Python library, which runs load and export and raises their errors as its own.
const errorCodeFlag = "error-code"

// successVariable has a line to print after success. A parent that ignores SIGCHLD gets no exit code.
const successVariable = "SHARDLINE_SUCCESS_LINE"

// exitError gives err an exit code of its own. With a nil err, nothing is printed.
type exitError struct {
	code int
	err  error
}

func (e exitError) Error() string { return fmt.Sprint(e.err) }
func (e exitError) Unwrap() error { return e.err }

// Main runs the program and returns its exit code. The first SIGINT or SIGTERM
// cancels the command's context, and one after signalGrace ends the process.
func Main() int {
	return execute(cancelOnSignal(context.Background(), os.Interrupt, syscall.SIGTERM), newRootCommand())
}

// signalGrace is how long after a signal further ones are ignored. A closing terminal and
// timeout(1) each send theirs twice.
const signalGrace = 5 * time.Second

func cancelOnSignal(ctx context.Context, signals ...os.Signal) context.Context {
	ctx, stop := signal.NotifyContext(ctx, signals...)
	context.AfterFunc(ctx, func() { time.AfterFunc(signalGrace, stop) })
	return ctx
}

func execute(ctx context.Context, root *cobra.Command) int {
	defer flushLog(root)
	err := root.ExecuteContext(ctx)
	if err == nil {
		if line := os.Getenv(successVariable); line != "" {
			root.PrintErrln(line)
		}
		return 0
	}
	exit, ok := errors.AsType[exitError](err)
	if withCode, _ := root.PersistentFlags().GetBool(errorCodeFlag); withCode {
		root.PrintErrf("shardline error %s: %v\n", errcode.From(err).Code, err)
	} else if !ok || exit.err != nil {
		root.PrintErrln("shardline:", err)
	}
	switch {
	case ok:
		return exit.code
	case noAnswer(err):
		return exitNoAnswer
	default:
		return exitRefused
	}
}

func noAnswer(err error) bool {
	return !errcode.From(err).Code.Refusal() || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)
}

func newRootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:           "shardline",
		Short:         "A sharded, replicated tuple space for parallel programs",
		Version:       version,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().Bool(errorCodeFlag, false, "print an error's code before its message")
	_ = root.PersistentFlags().MarkHidden(errorCodeFlag) // the flag exists
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, cmd.CommandPath())
	})
	addGroup(root, "Run a cluster:", newDevCommand(), newServeCommand(), newCredentialsCommand(), newTokenCommand(), newNodeCommand(),
		newBackupCommand(), newRestoreCommand(), newRecoverCommand())

	addGroup(root, "Try and measure:", newDemoCommand(), newBenchCommand(), newDemoWorkerCommand())
	addGroup(root, "Run a campaign:", newLoadCommand(), newWorkCommand(), newSaveCommand(), newGuardCommand(), newFollowCommand(), newWaitCommand(), newExportCommand(),
		newStatusCommand(), newHeldCommand(), newHistoryCommand(), newParkedCommand(), newCancelCommand(), newMoveCommand(), newPauseCommand(), newUnpauseCommand(),
		newBagCommand(), newSpaceCommand())
	addGroup(root, "Work with tuples:", newOutCommand(), newInCommand(), newRdCommand(), newInpCommand(), newRdpCommand(), newAcknowledgeCommand(),
		newUpdateCommand(), newCountCommand(), newScanCommand(), newWatchCommand(), newTopCommand(), newValueCommand())
	addGroup(root, "Hold jobs by hand:", newClaimCommand(), newFinishCommand(), newReleaseCommand(), newFailCommand(), newRenewCommand())
	checkPathsFirst(root)
	return root
}

// addGroup lists commands under one heading of the help.
func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}
