package dashboard

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// caller uses the HTTP API within this process, with the rights of the page's token.
type caller struct {
	api           http.Handler
	authorization string
}

// call sends request, which may be nil, and returns the API's refusal as a *errcode.Error.
func (c caller) call(ctx context.Context, method, path string, request, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	r, err := http.NewRequestWithContext(ctx, method, path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	r.Header.Set("Authorization", c.authorization)
	answer := &recorder{header: http.Header{}}
	c.api.ServeHTTP(answer, r)
	if answer.status == http.StatusOK {
		return json.Unmarshal(answer.Bytes(), reply)
	}
	var refusal struct{ Error errcode.Error }
	if json.Unmarshal(answer.Bytes(), &refusal) != nil {
		return errcode.New(errcode.Invalid, "there is no path %.100q", path)
	}
	return &refusal.Error
}

// recorder is an http.ResponseWriter that keeps the reply.
type recorder struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *recorder) Header() http.Header    { return r.header }
func (r *recorder) WriteHeader(status int) { r.status = status }
func (r *recorder) Flush()                 {}
