package consensus

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minlz"

	"github.com/shardline/shardline/internal/core/store"
)

// The file of a kept snapshot has a frame for its header, one for its base if it is partial, and one for each chunk.
// The chunks of a partial one are compressed. All this blocks.

// frameHead comes before a frame's body, which Sum covers.
type frameHead struct {
	Bytes uint32
	Last  bool
	Sum   uint64
}

func writeFrame(file vfs.File, body []byte, last bool) (bytes int64, err error) {
	frame, _ := binary.Append(nil, binary.BigEndian, frameHead{uint32(len(body)), last, xxhash.Sum64(body)}) // fixed-size
	n, err := file.Write(append(frame, body...))
	return int64(n), err
}

// writeHead marks the header's frame as the last if a base follows.
func writeHead(file vfs.File, header []byte, base entryID) (bytes int64, err error) {
	partial := base.index > 0
	if bytes, err = writeFrame(file, header, partial); !partial || err != nil {
		return bytes, err
	}
	body, _ := binary.Append(nil, binary.BigEndian, [2]uint64{base.term, base.index}) // fixed-size
	more, err := writeFrame(file, body, false)
	return bytes + more, err
}

func readHead(file vfs.File) (header []byte, base entryID, err error) {
	header, partial, err := readFrame(file)
	if !partial || err != nil {
		return header, base, err
	}
	var id [2]uint64
	body, _, err := readFrame(file)
	if err == nil {
		_, err = binary.Decode(body, binary.BigEndian, &id)
	}
	if err != nil {
		return nil, base, err
	}
	return header, entryID{id[0], id[1]}, nil
}

func readFrame(file vfs.File) (body []byte, last bool, err error) {
	var head frameHead
	if err := binary.Read(file, binary.BigEndian, &head); err != nil {
		return nil, false, err
	}
	body = make([]byte, min(int64(head.Bytes), int64(minlz.MaxEncodedLen(store.MostChunkBytes))))
	if _, err := io.ReadFull(file, body); err != nil {
		return nil, false, err
	}
	if xxhash.Sum64(body) != head.Sum {
		return nil, false, fmt.Errorf("%w: a frame has a bad checksum", ErrDamaged)
	}
	return body, head.Last, nil
}

// keptReader is the snapshotSource of a kept snapshot.
type keptReader struct {
	disk   vfs.FS
	path   string
	header []byte
	// file is nil until the first read.
	file      vfs.File
	isPartial bool
}

func (k *keptReader) open() (header []byte, base entryID, err error) {
	file, err := k.disk.Open(k.path)
	if err != nil {
		return nil, base, err
	}
	k.file = file
	header, base, err = readHead(file)
	k.isPartial = base.index > 0
	return header, base, err
}

func (k *keptReader) Header() []byte { return k.header }

// Next returns the chunks as they were cut when the file was written.
func (k *keptReader) Next(int) (chunk []byte, last bool, err error) {
	if k.file == nil {
		if _, _, err := k.open(); err != nil {
			return nil, false, err
		}
	}
	if chunk, last, err = readFrame(k.file); err == nil && k.isPartial {
		chunk, err = minlz.Decode(nil, chunk)
	}
	return chunk, last, err
}

func (k *keptReader) Close() {
	if k.file != nil {
		_ = k.file.Close() // It was only read.
	}
}

func (k keptSnapshot) reader(disk vfs.FS) *keptReader {
	return &keptReader{disk: disk, path: k.path, header: k.encoded}
}
