package process

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

func TestABlockingSyscallGivesItsResult(t *testing.T) {
	file, err := os.Create(t.TempDir() + "/table")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := BlockingSyscall(syscall.SYS_FTRUNCATE, file.Fd(), 7, 0, 0); err != nil {
		t.Fatal(err)
	}
	if info, err := file.Stat(); err != nil || info.Size() != 7 {
		t.Errorf("the file is %+v: %v", info, err)
	}
	if err := BlockingSyscall(syscall.SYS_FSYNC, ^uintptr(0), 0, 0, 0); !errors.Is(err, syscall.EBADF) {
		t.Errorf("flushing no file gave %v", err)
	}
}
