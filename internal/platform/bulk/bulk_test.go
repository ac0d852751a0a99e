package bulk

import "testing"

func TestPagesOfAllSizesAreLentWithLittleWaste(t *testing.T) {
	for bytes := smallestBytes / 2; bytes <= 1<<20+headBytes; bytes += bytes/7 + 1 {
		reused := false
		for try := 0; try < 100 && !reused; try++ { // a pool may drop any buffer
			first := Take(bytes)
			if len(first) != bytes || cap(first) > 2*bytes+headBytes {
				t.Fatalf("for %d bytes it gives %d of %d", bytes, len(first), cap(first))
			}
			Give(first[:0])
			reused = &Take(bytes)[0] == &first[0]
		}
		if !reused {
			t.Errorf("a buffer for %d bytes is never used again", bytes)
		}
	}
}

func TestOtherMemoryIsNotTakenBack(t *testing.T) {
	for _, other := range [][]byte{make([]byte, 1<<20), make([]byte, 64<<10), Take(64 << 10)[1:]} {
		if Give(other); &Take(len(other))[0] == &other[0] {
			t.Errorf("%d bytes that were not lent are lent out", cap(other))
		}
	}
}
