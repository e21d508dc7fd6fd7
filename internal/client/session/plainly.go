package session

import (
	"context"
	"strings"
)

var contextWords = strings.NewReplacer(
	context.DeadlineExceeded.Error(), "the time limit was reached", context.Canceled.Error(), "the call was cancelled")

// plainly words the end of a context for users who do not know Go. It still matches the original with errors.Is.
type plainly struct{ error }

func (p plainly) Error() string { return contextWords.Replace(p.error.Error()) }
func (p plainly) Unwrap() error { return p.error }
