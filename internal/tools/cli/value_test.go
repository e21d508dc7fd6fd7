package cli_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

var pose = strings.Repeat("ATOM 1.5 2.5\n", 100_000)

// refs returns the references that `value list` prints.
func (s *shell) refs() (refs []string) {
	for line := range strings.Lines(s.ok("value", "list")) {
		refs = append(refs, strings.Fields(line)[0])
	}
	return refs
}

func TestValues(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"a file is stored, fetched, listed and deleted": func(s *shell) {
			ref, piped := s.ok("value", "put", s.write("pose", pose)), s.start("value", "put", "-").feed(pose).exits(0)
			s.ok("value", "get", ref, "-o", "copy")
			require.True(s, pose == s.read("copy") && pose == s.ok("value", "get", piped)+"\n")
			require.ElementsMatch(s, []string{ref, piped}, s.refs())
			s.prints("1", "value", "delete", ref, ref)
			s.fails(2, "no such value", "value", "get", ref, "-o", "copy")
			require.True(s, pose == s.read("copy"))
			s.fails(2, "not a reference", "value", "delete", piped, "pose")
			s.fails(2, "no such file", "value", "put", "missing")
			require.Equal(s, []string{piped}, s.refs())
		},
		"a program's values appear only with its results": func(s *shell) {
			s.write("pose", pose)
			s.ok("out", `("job", 1)`)
			s.ok("work", `("job", ?int)`, "--until-done", "--", "sh", "-c",
				`echo "(\"pose\", \"$(shardline value put pose)\")"; [ "$SHARDLINE_FAILURES" = 1 ]`)
			require.Len(s, s.refs(), 1)
			s.prints(`("pose", "`+s.refs()[0]+`")`, "rd", `("pose", ?string)`)
		},
		"a job's put keeps its claim if it names the job's space": func(s *shell) {
			s.ok("out", `("job", 1)`)
			s.ok("work", `("job", ?int)`, "--until-done", "--", "sh", "-c",
				`echo pose | shardline value put - --space "$SHARDLINE_SPACE" >&2; [ "$SHARDLINE_FAILURES" = 1 ]`)
			require.Len(s, s.refs(), 1)
		},
		"a signal ends a put whose input is silent": func(s *shell) {
			put := s.start("value", "put", "-")
			_, err := put.stdin.Write([]byte(pose[:200_000])) // It is more than a pipe holds, so the put has begun.
			require.NoError(s, err)
			require.EqualError(s, put.signal(syscall.SIGTERM).Wait(), "exit status 3") // Its input stays open.
			require.Empty(s, s.refs())
		},
		"a drain takes values along, also after it was stopped": func(s *shell) {
			s.write("pose", pose)
			model, poses := s.ok("value", "put", "pose"), []string{s.ok("value", "put", "pose"), s.ok("value", "put", "pose")}
			for _, ref := range []string{poses[0], poses[1], poses[1]} {
				s.ok("out", `("pose", "`+model+`", "`+ref+`")`)
			}
			drain := []string{"export", `("pose", ?string, ?string)`, "--drain", "-o", "poses.csv", "--values", "poses", "--value-fields", "2"}
			require.NoError(s, os.MkdirAll(s.dir+"/poses/"+poses[1], 0o700), "this is in one file's way")
			s.fails(4, "run it again", drain...)
			require.Contains(s, s.refs(), poses[1])
			require.NoError(s, os.Remove(s.dir+"/poses/"+poses[1]))
			s.prints("wrote 3 tuples to poses.csv", drain...)
			require.True(s, pose == s.read("poses/"+poses[0]) && pose == s.read("poses/"+poses[1]))
			require.Equal(s, []string{model}, s.refs())
		},
		"a result that is too large fails once": func(s *shell) {
			s.start("out", "-").feed("(\"job\", 2000000)\n(\"job\", 20000000)\n").exits(0)
			s.ok("work", `("job", ?int)`, "--until-done", "--allow-parked", "--", "sh", "-c",
				`echo >>runs; printf '("pose", "'; head -c "$1" /dev/zero | tr '\0' A; echo '")'`)
			require.Equal(s, "\n\n", s.read("runs"))
			require.Equal(s, 2, strings.Count(s.ok("parked", "list", `("job", ?int)`, "--json"), "with put"))
		},
	})
}
