package wire

import (
	"crypto/sha256"

	"github.com/tinylib/msgp/msgp"
)

// A read's template is a pattern in which a field may stand for one of the claimed job's.
// Such a field is three bytes: these two, and the number of the job's field.
const jobFieldLead = "\x92\x06"

// AppendJobField appends a template field that stands for the job's field n, below 128.
func AppendJobField(template []byte, n int) []byte {
	return append(append(template, jobFieldLead...), byte(n))
}

// CutJobField reports whether the next field of a template stands for one of the job's.
// If it does, it returns that field's number and the rest of the template.
func CutJobField(fields []byte) (n int, rest []byte, ok bool) {
	if len(fields) <= len(jobFieldLead) || string(fields[:len(jobFieldLead)]) != jobFieldLead {
		return 0, fields, false
	}
	return int(fields[len(jobFieldLead)]), fields[len(jobFieldLead)+1:], true
}

// Reply.Reads has one MessagePack value for each claim and template, claim by claim. A
// value is the tuple that was read, or one of those that the next functions append.

// AppendNoMatch says that a read found no match.
func AppendNoMatch(reads []byte) []byte { return msgp.AppendNil(reads) }

// AppendNotRead leaves a read for the client to make.
func AppendNotRead(reads []byte) []byte { return msgp.AppendBool(reads, false) }

// AppendSameRead repeats an earlier value of the same reply, counted from 0.
func AppendSameRead(reads []byte, earlier int) []byte { return msgp.AppendUint(reads, uint(earlier)) }

// Digest names a tuple by its encoding.
type Digest [sha256.Size]byte

// DigestOf returns the Digest of one encoded tuple.
func DigestOf(encoded []byte) Digest { return sha256.Sum256(encoded) }

// AppendDigest stands for the tuple that was read, which the client may have already.
func AppendDigest(reads []byte, digest *Digest) []byte { return msgp.AppendBytes(reads, digest[:]) }
