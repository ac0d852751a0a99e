package executor

import "bytes"

// FirstRead remembers the key that a service's calls read first. Many services begin every call with the same one, such as a
// counter or their settings, which can then be brought near the processor ahead of the call. It has no effect on any result.
type FirstRead struct {
	key      [30]byte
	size     uint8
	repeated bool
}

func (f *FirstRead) note(key []byte) {
	if f.repeated = bytes.Equal(key, f.key[:f.size]); !f.repeated {
		f.size = uint8(copy(f.key[:], key))
	}
}

// Expected returns the key in the store, or nil if the last two calls began with different ones.
func (f *FirstRead) Expected() []byte {
	if !f.repeated {
		return nil
	}
	return f.key[:f.size]
}
