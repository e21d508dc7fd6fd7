package env

import (
	"math/bits"
	"sync"
)

// Messages to other nodes are a fifth of a busy node's garbage, and each is dead once it is written.
// So their memory is used again, while it is still in the processor's cache.

// A recycled message has a capacity of 2^bits - 1, with bits in this range. No append makes such a
// capacity, and cutting off a message's start changes it.
const leastRecycledBits, mostRecycledBits = 12, 19

var spareMessages [mostRecycledBits + 1]sync.Pool

func isRecycledSize(size int) bool {
	return bits.Len(uint(size)) >= leastRecycledBits && bits.Len(uint(size)) <= mostRecycledBits
}

// NewMessage returns an empty message for Send, with room for size bytes. The room is not cleared.
func NewMessage(size int) []byte {
	if !isRecycledSize(size) {
		return make([]byte, 0, size)
	}
	class := bits.Len(uint(size))
	if spare, ok := spareMessages[class].Get().(*[]byte); ok {
		return *spare
	}
	return make([]byte, 0, 1<<class-1)
}

// RecycleMessage is for an Env that has finished with a message which it was given to Send.
// Any goroutine may call it.
func RecycleMessage(msg []byte) {
	if class := bits.Len(uint(cap(msg))); isRecycledSize(cap(msg)) && cap(msg) == 1<<class-1 {
		spareMessages[class].Put(new(msg[:0]))
	}
}
