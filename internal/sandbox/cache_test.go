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
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// greetThrough loads the greeter as a new process would, and checks that it works.
func greetThrough(t *testing.T, dir string, patience time.Duration) {
	e, err := NewEngine(dir)
	if err != nil {
		t.Error(err)
		return
	}
	defer e.Close()
	e.cache.patience = patience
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
	together := func() os.FileInfo {
		var loaders sync.WaitGroup
		for range 16 {
			loaders.Go(func() { greetThrough(t, dir, cachePatience) })
		}
		loaders.Wait()
		info, _ := os.Stat(only(t, dir, "*/*/*"))
		return info
	}
	if first, second := together(), together(); !os.SameFile(first, second) || !first.ModTime().Equal(second.ModTime()) {
		t.Error("the module was compiled again")
	}
}

func TestADamagedCacheIsMadeAnew(t *testing.T) {
	dir := t.TempDir()
	greetThrough(t, dir, cachePatience)
	path := only(t, dir, "*/*/*")
	// The first bytes hold the functions' offsets, which the engine doesn't check.
	for at := 0; at < 96; at += 5 {
		b, _ := os.ReadFile(path)
		b[at] ^= 0x10
		if err := os.WriteFile(path, b, 0o600); err != nil {
			t.Fatal(err)
		}
		greetThrough(t, dir, cachePatience)
		if !isSealed(only(t, dir, "*")) {
			t.Fatalf("damage at %d was not repaired", at)
		}
	}
}

func TestAPausedCompilerHoldsNobodyUp(t *testing.T) {
	dir := t.TempDir()
	greetThrough(t, dir, cachePatience)
	folder, err := os.Open(only(t, dir, "*"))
	if err != nil || !tryLock(folder, unix.LOCK_EX) {
		t.Fatal("the folder could not be locked", err)
	}
	defer folder.Close()
	greetThrough(t, dir, cachePoll)
}

func TestTheCacheIsBounded(t *testing.T) {
	dir := t.TempDir()
	for i := range maxCached + 5 {
		old := filepath.Join(dir, fmt.Sprint(i, entrySuffix))
		os.Mkdir(old, 0o700)
		os.Chtimes(old, time.Time{}, time.Unix(1, 0))
	}
	greetThrough(t, dir, cachePatience)
	only(t, dir, "*/"+sealName)
	if entries, _ := os.ReadDir(dir); len(entries) != maxCached {
		t.Errorf("there are %d folders", len(entries))
	}
}

func TestSmallModulesPushNoLargeOneOutOfTheCache(t *testing.T) {
	c := cache{dir: t.TempDir()}
	add := func(name string, i, size int, at int64) {
		dir := filepath.Join(c.dir, fmt.Sprint(name, i, entrySuffix))
		os.Mkdir(dir, 0o700)
		os.WriteFile(filepath.Join(dir, rewrittenName), make([]byte, size), 0o600)
		os.Chtimes(dir, time.Time{}, time.Unix(at, 0))
	}
	for i := range maxCached + 5 {
		add("large", i, smallModule, 1)
		add("small", i, 200, 2)
	}
	c.prune()
	for _, name := range []string{"large*", "small*"} {
		if left, _ := filepath.Glob(filepath.Join(c.dir, name)); len(left) != maxCached {
			t.Errorf("%d folders are left of %s", len(left), name)
		}
	}
}

func TestACachedModuleIsNotRewrittenAgain(t *testing.T) {
	dir := t.TempDir()
	greetThrough(t, dir, cachePatience)
	c := cache{dir: dir, patience: cachePatience}
	if c.compile(sha256.Sum256(greeterCode(t)), nil) == nil {
		t.Error("the module's code was needed")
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
