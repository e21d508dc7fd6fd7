package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/tools/storage"
)

// pathUse is what a command can do with a path.
type pathUse int

const (
	// localPath is a file or folder of this machine.
	localPath pathUse = 0
	// orStream may also be "-", for standard input or output.
	orStream pathUse = 1
	// orBucket may also start with s3://.
	orBucket pathUse = 2
)

// pathFlags lists the flags that take a path. A name means the same in every command.
var pathFlags = map[string]pathUse{
	"output": orStream, "values": localPath, "data": localPath, "restore": localPath, "credentials": localPath,
	"out": localPath, "cursor-file": localPath, "cpu-profile": localPath, "server-program": localPath,
}

// bucketFlags lists the flags of single commands that may also name a place in a bucket.
var bucketFlags = []string{"export --output", "export --values", "dev --restore"}

// pathArguments lists the commands whose arguments are paths.
var pathArguments = map[string]pathUse{
	"load": orStream | orBucket, "value put": orStream, "save": localPath, "backup": orBucket, "restore": orBucket,
	"credentials create": localPath, "credentials renew": localPath, "credentials recover": localPath,
}

// check refuses a path that the operating system would take for something that the user cannot have meant.
// One slash after a colon is enough for a URL, since Python's Path and other tools drop the second.
func (u pathUse) check(path string) error {
	first, _, hasSlash := strings.Cut(path, "/")
	switch {
	case u&orBucket != 0 && storage.InBucket(path):
		return storage.Check(path)
	case hasSlash && strings.HasSuffix(first, ":"):
		usable := "this machine's files"
		if u&orBucket != 0 {
			usable += " and s3://BUCKET/NAME"
		}
		return fmt.Errorf("%q is a URL or on another machine, and only %s can be used; "+
			"if you mean a local folder named %q, put ./ before it", path, usable, first)
	case first == "-" && (hasSlash || u&orStream == 0):
		return fmt.Errorf(`%q cannot be standard input or output here; name a file or folder, and write ./- for one named "-"`, path)
	}
	return nil
}

// checkPathsFirst makes cmd and its subcommands check all their paths before they run.
func checkPathsFirst(cmd *cobra.Command) {
	for _, sub := range cmd.Commands() {
		checkPathsFirst(sub)
	}
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			if err := checkPaths(cmd, args); err != nil {
				return err
			}
			return run(cmd, args)
		}
	}
}

func checkPaths(cmd *cobra.Command, args []string) error {
	command := strings.TrimPrefix(cmd.CommandPath(), cmd.Root().Name()+" ")
	for name, use := range pathFlags {
		if slices.Contains(bucketFlags, command+" --"+name) {
			use |= orBucket
		}
		if flag := cmd.Flags().Lookup(name); flag != nil {
			if err := use.check(flag.Value.String()); err != nil {
				return fmt.Errorf("--%s: %w", name, err)
			}
		}
	}
	use, takesPaths := pathArguments[command]
	for i := 0; takesPaths && i < len(args); i++ {
		if err := use.check(args[i]); err != nil {
			return err
		}
	}
	return nil
}
