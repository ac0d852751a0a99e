package localgrid

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// namespaceVariable is set for a program that EnterMountNamespace has started.
const namespaceVariable = "MERIDIAN_MOUNT_NAMESPACE"

// fileSystemVariable may name a file system, such as xfs or btrfs, for bounded disks to have. They are then images on loop
// devices, which need root, and can't be resized.
const fileSystemVariable = "MERIDIAN_TEST_FILE_SYSTEM"

// EnterMountNamespace runs this program again, in user and mount namespaces of its own, and exits as that
// does. There the call returns at once, and Options.DiskBytes may be used: the mounts need no privileges, no
// other program sees them, and no crash leaves one behind. Where namespaces are not permitted it returns too,
// and CanBoundDisks reports false. Call it first thing in main or TestMain.
func EnterMountNamespace() {
	self, err := os.Executable()
	if err != nil || os.Getenv(namespaceVariable) != "" {
		return
	}
	cmd := exec.Command(self, os.Args[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	cmd.Env = append(os.Environ(), namespaceVariable+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	if os.Getenv(fileSystemVariable) != "" { // a user namespace may mount no such image
		cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	}
	runtime.LockOSThread() // the death signal follows this thread
	defer runtime.UnlockOSThread()
	if cmd.Start() != nil {
		return
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT)
	go func() {
		for s := range signals {
			_ = cmd.Process.Signal(s) // it may have ended
		}
	}()
	_ = cmd.Wait() // the exit code says it all
	os.Exit(cmd.ProcessState.ExitCode())
}

// CanBoundDisks reports whether Options.DiskBytes works in this process.
func CanBoundDisks() bool {
	dir, err := os.MkdirTemp("", "meridian-mount-")
	if err != nil {
		return false
	}
	defer os.Remove(dir)
	return mountVolume(dir, 1<<20) == nil && unmountVolume(dir) == nil
}

func mountVolume(dir string, bytes int64) error {
	if os.Getenv(namespaceVariable) == "" {
		return errors.New("bounded disks need a mount namespace, which this program has not entered or may not make")
	}
	if kind := os.Getenv(fileSystemVariable); kind != "" {
		return mountImage(kind, dir, bytes)
	}
	return unix.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprintf("size=%d,mode=0700", bytes))
}

// mountImage leaves nothing behind once the folder is unmounted.
func mountImage(kind, dir string, bytes int64) error {
	const leastBytes = 300 << 20 // XFS refuses less
	image, err := os.CreateTemp("/dev/shm", "meridian-image-")
	if err != nil {
		return err
	}
	defer os.Remove(image.Name())
	if err := errors.Join(image.Truncate(max(bytes, leastBytes)), image.Close()); err != nil {
		return err
	}
	for _, cmd := range []*exec.Cmd{exec.Command("mkfs."+kind, "-q", image.Name()), exec.Command("mount", "-o", "loop", image.Name(), dir)} {
		if output, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w: %s", cmd, err, output)
		}
	}
	return nil
}

func bindFolder(folder, dir string) error { return unix.Mount(folder, dir, "", unix.MS_BIND, "") }

func resizeVolume(dir string, bytes int64) error {
	if os.Getenv(fileSystemVariable) != "" {
		return errors.ErrUnsupported
	}
	return unix.Mount("", dir, "", unix.MS_REMOUNT, fmt.Sprintf("size=%d", bytes))
}

// limitFiles lets a volume have so many more files and folders than it has now.
func limitFiles(dir string, more uint64) error {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil || stat.Type != unix.TMPFS_MAGIC && more > 0 {
		return err
	} else if stat.Type != unix.TMPFS_MAGIC {
		return errors.ErrUnsupported
	}
	return unix.Mount("", dir, "", unix.MS_REMOUNT, fmt.Sprintf("nr_inodes=%d", stat.Files-stat.Ffree+more))
}

func syncVolume(file *os.File) error { return unix.Syncfs(int(file.Fd())) }

func unmountVolume(dir string) error { return unix.Unmount(dir, unix.MNT_DETACH) }
