// Package private tells whether other users of the machine can change a folder.
package private

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// Require fails if a user other than this process's, or root, owns dir or may write to it, or owns
// one of the entries that used picks. A folder that does not exist passes, unless it would lie in
// a folder that another user has made in a public place such as /tmp.
func Require(dir string, used func(name string) bool) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	if err := requireUnclaimedPath(dir); err != nil {
		return err
	}
	info, err := os.Stat(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := requireOwn(dir, info); err != nil {
		return err
	}
	if othersMayWrite(info) {
		return fmt.Errorf("other users may write to %s; use a folder inside it, or run chmod go-w on it; if you trust them all, give the node --trust-local-users", dir)
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !used(entry.Name()) {
			continue
		}
		if info, err := entry.Info(); err == nil { // A running node may have just renamed it.
			path := filepath.Join(dir, entry.Name())
			if err := cmp.Or(requireOwn(path, info), requireUnclaimedPath(path)); err != nil {
				return err
			}
		}
	}
	return nil
}

// requireUnclaimedPath fails if another user got to a part of path first, where anybody could.
// Folders that a group shares by agreement pass.
func requireUnclaimedPath(path string) error {
	for _, part := range partsInPublicPlaces(path) {
		if info, err := os.Lstat(part); err == nil {
			if err := requireOwn(part, info); err != nil {
				return err
			}
		}
	}
	return nil
}

// mostLinks is how many links Linux follows in one path.
const mostLinks = 40

// partsInPublicPlaces follows an absolute path as the kernel does, and returns the folders and links on the way
// that anybody could have made. Unlike filepath.EvalSymlinks, it sees the links between, and needs no end to exist.
func partsInPublicPlaces(path string) (parts []string) {
	dir, names := "/", strings.Split(path, "/")
	for links := 0; len(names) > 0 && links <= mostLinks; {
		part := filepath.Join(dir, names[0])
		names = names[1:]
		if outer, err := os.Stat(filepath.Dir(part)); err == nil && outer.Mode().Perm()&0o002 != 0 && part != dir {
			parts = append(parts, part)
		}
		target, err := os.Readlink(part)
		if err != nil { // It is no link, or it cannot be opened later either.
			dir = part
			continue
		}
		if filepath.IsAbs(target) {
			dir = "/"
		}
		names, links = append(strings.Split(target, "/"), names...), links+1
	}
	return parts
}

// Owned reports whether a file belongs to this process's user or to root.
func Owned(info fs.FileInfo) bool { return owner(info) == 0 || owner(info) == os.Geteuid() }

func owner(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }

func requireOwn(path string, info fs.FileInfo) error {
	if !Owned(info) {
		return fmt.Errorf("%s belongs to user %d, and this is user %d; use a folder of your own", path, owner(info), os.Geteuid())
	}
	return nil
}

func othersMayWrite(info fs.FileInfo) bool {
	mode := info.Mode().Perm()
	return mode&0o002 != 0 || mode&0o020 != 0 && !isPersonalGroup(info.Sys().(*syscall.Stat_t).Gid)
}

// isPersonalGroup recognises the group that many systems make for each user, under the user's
// name. Their default umask lets it write to every new folder.
func isPersonalGroup(gid uint32) bool {
	self, err := user.LookupId(strconv.Itoa(os.Geteuid()))
	if err != nil {
		return false
	}
	group, err := user.LookupGroupId(self.Gid)
	return err == nil && group.Name == self.Username && self.Gid == strconv.Itoa(int(gid))
}
