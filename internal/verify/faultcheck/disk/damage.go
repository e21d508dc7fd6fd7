package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
)

// Damage flips bits in, cuts short or deletes one file under dir that spare does
// not protect, and says what it did.
func Damage(dir string, random *rand.Rand, spare func(name string) bool) (string, error) {
	var names []string
	err := eachFile(dir, func(name string, info fs.FileInfo) error {
		if info.Size() > 0 && !spare(name) {
			names = append(names, name)
		}
		return nil
	})
	if err != nil || len(names) == 0 {
		return "", errors.Join(err, fmt.Errorf("found no file to damage in %s", dir))
	}
	name := names[random.IntN(len(names))]
	content, err := os.ReadFile(name)
	if err != nil {
		return "", err
	}
	// Aim at what was written, not at space that was set aside for later.
	used := len(content)
	for used > 1 && content[used-1] == 0 {
		used--
	}
	switch at := random.IntN(used); random.IntN(4) {
	case 0:
		return "deleted " + name, os.Remove(name)
	case 1:
		return fmt.Sprintf("cut %s from %d bytes to %d", name, len(content), at), os.Truncate(name, int64(at))
	default:
		places := []int{at, random.IntN(used), random.IntN(used)}
		slices.Sort(places)
		for _, place := range slices.Compact(places) {
			content[place] ^= 1 << random.IntN(8)
		}
		return fmt.Sprintf("flipped bits of %s at %v", name, places), os.WriteFile(name, content, 0o600)
	}
}
