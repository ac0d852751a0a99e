package loopdisk

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// A Disk is a file system of 320 MiB on a loop device.
type Disk struct {
	Dir            string
	t              testing.TB
	image, options string
}

// New makes a file system of some kind, such as ext4, and mounts it with some options until the test ends.
func New(t testing.TB, kind, options string) *Disk {
	d := &Disk{Dir: t.TempDir(), t: t, image: filepath.Join(t.TempDir(), "image"), options: "loop," + options}
	script := `truncate -s 320M "$1" && "mkfs.$0" -q "$1" && mount -o "$3" "$1" "$2"`
	if output, err := exec.Command("sh", "-c", script, kind, d.image, d.Dir, d.options).CombinedOutput(); err != nil {
		t.Skipf("this needs root, loop devices and mkfs.%s: %s", kind, output)
	}
	t.Cleanup(func() { d.must(unix.Unmount(d.Dir, unix.MNT_DETACH)) })
	return d
}

func (d *Disk) must(err error) {
	if d.t.Helper(); err != nil {
		d.t.Fatal(err)
	}
}

const (
	shutDown      = 0x8004587d // FS_IOC_SHUTDOWN
	flushingNoLog = 2
	freeze, thaw  = 0xc0045877, 0xc0045878 // FIFREEZE, FITHAW
)

func (d *Disk) control(request uint, value int) error {
	dir, err := os.Open(d.Dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return unix.IoctlSetPointerInt(int(dir.Fd()), request, value)
}

// CutPower loses all that has not been flushed. No file may be open.
func (d *Disk) CutPower() {
	d.must(d.control(shutDown, flushingNoLog))
	// Another mount namespace may keep the old file system alive, so a copy is mounted.
	script := `umount -l "$1" && cp --sparse=always "$0" "$0+" && mount -o "$2" "$0+" "$1"`
	if output, err := exec.Command("sh", "-c", script, d.image, d.Dir, d.options).CombinedOutput(); err != nil {
		d.t.Fatalf("%v: %s", err, output)
	}
	d.image += "+"
}

// Freeze makes every write wait, until the result is called. Any goroutine may call that, and again.
func (d *Disk) Freeze() (end func()) {
	d.must(d.control(freeze, 0))
	return func() { _ = d.control(thaw, 0) } // which fails if it is not frozen
}

// Renumber gives the disk another device number, as a boot may. No file may be open, and XFS needs the option nouuid.
func (d *Disk) Renumber() {
	old, err := os.Open(d.Dir) // keeps the old number taken
	d.must(err)
	defer old.Close()
	d.must(unix.Syncfs(int(old.Fd())))
	d.Freeze()() // leaves it nothing to write while it is copied
	d.CutPower()
}
