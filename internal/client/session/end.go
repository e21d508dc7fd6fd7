package session

import "context"

// AfterEnd has another goroutine call f with the cause once the session has ended, unless stop is called first.
func (s *Session) AfterEnd(f func(error)) (stop func() bool) {
	return context.AfterFunc(s.life, func() { f(context.Cause(s.life)) })
}
