// Package memorypage keeps a few bytes for a node's folder in the machine's memory. They outlast the node's process, but not a boot,
// and no copy or snapshot of a disk has them. So they can vouch that a disk is as the last process left it.
//
// A page may be lost at any time, which only costs that proof. See journal/restarts-that-keep-their-memory.md.
package memorypage

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"meridian/internal/protocol/wire"
)

// A page is a file in shared memory. It holds the folder's path, its owner, the boot's id and time, and the content, each with
// its length. The content has its own checksum. A page is written with one system call, which no signal cuts short.
const (
	dir       = "/dev/shm"
	prefix    = "meridian-page-"
	pageBytes = 4096

	// maxClockStep is how far the wall clock may have been stepped against the time since the boot. A larger step is what a
	// machine shows whose memory has been put back from a snapshot.
	maxClockStep = time.Second
)

// A Page is held by one process at a time. Its methods must not be called at once.
type Page struct {
	file   *os.File // nil once a write has failed
	header []byte
}

// A boot is one run of the machine.
type boot struct {
	id string
	at time.Time // by the wall clock as it is now
}

func pathOf(folder string) (page, absolute string, err error) {
	absolute, err = filepath.Abs(folder)
	name := sha256.Sum256(fmt.Append(nil, os.Geteuid(), absolute))
	return filepath.Join(dir, fmt.Sprintf("%s%x", prefix, name[:16])), absolute, err
}

// Open returns a folder's page, and what was last written to it for the same owner in this boot, if anything.
func Open(folder, owner string) (*Page, []byte, error) {
	now, err := thisBoot()
	if err != nil {
		return nil, nil, err
	}
	return open(folder, owner, now)
}

func open(folder, owner string, now boot) (p *Page, content []byte, err error) {
	path, folder, err := pathOf(folder)
	if err != nil {
		return nil, nil, err
	}
	file, held, err := claim(path, os.O_CREATE)
	if err != nil {
		return nil, nil, err
	}
	r := wire.Read(held)
	same := string(r.Bytes()) == folder && string(r.Bytes()) == owner && string(r.Bytes()) == now.id
	if same && now.at.Sub(time.Unix(0, r.Int())).Abs() <= maxClockStep {
		content = r.Bytes()
	}
	p = &Page{file, wire.Int(wire.Bytes(wire.Bytes(wire.Bytes(nil, folder), owner), now.id), now.at.UnixNano())}
	if err := p.Write(content); err != nil {
		return nil, nil, err
	}
	return p, content, nil
}

// claim locks a page and reads it. Anyone can make a file in that folder, so it takes only one that no other user could have written.
func claim(path string, flags int) (file *os.File, held []byte, err error) {
	if file, err = os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW|syscall.O_NONBLOCK|flags, 0o600); err != nil {
		return nil, nil, err
	}
	var stat syscall.Stat_t
	if err = syscall.Fstat(int(file.Fd()), &stat); err == nil && (int(stat.Uid) != os.Geteuid() || stat.Mode != syscall.S_IFREG|0o600 || stat.Nlink != 1) {
		err = errors.New("it is not this user's alone")
	}
	if err == nil {
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	}
	if err == nil {
		held, err = io.ReadAll(io.LimitReader(file, pageBytes))
	}
	if err != nil {
		file.Close()
		return nil, nil, fmt.Errorf("claiming %s: %w", path, err)
	}
	return file, held, nil
}

// Write replaces the content. If that fails the page is removed, since what it holds is out of date, and later writes do nothing.
func (p *Page) Write(content []byte) error {
	if p.file == nil {
		return nil
	}
	page, err := wire.Bytes(p.header, content), errors.New("it is too large for a page")
	if len(page) <= pageBytes {
		_, err = p.file.WriteAt(page, 0)
	}
	if err != nil {
		err = errors.Join(err, os.Remove(p.file.Name()), p.Close())
	}
	return err
}

// Close leaves the content for the next process.
func (p *Page) Close() error {
	file := p.file
	if p.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// Forget removes a folder's page, as a power cut would.
func Forget(folder string) error {
	path, _, err := pathOf(folder)
	if err == nil {
		err = os.Remove(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Sweep removes this user's pages whose folders are gone, unless a process holds them.
func Sweep() {
	paths, _ := filepath.Glob(filepath.Join(dir, prefix+"*"))
	for _, path := range paths {
		if !orphaned(path) {
			continue
		}
		if file, _, err := claim(path, 0); err == nil {
			_ = os.Remove(path) // the next sweep tries again
			file.Close()
		}
	}
}

// orphaned takes no lock, which would keep a node that is starting from its page.
func orphaned(path string) bool {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	held := make([]byte, pageBytes)
	n, _ := file.ReadAt(held, 0)
	r := wire.Read(held[:n])
	_, err = os.Stat(string(r.Bytes()))
	return r.Err() == nil && errors.Is(err, fs.ErrNotExist)
}
