// Package fliptest damages small files, for tests.
package fliptest

import (
	"os"
	"testing"
)

// EachBit calls check once for each bit of a file, with that bit alone flipped. It leaves the file as it was.
func EachBit(t testing.TB, path string, check func()) {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	write := func() {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600) // truncating it first would wait for the disk
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if _, err := file.Write(data); err != nil {
			t.Fatal(err)
		}
	}
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		write()
		check()
		data[bit/8] ^= 1 << (bit % 8)
	}
	write()
}
