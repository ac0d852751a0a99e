package sandbox

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tetratelabs/wazero"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// A cache keeps a folder on disk for each module, with its rewritten form and its
// machine code. The engine needs both, and rewriting takes longer than all the rest
// of a load. The engine writes the code, but checksums only part of it, so each
// folder also has a seal: the hash of everything else in it.
//
// The cache can only save time. A folder that doesn't match its seal is made
// anew, and on any other trouble the module is compiled without it.
type cache struct {
	dir      string
	patience time.Duration // for another process, which may be paused with the lock held
}

const (
	cachePatience = 20 * time.Second
	cachePoll     = 20 * time.Millisecond
	maxCached     = 128 // small modules, and as many others
	smallModule   = 256 << 10
	sealName      = "seal"
	rewrittenName = "rewritten.wasm"
	entrySuffix   = ".v1"
)

//go:embed *.go rewrite/*.go wasm/*.go
var source embed.FS

// rewriterVersion is part of each folder's name. A module that another version has rewritten may use other amounts
// of fuel, and its replica would then diverge. The version is the hash of the source, so nobody can forget to raise it.
var rewriterVersion = sync.OnceValue(func() []byte {
	sum, _ := digest(source) // embedded files can always be read
	return sum
})

// compile returns a module with this hash, rewritten and compiled by way of the cache, or nil.
func (c cache) compile(hash [sha256.Size]byte, code []byte) *compiled {
	if c.dir == "" {
		return nil
	}
	dir := filepath.Join(c.dir, fmt.Sprintf("%x-%x%s", hash, rewriterVersion(), entrySuffix))
	if os.MkdirAll(dir, 0o700) != nil {
		return nil
	}
	folder, err := os.Open(dir)
	if err != nil {
		return nil
	}
	defer folder.Close() // and so unlock it
	for deadline := time.Now().Add(c.patience); time.Now().Before(deadline); time.Sleep(cachePoll) {
		if tryLock(folder, unix.LOCK_SH) && isSealed(dir) {
			return loadFrom(dir)
		}
		// Letting go first keeps two processes that both want to write from blocking each other.
		if tryLock(folder, unix.LOCK_UN) && tryLock(folder, unix.LOCK_EX) {
			return c.fill(dir, code)
		}
	}
	return nil
}

func tryLock(f *os.File, how int) bool { return unix.Flock(int(f.Fd()), how|unix.LOCK_NB) == nil }

// fill compiles code into dir, which the caller has locked for itself.
func (c cache) fill(dir string, code []byte) *compiled {
	if isSealed(dir) { // by another process, between the two locks
		return loadFrom(dir)
	}
	rewritten, err := prepare(code)
	if err != nil {
		_ = os.Remove(dir) // or invalid modules would take the places of valid ones
		return nil
	}
	c.prune()
	if empty(dir) != nil || os.WriteFile(filepath.Join(dir, rewrittenName), rewritten, 0o600) != nil {
		return nil
	}
	result := compileIn(dir, rewritten)
	if sum, err := digest(os.DirFS(dir)); result != nil && err == nil {
		_ = os.WriteFile(filepath.Join(dir, sealName), sum, 0o600) // without it, the next process compiles again
	}
	return result
}

// loadFrom returns the module in a sealed folder, or nil.
func loadFrom(dir string) *compiled {
	rewritten, err := os.ReadFile(filepath.Join(dir, rewrittenName))
	if err != nil {
		return nil
	}
	return compileIn(dir, rewritten)
}

func compileIn(dir string, rewritten []byte) *compiled {
	files, err := wazero.NewCompilationCacheWithDir(dir)
	if err != nil {
		return nil
	}
	// An error may be the disk's. If it is the module's, it will come again without the cache.
	c, _ := compile(rewritten, wazero.NewRuntimeConfigCompiler().WithCompilationCache(files))
	return c
}

func isSealed(dir string) bool {
	seal, err := os.ReadFile(filepath.Join(dir, sealName))
	if err != nil {
		return false
	}
	sum, err := digest(os.DirFS(dir))
	return err == nil && bytes.Equal(sum, seal)
}

// digest hashes the names and contents of the files, other than a seal. It guards against accidents only.
func digest(files fs.FS) ([]byte, error) {
	h := xxh3.New()
	err := fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || name == sealName {
			return err
		}
		f, err := files.Open(name)
		if err != nil {
			return err
		}
		defer f.Close()
		n, err := io.Copy(h, f)
		fmt.Fprintf(h, "%q %d", name, n)
		return err
	})
	sum := h.Sum128().Bytes()
	return sum[:], err
}

func empty(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, e.Name())))
	}
	return err
}

// prune removes the oldest folders beyond maxCached. A process that is using one
// finds its files whole or missing, and in the second case compiles. Small modules
// are counted apart: they cost next to nothing to send, and must not push out those
// that take seconds to compile.
func (c cache) prune() {
	entries, _ := os.ReadDir(c.dir)
	var folders []fs.FileInfo
	for _, e := range entries {
		if info, err := e.Info(); err == nil && filepath.Ext(e.Name()) == entrySuffix {
			folders = append(folders, info)
		}
	}
	slices.SortFunc(folders, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	seen := map[bool]int{}
	for _, folder := range folders {
		dir := filepath.Join(c.dir, folder.Name())
		module, err := os.Stat(filepath.Join(dir, rewrittenName))
		small := err != nil || module.Size() < smallModule
		if seen[small]++; seen[small] > maxCached {
			_ = os.RemoveAll(dir)
		}
	}
}
