package tabular

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"errors"
	"io"
	"regexp"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
)

// decompress returns r's content, unpacked if it starts as a gzip, bzip2, xz or zstd file does.
func decompress(r io.Reader) (io.Reader, error) {
	raw := bufio.NewReaderSize(r, headBytes)
	magic, err := raw.Peek(10)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	switch starts := func(prefix string) bool { return bytes.HasPrefix(magic, []byte(prefix)) }; {
	case starts("\x1f\x8b"):
		return gzip.NewReader(raw)
	case starts("BZh") && (bytes.HasSuffix(magic, []byte("1AY&SY")) || bytes.HasSuffix(magic, []byte("\x17rE8P\x90"))):
		return bzip2.NewReader(raw), nil
	case starts("\xfd7zXZ\x00"):
		return xz.NewReader(bufio.NewReader(&xzEnding{Reader: raw}))
	case starts("\x28\xb5\x2f\xfd"), starts("\x50\x2a\x4d\x18"): // pzstd starts with the second
		return zstd.NewReader(raw, zstd.WithDecoderConcurrency(1)) // which starts no goroutine, and so needs no Close
	case cutMagic.Match(magic):
		return nil, io.ErrUnexpectedEOF
	default:
		return raw, nil
	}
}

// cutMagic is all that is left of a compressed file that ends inside the bytes which tell its kind.
var cutMagic = regexp.MustCompile(`\A(\x1f|\(|BZ(h([1-9](1|1A|1AY|1AY&|1AY&S)?)?)?)\z`)

// xzEnding fails at the end of a file that lacks the xz footer's last bytes. The library
// takes a file that is cut off between two blocks for a whole one.
type xzEnding struct {
	io.Reader
	last [2]byte // but for padding
}

func (x *xzEnding) Read(b []byte) (int, error) {
	n, err := x.Reader.Read(b)
	filled := bytes.TrimRight(b[:n], "\x00")
	for _, c := range filled[max(0, len(filled)-2):] {
		x.last = [2]byte{x.last[1], c}
	}
	if errors.Is(err, io.EOF) && string(x.last[:]) != "YZ" {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func readError(err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the compressed file is cut short")
	}
	return err
}
