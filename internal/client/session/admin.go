package session

import (
	"context"
	"encoding/json"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Admin runs a command of package admin, with bodies in JSON. request and reply may be nil.
func (s *Session) Admin(ctx context.Context, command string, request, reply any) (err error) {
	var body []byte
	if request != nil {
		if body, err = json.Marshal(request); err != nil {
			return errcode.New(errcode.Invalid, "%s: %v", command, err)
		}
	}
	answer, err := s.Call(ctx, &wire.Request{Op: wire.OpAdmin, Name: command, Body: body})
	if err != nil || reply == nil || len(answer.Body) == 0 {
		return err
	}
	return json.Unmarshal(answer.Body, reply)
}
