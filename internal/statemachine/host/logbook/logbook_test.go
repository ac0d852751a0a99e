package logbook

import (
	"testing"

	"meridian/internal/protocol/grid"
)

func TestNoisyServicesFillNoMoreThanTheBookAndPushOutNoQuietOne(t *testing.T) {
	var b Book
	b.Add(1, Position{1, 1}, []byte("quiet"))
	for i := range uint64(100_000) {
		if b.Add(grid.ServiceID(2+i%200), Position{1, 2 + i}, make([]byte, 1000)); b.bytes > totalBytes {
			t.Fatalf("the book has %d bytes", b.bytes)
		}
	}
	if records, dropped := b.Read(1, Position{Epoch: 1}); len(records) != 1 || dropped {
		t.Errorf("the quiet service has %q, and dropped is %v", records, dropped)
	}
	if records, dropped := b.Read(2, Position{Epoch: 1}); len(records) == 0 || !dropped {
		t.Errorf("a noisy one has %d records, and dropped is %v", len(records), dropped)
	}
	if records, dropped := b.Read(2, Position{1, 99_000}); len(records) != 5 || dropped {
		t.Errorf("a reader who has kept up gets %d records, and dropped is %v", len(records), dropped)
	}
}
