package cli

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/client/gate"
	"github.com/shardline/shardline/internal/tools/worker"
	"github.com/shardline/shardline/internal/tools/worker/savefile"
)

func newSaveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "save PATH", Short: "Save the progress of the job that runs this command", Args: cobra.ExactArgs(1),
		Long: `Save a file or folder as the state of a job of 'shardline work'. If the job has to run
again, $SHARDLINE_SAVED is the path of a copy of its last save. That variable is unset if there is none.

The command returns once the worker has a copy, so the job may then change its files. The worker sends the
newest copy in the background, and before it hands the job back.

Only the run that finishes stores results, so a job that has printed any can no longer save.
Keep results in the state, and print them at the end.`,
		Example: `  cd "$SHARDLINE_SCRATCH"
  if [ -n "${SHARDLINE_SAVED:-}" ]; then cp "$SHARDLINE_SAVED" state; fi
  while advance state; do shardline save state; done`,
	}
	wait := cmd.Flags().Bool("wait", false, "return only once the cluster has stored the state")
	claim := cmd.Flags().String("claim", "", "the claim of a persistent child's job (default $"+worker.ClaimVariable+", which work sets for other programs)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		client, claim := gate.NewClient(os.Getenv(gate.Variable)), cmp.Or(*claim, os.Getenv(worker.ClaimVariable))
		switch {
		case client == nil:
			return errors.New("only a job of 'shardline work' can save its progress, and $" + gate.Variable + " is not set")
		case claim == "":
			return errors.New("a persistent child must give its job's claim with --claim")
		case !cmd.Flags().Changed("claim") && mayHoldResults(os.Getppid()):
			return errors.New("this Python program may have results in its output buffer, which a run that resumed from here would lack; " +
				"start it with python -u, or set PYTHONUNBUFFERED=1")
		}
		return client.Save(cmd.Context(), claim, *wait, func(to io.Writer) error { return savefile.Pack(to, args[0]) })
	}
	return cmd
}

var unbufferedFlag = regexp.MustCompile(`\x00-[A-Za-z]*u[A-Za-z]*\x00`)

// mayHoldResults reports whether a process is a Python that buffers what it prints to a pipe. The worker
// refuses a save that follows results, but cannot see those. Without Linux's /proc, this finds nothing.
func mayHoldResults(pid int) bool {
	about := "/proc/" + strconv.Itoa(pid)
	program, _ := os.Readlink(about + "/exe")
	output, _ := os.Readlink(about + "/fd/1")
	arguments, _ := os.ReadFile(about + "/cmdline")
	return strings.HasPrefix(filepath.Base(program), "python") && strings.HasPrefix(output, "pipe:") &&
		os.Getenv("PYTHONUNBUFFERED") == "" && !unbufferedFlag.Match(arguments)
}
