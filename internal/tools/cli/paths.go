package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// pathUse is what a command can do with a path.
type pathUse int

const (
	// localPath is a file or folder of this machine.
	localPath pathUse = iota + 1
	// pathOrStream may also be "-", for standard input or output.
	pathOrStream
)

// pathFlags lists the flags that take a path. A name means the same in every command.
var pathFlags = map[string]pathUse{
	"output": pathOrStream, "values": localPath, "data": localPath, "restore": localPath, "credentials": localPath,
	"out": localPath, "cursor-file": localPath, "cpu-profile": localPath, "server-program": localPath,
}

// pathArguments lists the commands whose arguments are paths.
var pathArguments = map[string]pathUse{
	"load": pathOrStream, "value put": pathOrStream, "save": localPath, "backup": localPath, "restore": localPath,
	"credentials create": localPath, "credentials renew": localPath, "credentials recover": localPath,
}

// check refuses a path that the operating system would take for something that the user cannot have meant.
// One slash after a colon is enough for a URL, since Python's Path and other tools drop the second.
func (u pathUse) check(path string) error {
	first, _, hasSlash := strings.Cut(path, "/")
	switch {
	case hasSlash && strings.HasSuffix(first, ":"):
		return fmt.Errorf("%q is a URL or on another machine, and only this machine's files can be used; "+
			"if you mean a local folder named %q, put ./ before it", path, first)
	case first == "-" && (hasSlash || u != pathOrStream):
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
	for name, use := range pathFlags {
		if flag := cmd.Flags().Lookup(name); flag != nil {
			if err := use.check(flag.Value.String()); err != nil {
				return fmt.Errorf("--%s: %w", name, err)
			}
		}
	}
	use, takesPaths := pathArguments[strings.TrimPrefix(cmd.CommandPath(), cmd.Root().Name()+" ")]
	for i := 0; takesPaths && i < len(args); i++ {
		if err := use.check(args[i]); err != nil {
			return err
		}
	}
	return nil
}
