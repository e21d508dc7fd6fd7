package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"time"
)

// revocationWait is how long a revoked token may still work.
const revocationWait = 10 * time.Second

// clientCreds is the connection file of the libraries, the workers and the commands. HTTP keeps the first admin's token.
func (c *Cluster) clientCreds() string {
	if c.r.Rotate && c == c.r.cl {
		return c.r.creds("client.json")
	}
	return c.r.creds("admin.json")
}

// rotateTokens follows the manual's recipe every few seconds, until the load ends. No client may notice, so the workloads' own
// checks judge it. The function that it returns checks that the old tokens have really ended.
func (r *Run) rotateTokens() (end func()) {
	if !r.Rotate {
		return func() {}
	}
	asAdmin := func(args ...string) (int, string) {
		return r.cl.cli(time.Minute, append(args, "--credentials", r.creds("admin.json"))...)
	}
	// A create that a fault has cut short is left, and the next has another name.
	renew := func() (name, token string) {
		for r.ctx.Err() == nil {
			name = fmt.Sprint("client", r.serial.Add(1))
			if code, _ := asAdmin("token", "create", name, "--role", "admin", "--out", r.creds(name)); code == 0 {
				var file struct{ Token string }
				text, err := os.ReadFile(r.creds(name))
				must(err)
				must(json.Unmarshal(text, &file))
				must(os.Rename(r.creds(name), r.cl.clientCreds()))
				return name, file.Token
			}
			time.Sleep(200 * time.Millisecond)
		}
		return "", ""
	}
	var revoked []string
	var last T
	var rotating sync.WaitGroup
	name, token := renew()
	rotating.Go(func() {
		for time.Sleep(time.Second); r.load.Err() == nil; time.Sleep(rand.N(6 * time.Second)) {
			oldName, oldToken := name, token
			name, token = renew()
			if code, _ := asAdmin("token", "revoke", oldName); code == 0 {
				revoked, last = append(revoked, oldToken), now()
			}
		}
	})
	return func() {
		rotating.Wait()
		time.Sleep(last + revocationWait - now())
		say("%d tokens were rotated", len(revoked))
		if len(revoked) == 0 || !r.admits(token) {
			r.violate("check-completed", "no token was rotated, or the last one does not work")
		}
		for i, old := range revoked {
			if r.admits(old) {
				r.violate("revoked-for-good", "the token of rotation %d still works", i)
			}
		}
	}
}

// admits reports whether some node does not refuse a token.
func (r *Run) admits(token string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for _, n := range r.cl.nodes {
		request, err := http.NewRequestWithContext(ctx, "GET", r.scheme+n.addr+"/v1/spaces", nil)
		must(err)
		request.Header.Set("Authorization", "Bearer "+token)
		reply, err := r.http.Do(request)
		if err != nil {
			r.violate("no-failed-request", "%v", err)
			continue
		}
		if _ = reply.Body.Close(); reply.StatusCode != http.StatusUnauthorized {
			return true
		}
	}
	return false
}
