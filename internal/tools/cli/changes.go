package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// Once a command has changed something, each of its errors passes through this file.

// afterChange keeps an error, if any, from exiting as a refusal or saying that nothing changed.
func afterChange(err error) error {
	if err == nil {
		return nil
	}
	if _, hasCode := errors.AsType[exitError](err); hasCode || noAnswer(err) {
		return errcode.OfLaterStep(err)
	}
	return exitError{exitFailed, errcode.OfLaterStep(err)}
}

func stoppedPartway(err error, advice string) error {
	return afterChange(fmt.Errorf("stopped partway; the last step: %w\n%s", err, advice))
}

// unprinted returns the error, if any, of printing the answer to a change.
func unprinted(err error) error {
	if err == nil {
		return nil
	}
	return exitError{exitFailed, fmt.Errorf("the change was made, so do not repeat it, but the answer could not be printed: %w", err)}
}

// reportChange is report for a command that has made its change.
func (f *clientFlags) reportChange(cmd *cobra.Command, value any, format string, args ...any) error {
	outliveClosedPipes()
	return unprinted(f.report(cmd, value, format, args...))
}
