package httpapi

import (
	"context"
	"errors"
	"fmt"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// These are the causes for which the node itself ends requests.
var (
	errCutOff   = errcode.New(errcode.Unavailable, "this node is cut off from its cluster")
	errStopping = errcode.New(errcode.Unavailable, "this node is stopping")
)

// endWith returns a context that other ends too, with its cause, until leave is called.
func endWith(parent, other context.Context) (ctx context.Context, leave func()) {
	ctx, cancel := context.WithCancelCause(parent)
	if other.Err() != nil {
		cancel(context.Cause(other))
	}
	stop := context.AfterFunc(other, func() { cancel(context.Cause(other)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// explainEnding names the cause of a request that the node has ended. An outcome that is unknown stays so.
func explainEnding(ctx context.Context, err error) error {
	cause, ok := errors.AsType[*errcode.Error](context.Cause(ctx))
	if !ok || err == nil {
		return err
	}
	switch errcode.From(err).Code {
	case errcode.Timeout:
		return errcode.New(cause.Code, "%s; nothing was changed, so ask another node", cause.Message)
	case errcode.OutcomeUnknown:
		return fmt.Errorf("%s, so ask another: %w", cause.Message, err)
	default:
		return err
	}
}
