package cli

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"

	"github.com/shardline/shardline/internal/client/values"
)

// environment lets a job's program reach the same space with commands of its own, from any folder.
func (f *clientFlags) environment() []string {
	settings := map[string]string{
		"SHARDLINE_ADDR": strings.Join(f.addrs, ","), "SHARDLINE_SPACE": f.space, "SHARDLINE_TOKEN": f.token,
		"SHARDLINE_CREDENTIALS": fromAnyFolder(cmp.Or(f.credentials, os.Getenv("SHARDLINE_CREDENTIALS"))),
		"SHARDLINE_ADDR_FILE":   fromAnyFolder(os.Getenv("SHARDLINE_ADDR_FILE")),
		values.FolderVariable:   fromAnyFolder(os.Getenv(values.FolderVariable)),
	}
	if program := os.Getenv("SHARDLINE_BIN"); strings.Contains(program, "/") { // a bare name is looked for on PATH
		settings["SHARDLINE_BIN"] = fromAnyFolder(program)
	}
	// A relative entry may be meant to follow the program's folder, so what it means here is only the last resort.
	for _, folder := range filepath.SplitList(os.Getenv("PATH")) {
		if absolute := fromAnyFolder(folder); absolute != folder {
			settings["PATH"] = cmp.Or(settings["PATH"], os.Getenv("PATH")) + ":" + absolute
		}
	}
	env := os.Environ()
	for name, value := range settings {
		if value != "" {
			env = append(env, name+"="+value)
		}
	}
	return env
}

// fromAnyFolder makes a path absolute. It does not clean it as filepath.Abs does, which is wrong for ".." after a symbolic link.
func fromAnyFolder(path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	folder, err := os.Getwd()
	if err != nil { // the folder is gone, so the path names nothing
		return path
	}
	return folder + "/" + path
}
