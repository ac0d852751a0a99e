package registry

import "math"

// These decide what the registry does, so every replica must have the same. Package limits has the rest.

// laneSizes is the room for moves at each group, for those that leave and those that arrive together.
var laneSizes = [...]struct {
	moveBytes    int64 // a move goes in the first lane that takes its size
	slots, bytes int64
}{
	{moveBytes: 16 << 20, slots: 64, bytes: 256 << 20},
	{moveBytes: 256 << 20, slots: 8, bytes: 512 << 20},
	{moveBytes: math.MaxInt64, slots: 1, bytes: math.MaxInt64}, // two would only share one disk and one link
}

// maxNameBytes is the size of a key, a subject, a token's id or a replica's address.
const maxNameBytes = 256
