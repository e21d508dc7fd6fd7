package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
	"github.com/spf13/pflag"

	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/sys/durable"
	"github.com/shardline/shardline/internal/tools/localcluster"
)

const flagsName, sumsName = localcluster.FlagsName, "flags.sum"

// savedFlags keeps the flags that a node was given in its data folder.
type savedFlags struct {
	dir string
	set *pflag.FlagSet
}

func (s savedFlags) path() string { return filepath.Join(s.dir, flagsName) }

// sumsPath lists the checksums that the flags may have, one to a line. A folder of release
// 0.1 has no such file.
func (s savedFlags) sumsPath() string { return filepath.Join(s.dir, sumsName) }

func checksum(text []byte) string { return fmt.Sprintf("%016x\n", xxhash.Sum64(text)) }

func (s savedFlags) verify(text []byte) error {
	sums, err := os.ReadFile(s.sumsPath())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case folder.OpensInFirstRelease(vfs.Default, s.dir): // That release changes the flags and leaves the checksum.
		return nil
	case err == nil && !strings.Contains(string(sums), checksum(text)):
		return fmt.Errorf("it does not have the checksum in %s", s.sumsPath())
	}
	return err
}

// refuseForeign fails if save would replace a file that no node is known to have written.
func (s savedFlags) refuseForeign() error {
	if held, err := folder.HoldsNode(vfs.Default, s.dir); held || err != nil {
		return err
	}
	text, _ := os.ReadFile(s.path())
	if sums, _ := os.ReadFile(s.sumsPath()); strings.Contains(string(sums), checksum(text)) {
		return nil
	}
	for _, path := range []string{s.path(), s.sumsPath()} {
		if _, err := os.Lstat(path); err == nil {
			return folder.ForeignFile(path)
		}
	}
	return nil
}

// restore sets the saved flags that the command line left out.
func (s savedFlags) restore() error {
	text, err := os.ReadFile(s.path())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var saved map[string]string
	if err == nil {
		err = s.verify(text)
	}
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if listen := s.set.Lookup("listen"); listen.Changed && listen.Value.String() != saved["listen"] {
		delete(saved, "advertise") // the node has moved
	}
	for name, value := range saved {
		if !s.set.Changed(name) {
			err = errors.Join(err, s.set.Set(name, value))
		}
	}
	if err != nil {
		return fmt.Errorf("%s is damaged: %w", s.path(), err)
	}
	return nil
}

// save leaves up-to-date files alone, so that a node can start on a full disk.
func (s savedFlags) save() error {
	saved := map[string]string{}
	s.set.VisitAll(func(flag *pflag.Flag) {
		if list, ok := flag.Value.(pflag.SliceValue); ok && flag.Changed {
			saved[flag.Name] = strings.Join(list.GetSlice(), ",")
		} else if flag.Changed {
			saved[flag.Name] = flag.Value.String()
		}
	})
	text, _ := json.MarshalIndent(saved, "", "  ") // strings always encode
	old, _ := os.ReadFile(s.path())
	if sums, _ := os.ReadFile(s.sumsPath()); string(old) == string(text) && string(sums) == checksum(text) {
		return nil
	}
	// Both checksums are valid while the flags are replaced, so a crash leaves sound files.
	sums := checksum(text)
	if s.verify(old) == nil {
		sums += checksum(old)
	}
	if err := s.write(s.sumsPath(), sums); err != nil {
		return err
	}
	if err := s.write(s.path(), string(text)); err != nil {
		return err
	}
	return s.write(s.sumsPath(), checksum(text))
}

func (s savedFlags) write(path, text string) error {
	if err := renameio.WriteFile(path, []byte(text), 0o600, renameio.WithTempDir(s.dir)); err != nil {
		return err
	}
	return durable.SyncDir(vfs.Default, s.dir)
}

// pathFlag is made absolute, so that it means the same from any folder.
type pathFlag string

func (*pathFlag) Type() string     { return "path" }
func (f *pathFlag) String() string { return string(*f) }

func (f *pathFlag) Set(path string) (err error) {
	if err = localPath.check(path); err == nil && path != "" {
		path, err = filepath.Abs(path)
	}
	*f = pathFlag(path)
	return err
}
