package sandbox

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"go/build"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// greetThrough loads the greeter as a new process would, and checks that it works.
func greetThrough(t *testing.T, dir string, waitLimit time.Duration) {
	e, err := NewEngine(dir)
	if err != nil {
		t.Error(err)
		return
	}
	defer e.Close()
	e.cache.waitLimit = waitLimit
	p, err := e.Load(greeterCode(t))
	if err != nil {
		t.Error(err)
	} else if got := runCall(p, "greet", "Ann"); got.reply != "hello, Ann" {
		t.Errorf("got %+v", got)
	}
}

// only returns the one path under dir that matches pattern.
func only(t *testing.T, dir, pattern string) string {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(dir, pattern))
	if len(paths) != 1 {
		t.Fatalf("%s matches %q", pattern, paths)
	}
	return paths[0]
}

func TestManyLoadersShareOneCompilation(t *testing.T) {
	dir := t.TempDir()
	var loaders sync.WaitGroup
	var built atomic.Int32
	for range 16 {
		loaders.Go(func() {
			e, _ := NewEngine(dir)
			e.initialise = func(c *compiled) (*instance, error) {
				built.Add(1)
				return newInstance(c)
			}
			if err := e.Check(greeterCode(t)); err != nil {
				t.Error(err)
			}
		})
	}
	if loaders.Wait(); built.Load() != 1 {
		t.Errorf("the module was compiled %d times", built.Load())
	}
	only(t, dir, "*")
}

func TestADamagedCacheIsMadeAnew(t *testing.T) {
	c, hash := cache{dir: t.TempDir()}, sha256.Sum256(greeterCode(t))
	greetThrough(t, c.dir, cacheTimeout)
	sound, _ := os.ReadFile(c.path(hash))
	e, _ := NewEngine(c.dir)
	e.Check(guest(nil))
	another, _ := os.ReadFile(c.path(sha256.Sum256(guest(nil))))
	damaged := [][]byte{nil, sound[:len(sound)/2], sound[1:], make([]byte, len(sound)), another}
	for i := range 40 {
		for _, at := range []int{i * len(sound) / 40, len(sound) - 1 - i} {
			b := slices.Clone(sound)
			b[at] ^= 0x10
			damaged = append(damaged, b)
		}
	}
	for i, b := range damaged {
		if err := os.WriteFile(c.path(hash), b, 0o600); err != nil {
			t.Fatal(err)
		}
		if c.open(hash) != nil {
			t.Fatalf("damage %d was not noticed", i)
		}
		if greetThrough(t, c.dir, cacheTimeout); c.open(hash) == nil {
			t.Fatalf("damage %d was not repaired", i)
		}
	}
}

func TestAPausedCompilerHoldsNobodyUp(t *testing.T) {
	c := cache{dir: t.TempDir()}
	defer c.lock(sha256.Sum256(greeterCode(t)))()
	greetThrough(t, c.dir, cachePoll)
}

// addFile puts a file of this size and age in the cache, and returns its path.
func (c cache) addFile(name string, size int64, opened time.Time) string {
	path := c.path(sha256.Sum256([]byte(name)))
	os.WriteFile(path, nil, 0o600)
	os.Truncate(path, size)
	os.Chtimes(path, time.Time{}, opened)
	return path
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func TestTheCacheIsBounded(t *testing.T) {
	c := cache{dir: t.TempDir()}
	var paths []string
	for i := range 400 {
		paths = append(paths, c.addFile(fmt.Sprint(i), smallEntry, time.Unix(int64(i+1), 0)))
	}
	mapped, _ := os.Open(paths[0])
	defer mapped.Close()
	tryLock(mapped, unix.LOCK_SH)
	foreign, leftover, beingWritten := filepath.Join(c.dir, "notes"), paths[1]+".1", paths[1]+".2"
	os.Rename(c.addFile("", 1, time.Unix(1, 0)), foreign)
	os.Rename(c.addFile("", 1, time.Unix(1, 0)), leftover)
	os.Rename(c.addFile("", 1, time.Now()), beingWritten)
	c.prune(300 * smallEntry)
	for i, path := range paths {
		if want := i == 0 || i >= 100; exists(path) != want {
			t.Errorf("file %d is kept: %v", i, !want)
		}
	}
	if !exists(foreign) || exists(leftover) || !exists(beingWritten) {
		t.Error("of the other files, these are kept:", exists(foreign), exists(leftover), exists(beingWritten))
	}
}

func TestSmallModulesPushNoLargeOneOutOfTheCache(t *testing.T) {
	c := cache{dir: t.TempDir()}
	large := c.addFile("large", smallEntry, time.Unix(1, 0))
	for i := range maxSmallEntries + 5 {
		c.addFile(fmt.Sprint(i), 200, time.Unix(2, 0))
	}
	c.prune(smallEntry)
	if left, _ := os.ReadDir(c.dir); len(left) != maxSmallEntries+1 || !exists(large) {
		t.Errorf("%d files are left; the large one: %v", len(left), exists(large))
	}
}

func TestACachedModuleIsNotRewrittenAgain(t *testing.T) {
	dir, hash := t.TempDir(), sha256.Sum256(greeterCode(t))
	e, _ := NewEngine(dir)
	if e.Cached(hash) != nil {
		t.Fatal("an empty cache has the module")
	}
	greetThrough(t, dir, cacheTimeout)
	if p, err := e.Cached(hash).NewInstance(); err != nil || runCall(p, "greet", "Ann").reply != "hello, Ann" {
		t.Error("the module doesn't run without its code:", err)
	}
}

func TestAnInvalidModuleLeavesNothingInTheCache(t *testing.T) {
	dir := t.TempDir()
	e, _ := NewEngine(dir)
	err := e.Check([]byte("no module"))
	if entries, _ := os.ReadDir(dir); !errors.Is(err, ErrInvalidModule) || len(entries) > 0 {
		t.Errorf("Check gave %v, and there are %d folders", err, len(entries))
	}
}

// Code of ours that the version doesn't cover could change what the rewriter does, and old folders would still be used.
func TestTheRewritersVersionCoversAllThatItImports(t *testing.T) {
	for folders := []string{"."}; len(folders) > 0; folders = folders[1:] {
		pkg, err := build.ImportDir(folders[0], 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range pkg.GoFiles {
			if _, err := fs.Stat(source, path.Join(folders[0], name)); err != nil {
				t.Error(err)
			}
		}
		for _, imported := range pkg.Imports {
			if folder, inside := strings.CutPrefix(imported, "meridian/internal/sandbox/"); inside {
				folders = append(folders, folder)
			} else if strings.HasPrefix(imported, "meridian/") {
				t.Errorf("%s imports %s", pkg.Name, imported)
			}
		}
	}
}
