package notation

import (
	"strconv"
	"sync/atomic"
	"unicode/utf8"
)

// plainPrefix returns how many of the first bytes of s stand for themselves between quotes.
func plainPrefix(s []byte) (length int) {
	for length < len(s) {
		if b := s[length]; b < utf8.RuneSelf {
			if b < ' ' || b > '~' || b == '"' || b == '\\' {
				break
			}
			length++
			continue
		}
		r, size := utf8.DecodeRune(s[length:])
		if r == utf8.RuneError || !isPrint(r) {
			break
		}
		length += size
	}
	return length
}

const blockRunes = 32

// printableBlocks remembers the answers of [strconv.IsPrint], whose search would be most of the time
// that text in other scripts takes. A block has a bit for each rune, and above them one that says it is known.
var printableBlocks [0x10000 / blockRunes]atomic.Uint64

func isPrint(r rune) bool {
	index := int(r) / blockRunes
	if index >= len(printableBlocks) {
		return strconv.IsPrint(r)
	}
	block := printableBlocks[index].Load()
	if block == 0 {
		block = 1 << blockRunes
		for i := range rune(blockRunes) {
			if strconv.IsPrint(r - r%blockRunes + i) {
				block |= 1 << i
			}
		}
		printableBlocks[index].Store(block)
	}
	return block>>(r%blockRunes)&1 != 0
}
