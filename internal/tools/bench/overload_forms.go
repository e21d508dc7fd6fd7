package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/shardline/shardline"
)

// claimTimeout is that of the form "timeouts".
const claimTimeout = time.Second

// doJob takes a job and stores its results. The form "work" uses it only for its calm stages.
func (r *overloadRun) doJob(ctx context.Context, client *shardline.Client) (err error) {
	// Jobs that shared a context would all lock it on every call. Closing the clients ends them.
	switch ctx := context.WithoutCancel(ctx); r.Form {
	case "http":
		err = r.doJobOverHTTP(ctx, r.Addrs[rand.IntN(len(r.Addrs))])
	case "plain":
		err = takeAndWrite(ctx, client)
	default:
		err = r.claimAndFinish(ctx, client)
	}
	switch {
	case errors.Is(err, errShed):
		r.shed.Add(1)
		return nil
	case err == nil:
		r.done.Add(1)
	}
	return err
}

var errShed = errors.New("the job was not taken")

func takeAndWrite(ctx context.Context, client *shardline.Client) error {
	job, err := client.In(ctx, overloadJob)
	if err != nil {
		return fmt.Errorf("in: %w", err)
	}
	return client.OutBatch(ctx, overloadResults(job.Int(1)))
}

func (r *overloadRun) claimAndFinish(ctx context.Context, client *shardline.Client) error {
	claiming, cancel := ctx, func() {}
	if r.Form == "timeouts" {
		claiming, cancel = context.WithTimeout(ctx, claimTimeout)
	}
	began := time.Now()
	claim, err := client.Claim(claiming, overloadJob)
	claimed := time.Now()
	cancel()
	switch {
	case errors.Is(err, context.DeadlineExceeded): // The library releases a claim that comes too late.
		return errShed
	case err != nil:
		return fmt.Errorf("claim: %w", err)
	}
	id := claim.Tuple.Int(1)
	if _, err := client.Rd(ctx, shardline.Pattern{"param", id % overloadParams}); err != nil {
		return fmt.Errorf("rd: %w", err)
	}
	if err := claim.Finish(ctx, shardline.Effects{Batch: overloadResults(id)}); err != nil {
		return fmt.Errorf("finishing %v after a claim that took %v: %w", time.Since(claimed), claimed.Sub(began), err)
	}
	return nil
}

// startLoops runs the library's loop on every connection until stop is called.
func (r *overloadRun) startLoops(ctx context.Context, slots int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	observe := shardline.WithObserver(func(report shardline.JobReport) {
		switch {
		case report.Outcome == shardline.JobFinished:
			r.begun.Add(1)
			r.done.Add(1)
		case errors.Is(report.Err, shardline.ErrClaimLost):
			r.running.Go(func() error { return report.Err })
		}
	})
	var loops sync.WaitGroup
	for _, client := range r.workers {
		loops.Add(1)
		r.running.Go(func() error {
			defer loops.Done()
			return client.Work(ctx, overloadJob, func(_ context.Context, job shardline.Tuple) (shardline.Effects, error) {
				time.Sleep(loopJobLength)
				return shardline.Effects{Batch: overloadResults(job.Int(1))}, nil
			}, shardline.WithSlots(slots), observe)
		})
	}
	return func() {
		cancel()
		loops.Wait()
	}
}

// loopJobLength lets busyJobs slots ask for 200,000 jobs a second.
const loopJobLength = 20 * time.Millisecond

var httpCallers = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: mostOpenJobs, IdleConnTimeout: 10 * time.Second}}

func (r *overloadRun) doJobOverHTTP(ctx context.Context, addr string) error {
	var claimed struct {
		Claim string
		Tuple []any
	}
	url := fmt.Sprintf("http://%s/v1/spaces/%s/", addr, cmp.Or(r.Space, "default"))
	if err := post(ctx, url+"claim", map[string]any{"pattern": []any{"job", map[string]string{"any": "int"}}}, &claimed); err != nil {
		return err
	}
	results := make([][]any, overloadPoses)
	for pose := range results {
		results[pose] = []any{"result", claimed.Tuple[1], pose}
	}
	return post(ctx, url+"finish", map[string]any{"claim": claimed.Claim, "tuples": results}, &struct{}{})
}

func post(ctx context.Context, url string, request, reply any) error {
	body, _ := json.Marshal(request) // It holds only plain values.
	call, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := httpCallers.Do(call)
	if err != nil {
		return err
	}
	body, err = io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close()); err != nil || response.StatusCode != http.StatusOK {
		return errors.Join(fmt.Errorf("%s: %s: %s", url, response.Status, body), err)
	}
	return json.Unmarshal(body, reply)
}
