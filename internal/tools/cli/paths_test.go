package cli_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAURLOrADashNeverBecomesALocalName(t *testing.T) {
	t.Parallel()
	s := newShell(t, startCluster(t))
	const results = `("result",?int)`
	s.ok("out", `("result", 1)`)
	streams := []string{"load PATH --as job", "value put PATH", "value get ref -o PATH", "export " + results + " -o PATH"}
	others := []string{
		"backup PATH", "backup --verify PATH", "restore PATH --data data", "restore backup --data PATH",
		"export " + results + " --drain -o PATH/", "export " + results + " --drain -o out.csv --values PATH",
		"dev --port 0 --data PATH", "dev --port 0 --restore PATH", "serve --data PATH", "serve --data data --memory-dir PATH",
		"serve --data data --credentials PATH", "credentials create PATH", "credentials renew PATH", "credentials recover PATH",
		"token create ann --out PATH", "watch " + results + " --cursor-file PATH", "count " + results + " --credentials PATH",
		"bench --data PATH", "bench campaign --cpu-profile PATH",
	}
	takeBuckets := []string{
		"load PATH --as job", "export " + results + " -o PATH", "export " + results + " --drain -o PATH/", "export " + results + " --drain -o out.csv --values PATH",
		"backup PATH", "backup --verify PATH", "restore PATH --data data", "dev --port 0 --restore PATH",
	}
	refuses := func(command, path, cause string) {
		s.fails(2, cause, strings.Fields(strings.Replace(command, "PATH", path, 1))...)
	}
	for _, command := range append(streams, others...) {
		if !slices.Contains(takeBuckets, command) {
			refuses(command, "s3://bucket/monday", "is a URL")
		}
		refuses(command, "s3:/bucket/monday", "is a URL")
		refuses(command, "gs://bucket/monday", "is a URL")
	}
	for _, command := range others {
		refuses(command, "-", "cannot be standard input or output")
	}
	made, err := os.ReadDir(s.dir)
	require.NoError(t, err)
	require.Empty(t, made)
	s.counts(results, 1, 0, 0)

	s.prints("result,1", "export", results, "-o", "-")
	s.ok("export", results, "--drain", "-o", "./s3:/results/")
	s.ok("load", "./s3:/results")
	s.counts(results, 1, 0, 0)
}
