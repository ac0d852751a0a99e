package program

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

// S970.
func TestALinkedProgramIsFlushedBeforeItTakesItsPlace(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.WriteFile("built", []byte("new"), 0o700), os.WriteFile("installed", []byte("old"), 0o700)); err != nil {
		t.Fatal(err)
	}
	defer func(was func(string) error) { flush = was }(flush)
	flush = func(string) error { return syscall.EIO }
	err := Link("built", "installed")
	if content, _ := os.ReadFile("installed"); !errors.Is(err, syscall.EIO) || string(content) != "old" {
		t.Errorf("%v, and the %s program is installed", err, content)
	}
}
