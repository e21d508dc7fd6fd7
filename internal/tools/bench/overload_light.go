package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
)

// The light users of an Overload run in a process of their own. Beside the load's 300,000 goroutines they would
// time that process's scheduler and collector, and not the cluster.

// LightUsersCommand is the hidden benchmark that runs LightUsers.
const LightUsersCommand = "light-users"

const (
	lightPause = 5 * time.Millisecond
	lightSpace = "light"
)

// lightOrder is what that process reads first. It ends with its input.
type lightOrder struct {
	Addrs              []string
	Credentials, Space string
}

// lightTime is what it writes for each request. User 0 is in the overloaded space.
type lightTime struct {
	User  int
	Began time.Time
	Took  time.Duration
}

// timer runs a request and records its time.
type timer func(request func() error) error

// LightUsers times a few requests a second in the overloaded bag, and as many in another space.
func LightUsers(ctx context.Context, in io.Reader, out io.Writer) error {
	var order lightOrder
	if err := json.NewDecoder(in).Decode(&order); err != nil {
		return err
	}
	going, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		_, _ = io.Copy(io.Discard, in) // An error ends it too.
		stop()
	}()
	var users errgroup.Group
	var times [2][]lightTime
	for user, step := range [...]func(context.Context, *shardline.Client, timer) error{claimAndRelease, outAndIn} {
		users.Go(func() error {
			client, err := shardline.Connect(ctx, order.Addrs, shardline.WithoutEnvironment(),
				shardline.WithCredentials(order.Credentials), shardline.WithSpace([]string{order.Space, lightSpace}[user]))
			if err != nil {
				return err
			}
			for err == nil && pace.Sleep(going, lightPause) {
				err = step(ctx, client, func(request func() error) error {
					began := time.Now()
					err := request()
					times[user] = append(times[user], lightTime{user, began, time.Since(began)})
					return err
				})
			}
			return errors.Join(err, client.Close())
		})
	}
	if err := users.Wait(); err != nil {
		return fmt.Errorf("a light user: %w", err)
	}
	return json.NewEncoder(out).Encode(append(times[0], times[1]...))
}

func claimAndRelease(ctx context.Context, client *shardline.Client, timed timer) error {
	var claim *shardline.Claim
	if err := timed(func() (err error) { claim, err = client.Claim(ctx, overloadJob); return err }); err != nil {
		return err
	}
	return timed(func() error { return claim.Release(ctx) })
}

func outAndIn(ctx context.Context, client *shardline.Client, timed timer) error {
	if err := timed(func() error { return client.Out(ctx, shardline.Tuple{"light", 1}) }); err != nil {
		return err
	}
	return timed(func() error { _, err := client.In(ctx, shardline.Pattern{"light", shardline.Int}); return err })
}

// lightStage is a time in which the light users' requests are reported under one name.
type lightStage struct {
	name     string
	from, to time.Time
}

func (r *overloadRun) timeLightUsers(name string, during func()) {
	from := time.Now()
	during()
	r.lightStages = append(r.lightStages, lightStage{name, from, time.Now()})
}

// startLightUsers returns what stops them and reports their times.
func (r *overloadRun) startLightUsers(ctx context.Context) (stop func() error, err error) {
	program := r.Program
	if program == "" {
		if program, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	var output bytes.Buffer
	users := exec.CommandContext(ctx, program, "bench", LightUsersCommand)
	users.Stdout, users.Stderr = &output, r.Log
	input, err := users.StdinPipe()
	if err == nil {
		err = users.Start()
	}
	if err != nil {
		return nil, err
	}
	sendErr := json.NewEncoder(input).Encode(lightOrder{r.Addrs, r.cluster.ConnectionFile(), cmp.Or(r.Space, "default")})
	return func() error {
		if err := errors.Join(sendErr, input.Close(), users.Wait()); err != nil {
			return fmt.Errorf("the light users: %w", err)
		}
		var times []lightTime
		err := json.Unmarshal(output.Bytes(), &times)
		r.reportLightUsers(times)
		return err
	}, nil
}

func (r *overloadRun) reportLightUsers(times []lightTime) {
	for _, stage := range r.lightStages {
		var users [2]latency
		for _, t := range times {
			if t.Began.After(stage.from) && t.Began.Before(stage.to) {
				users[t.User].record(0, t.Took)
			}
		}
		r.report.setMillis("light_"+stage.name+"_p99", users[0].percentile(99))
		r.report.setMillis("light_elsewhere_"+stage.name+"_p99", users[1].percentile(99))
	}
}
