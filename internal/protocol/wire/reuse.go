package wire

// keptBufferBytes is the size up to which a buffer is always kept for reuse.
const keptBufferBytes = 1 << 20

// Emptied returns a buffer for reuse, unless it is large and was mostly unused.
func Emptied(b []byte) []byte {
	if cap(b) > keptBufferBytes && len(b) < cap(b)/4 {
		return nil
	}
	return b[:0]
}
