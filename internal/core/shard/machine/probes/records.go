package probes

//go:generate go tool msgp -io=false -tests=false -unexported

// These records and keys are part of the stored format.

//msgp:tuple MarkRecord

// MarkRecord is a saved mark.
type MarkRecord struct {
	Token, Former, Space, Stamp uint64
	Area                        uint8
	Pattern                     []byte
	Budget                      int
}
