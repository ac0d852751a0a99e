package native

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// The cache keeps a file for as long as it is locked. One that is open for writing can't be leased, so its code is copied.
func TestCodeThatIsCopiedKeepsItsFileLocked(t *testing.T) {
	path, code := filepath.Join(t.TempDir(), "code"), make([]byte, minMapped)
	if err := os.WriteFile(path, code, 0o600); err != nil {
		t.Fatal(err)
	}
	lock := func(f *os.File) bool { return unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil }
	own, _ := os.OpenFile(path, os.O_RDWR, 0)
	other, _ := os.Open(path)
	defer other.Close()
	lock(own)
	c, err := Map(own, SumOf(code))
	if err != nil || c.PrivateBytes() != len(code) {
		t.Fatal("the code was not copied:", err)
	}
	if lock(other) {
		t.Error("the file is free while its code is in use")
	}
	if c.Close(); !lock(other) {
		t.Error("the file is still locked")
	}
}
