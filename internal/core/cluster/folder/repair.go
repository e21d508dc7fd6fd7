package folder

import (
	"errors"

	"github.com/shardline/shardline/internal/sys/durable"
)

const (
	// headersName holds consensus.Config.Headers.
	headersName = "headers"
	// DamageName is in a store that must be salvaged, and says why.
	DamageName = "DAMAGED"
	// SalvageName holds the new store until it is complete.
	SalvageName = "salvage"
)

// AdoptSalvage puts a salvaged store in place, if there is one and the old one is gone.
func (f *Folder) AdoptSalvage() error {
	salvaged, err := f.Exists(DataName, SalvageName, StoreName)
	if !salvaged {
		return err
	}
	taken, err := f.Exists(DataName, StoreName)
	if err == nil && !taken {
		err = f.FS.Rename(f.Path(DataName, SalvageName, StoreName), f.Path(DataName, StoreName))
	}
	if err == nil {
		err = durable.SyncDir(f.FS, f.Path(DataName))
	}
	if err != nil {
		return err
	}
	return f.FS.RemoveAll(f.Path(DataName, SalvageName))
}

// DamagedStores returns the folders of those that a salvage has set aside.
func (f *Folder) DamagedStores() (dirs []string) {
	_ = f.eachSetAside(func(dir, name string) error { // One that cannot be seen is of no use.
		if _, err := f.FS.Stat(f.FS.PathJoin(dir, name, DamageName)); err == nil {
			dirs = append(dirs, f.FS.PathJoin(dir, name))
		}
		return nil
	})
	return dirs
}

// ReadHeaders returns nil for a file that is missing or damaged. The next checkpoint replaces it.
func (f *Folder) ReadHeaders() ([]byte, error) {
	headers, err := f.Read(f.Path(DataName, headersName))
	if Lost(err) {
		return nil, nil
	}
	return headers, err
}

func (f *Folder) WriteHeaders(headers []byte) error {
	return f.Write(f.Path(DataName, headersName), headers)
}

// LinkFiles gives each file of a folder a second name in a new one.
func (f *Folder) LinkFiles(from, to string) error {
	names, err := f.FS.List(from)
	if err == nil {
		err = f.FS.MkdirAll(to, 0o700)
	}
	if err != nil {
		return err
	}
	for _, name := range names {
		path := f.FS.PathJoin(from, name)
		info, err := f.FS.Stat(path)
		if err == nil && !info.IsDir() {
			err = durable.LinkOrCopy(f.FS, path, f.FS.PathJoin(to, name))
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(durable.SyncDir(f.FS, to), durable.SyncDir(f.FS, f.FS.PathDir(to)))
}
