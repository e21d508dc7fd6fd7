package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// When a block of a table fails its checksum, Pebble looks for a flipped bit to mention in its error. It computes the
// checksum again for each of up to 327,680 bits, on every read, and has no option against that. For a block of 1 MiB,
// that takes over ten seconds. So large blocks are checked as they are read, and Pebble never sees a bad one.

// checkedBytes is the size from which a read is checked. Pebble reads each block by itself, and a table's footer is far smaller.
const checkedBytes = 8 << 10

var (
	errBadBlock = fmt.Errorf("%w: a block has the wrong checksum", pebble.ErrCorruption)
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
)

func (g guardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := g.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return checkedTable{file, name}, nil
}

type checkedTable struct {
	vfs.File
	name string
}

func (t checkedTable) ReadAt(block []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(block, offset)
	if n == len(block) && n >= checkedBytes && !hasItsChecksum(block) {
		return 0, fmt.Errorf("%s, at byte %d: %w", t.name, offset, errBadBlock)
	}
	return n, err
}

// hasItsChecksum follows the table format, in which a block ends with its CRC-32C, rotated and offset.
func hasItsChecksum(block []byte) bool {
	end := len(block) - crc32.Size
	return bits.RotateLeft32(crc32.Checksum(block[:end], castagnoli), -15)+0xa282ead8 == binary.LittleEndian.Uint32(block[end:])
}
