package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/spf13/pflag"
)

// savedFlags keeps the flags that a node was given in its data folder.
type savedFlags struct {
	dir string
	set *pflag.FlagSet
}

func (s savedFlags) path() string { return filepath.Join(s.dir, "flags.json") }

// restore sets the saved flags that the command line left out.
func (s savedFlags) restore() error {
	text, err := os.ReadFile(s.path())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var saved map[string]string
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

// save leaves an up-to-date file alone, so that a node can start on a full disk.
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
	if old, _ := os.ReadFile(s.path()); string(old) == string(text) {
		return nil
	}
	return renameio.WriteFile(s.path(), text, 0o600, renameio.WithTempDir(s.dir))
}

// pathFlag is made absolute, so that it means the same from any folder.
type pathFlag string

func (*pathFlag) Type() string     { return "path" }
func (f *pathFlag) String() string { return string(*f) }

func (f *pathFlag) Set(path string) (err error) {
	if path != "" {
		path, err = filepath.Abs(path)
	}
	*f = pathFlag(path)
	return err
}
