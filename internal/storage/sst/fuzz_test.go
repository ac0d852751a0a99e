package sst

import (
	"bytes"
	"errors"
	"testing"
)

// firstBlock returns a table, and its first block of data with what follows.
func firstBlock(t testing.TB) (file, block []byte) {
	c := contents{changes: []change{{[]byte("a"), []byte("value")}, {[]byte("ab"), nil}, {[]byte("b"), bytes.Repeat([]byte("v"), 200)}}}
	file = c.write(t)
	cursor, err := Open(mustOpen(t, file))
	must(t, err)
	defer cursor.Close()
	must(t, cursor.Seek(nil))
	h, _, _ := cutHandle(cursor.levels[0].value)
	return file, file[h.offset : h.offset+h.length+trailerBytes]
}

// readChanged reads that table with other bytes at the start of its block, under the right checksum.
func readChanged(t *testing.T, start, sought []byte) error {
	file, block := firstBlock(t)
	length := len(block) - trailerBytes
	copy(block[:length], start)
	le.PutUint32(block[length+1:], checksum(block[:length+1]))
	c, err := Open(mustOpen(t, file))
	must(t, err)
	defer c.Close()
	for err = c.Seek(sought); err == nil && c.Key != nil; {
		err = c.Next()
	}
	return err
}

func TestAnEntryOfAnUnknownKindIsNoDeletion(t *testing.T) {
	const kindMerge, kindAt = 2, 3 + len("a") // after three lengths and the key
	_, block := firstBlock(t)
	block[kindAt] = kindMerge
	if err := readChanged(t, block, nil); !errors.Is(err, ErrMalformed) {
		t.Errorf("it gave %v", err)
	}
}

func FuzzCursor(f *testing.F) {
	_, block := firstBlock(f)
	f.Add(block, []byte("ab"))
	f.Add([]byte{0, 0xff, 0xff, 0xff, 0xff, 0x0f, 0}, []byte(nil))
	f.Fuzz(func(t *testing.T, start, sought []byte) {
		if err := readChanged(t, start, sought); err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatal(err)
		}
	})
}
