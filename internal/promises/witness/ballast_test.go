package witness

import "testing"

func TestAnyChangedByteOfAPayloadIsFound(t *testing.T) {
	for _, size := range []int{0, 5, BlockSize, 2*BlockSize + 13} {
		b := Payload(size)
		if !isPayload(b) || size > 1 && isPayload(b[:size-1]) {
			t.Errorf("%d bytes: the payload is refused, or a part of it is not", size)
		}
		for i := range b {
			if b[i]++; isPayload(b) {
				t.Fatalf("%d bytes: a change of byte %d is not found", size, i)
			}
			b[i]--
		}
	}
}
