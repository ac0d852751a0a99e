// Package program handles builds of Meridian as files: it identifies them, keeps those that a node may have to start, and
// starts one in place of the running one.
//
// Every later build takes over from this one through what is here, so these are frozen: the layout of a Store, the
// Handover, and the way in which a rehearsal is run. journal/rolling-out.md has the reasons.
package program

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"meridian/internal/identity/topology"
	"meridian/internal/replica/formats"
)

// A Sum is a program's SHA-256, in hex.
type Sum string

// SumOf takes a SHA-256 as messages hold it.
func SumOf(digest []byte) Sum { return Sum(hex.EncodeToString(digest)) }

// Bytes is the inverse of SumOf.
func (s Sum) Bytes() []byte {
	digest, _ := hex.DecodeString(string(s))
	return digest
}

// Hash reads a program.
func Hash(path string) (Sum, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	h := sha256.New()
	if _, err := io.Copy(h, file); err != nil {
		return "", err
	}
	return SumOf(h.Sum(nil)), nil
}

// Self returns a path at which the running program can be read. On Linux that holds even if its file has been replaced.
func Self() string {
	if runtime.GOOS == "linux" {
		return "/proc/self/exe"
	}
	path, _ := os.Executable() // whoever reads it gets the error
	return path
}

var own struct {
	sync.Mutex
	sum Sum
}

// OwnSum identifies the running program, which it reads once.
func OwnSum() (sum Sum, err error) {
	own.Lock()
	defer own.Unlock()
	if own.sum == "" {
		own.sum, err = Hash(Self())
	}
	return own.sum, err
}

// Inspect runs a program, to learn its version.
func Inspect(path string) (v formats.Version, err error) {
	if err := CheckWhole(path); err != nil {
		return v, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	cmd := exec.CommandContext(ctx, path, "version", "--json")
	cmd.WaitDelay = time.Second
	output, err := cmd.Output()
	if err == nil && (json.Unmarshal(output, &v) != nil || len(v.Formats) == 0) {
		err = errors.New("it names no formats")
	}
	if err != nil {
		return v, fmt.Errorf("%s is no build of Meridian that runs on this machine: %w", path, err)
	}
	return v, nil
}

// Copy puts a program at a path, durably and all at once. Processes that run the one that was there are not disturbed.
func Copy(source, path string) error {
	return replace(path, func(temp string) error { return copyTo(source, temp) })
}

// flush works on a file as on a folder. Tests replace it.
var flush = topology.SyncFolder

// Link is Copy that shares the source's blocks if it can.
func Link(source, path string) error {
	source, err := filepath.EvalSymlinks(source)
	if err != nil {
		return err
	}
	return replace(path, func(temp string) error {
		if os.Link(source, temp) == nil {
			return flush(temp) // a compiler leaves what it has written in memory
		}
		return copyTo(source, temp)
	})
}

func replace(path string, create func(temp string) error) error {
	temp := path + ".new"
	_ = os.Remove(temp)   // left by a crash, if it is there
	defer os.Remove(temp) // a rename onto another link to the same file leaves both
	if err := create(temp); err != nil {
		return err
	}
	return topology.Rename(temp, path)
}

func copyTo(source, path string) error {
	from, err := os.Open(source)
	if err != nil {
		return err
	}
	defer from.Close()
	// A child that another goroutine started meanwhile would hold the file open, and it couldn't be run.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	to, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o700)
	if err != nil {
		return err
	}
	_, err = io.Copy(to, from)
	return errors.Join(err, to.Sync(), to.Close())
}
