package session

import "context"

type cutOffKey struct{}

// OnCutOff returns a context whose calls have notify run if their node is cut off from what they need.
// Only an InProcess session is told of that. notify must neither block nor use the session.
func OnCutOff(ctx context.Context, notify func()) context.Context {
	return context.WithValue(ctx, cutOffKey{}, notify)
}

func (s *Session) cutOffNotifier(ctx context.Context) (notify func()) {
	if s.config.InProcess {
		notify, _ = ctx.Value(cutOffKey{}).(func())
	}
	return notify
}
