package server

import (
	"encoding/binary"
	"errors"
	"io"
)

// A balancer that only passes TCP on may begin with a header of the PROXY protocol. Anybody
// could send one, so it is ignored.

const (
	// These start a header of version 1 and of version 2. Each is as long as a preamble.
	proxyTextStart, proxyBinaryStart = "PROX", "\r\n\r\n"
	// A text header is one line of at most proxyTextBytes. A binary one has proxyFixedBytes, of which the last two count the rest.
	proxyTextBytes, proxyFixedBytes = 107, 16
)

// skipProxyHeader reads such a header, if the connection begins with one.
func (v *visitor) skipProxyHeader() error {
	first, err := v.Peek(len(proxyTextStart))
	switch {
	case err != nil:
		return err
	case string(first) == proxyTextStart:
		return skipProxyText(v.Stream())
	case string(first) == proxyBinaryStart:
		return skipProxyBinary(v.Stream())
	}
	return nil
}

func skipProxyText(r io.Reader) error {
	var next [1]byte
	for range proxyTextBytes {
		if _, err := io.ReadFull(r, next[:]); err != nil || next[0] == '\n' {
			return err
		}
	}
	return errors.New("the PROXY header has no end")
}

func skipProxyBinary(r io.Reader) error {
	var fixed [proxyFixedBytes]byte
	if _, err := io.ReadFull(r, fixed[:]); err != nil {
		return err
	}
	_, err := io.CopyN(io.Discard, r, int64(binary.BigEndian.Uint16(fixed[proxyFixedBytes-2:])))
	return err
}
