package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

func TestOnlyATokenThatMayWriteGetsTheIDsOfHeldClaims(t *testing.T) {
	t.Parallel()
	f, jobs := startSecure(t, 1), shardline.Pattern{"job", shardline.Int}
	worker := f.connect()
	require.NoError(t, worker.Out(f.ctx, shardline.Tuple{"job", 1}))
	claim, err := worker.Claim(f.ctx, jobs)
	require.NoError(t, err)
	list := func(token string) string {
		_, body := f.request(f.Addrs()[0], "/v1/spaces/default/held", `{"pattern":["job",1]}`, "Authorization", "Bearer "+token)
		return body
	}
	readOnly := f.newToken("reader", "--role", "read-only")
	require.Contains(t, list(readOnly), `"tuple":["job",1],"host":`)
	require.NotContains(t, list(readOnly), `"claim"`)
	require.Contains(t, list(f.newToken("writer")), claim.ID())
	require.Contains(t, list(f.newToken("stranger", "--space", "other")), "forbidden")

	reader := f.connectAs(readOnly, f.Addrs()[0])
	for job, err := range reader.Held(f.ctx, jobs) {
		require.NoError(t, err)
		_, err = reader.TakeBack(f.ctx, job)
		require.ErrorIs(t, err, shardline.ErrForbidden)
		taken, err := worker.TakeBack(f.ctx, job)
		require.NoError(t, err)
		require.Zero(t, taken, "the listing has no secret")
	}
	require.NoError(t, claim.Finish(f.ctx, shardline.Effects{}))
}

func TestBagMetricsAddUpPrioritiesAndSetDelayedJobsApart(t *testing.T) {
	t.Parallel()
	f, jobs := startSecure(t, 1), shardline.Pattern{"job", shardline.Int}
	client := f.connect()
	for _, priority := range []string{"0", "5"} {
		f.mustRun("out", `("job", 1)`, `("job", 2)`, `("job", 3)`, `("job", 4)`, "--priority", priority)
		f.mustRun("out", `("job", 5)`, "--priority", priority, "--delay", "1h")
		claims, err := client.ClaimMany(f.ctx, jobs, 3, shardline.WithTries(1))
		require.NoError(t, err)
		require.NoError(t, claims[0].Finish(f.ctx, shardline.Effects{}))
		_, err = claims[1].Fail(f.ctx, "bad")
		require.NoError(t, err)
	}
	_, served := f.request(f.Addrs()[0], "/metrics", "", "Authorization", "Bearer "+f.newToken("prometheus", "--role", "read-only"))
	for _, state := range []string{"waiting", "claimed", "delayed", "done", "parked"} {
		require.Regexp(t, `(?m)^shardline_bag_`+state+`\{.*job.*\} 2$`, served)
	}
}
