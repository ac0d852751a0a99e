package sandbox

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"meridian/internal/sandbox/native"
)

// A cache keeps a file on disk for each module:
//
//	| machine code | artifact, which has the code's checksum | the artifact's size | its checksum |
//
// A file is written under another name and then renamed, and never changed. A process that has it mapped holds a shared
// lock, which keeps it from being pruned.
//
// The cache can only save time and memory. A damaged file is made anew, and on any other trouble the module is compiled without it.
type cache struct {
	dir       string
	waitLimit time.Duration // for another process, which may be paused with the lock held
}

const (
	cacheTimeout = 20 * time.Second
	cachePoll    = 20 * time.Millisecond
	entrySuffix  = ".v2"
	trailerBytes = 16
	// Linux caches a file in pieces as large as the writes, up to 2 MiB, and maps a whole piece when one byte of it runs.
	writeBytes = 64 << 10
)

//go:embed *.go meter/*.go native/*.go rewrite/*.go wasm/*.go x64/*.go x64/*.s
var source embed.FS

// buildVersion is part of each file's name, and covers all that decides its content beside the module. Another
// rewriter's code may use other amounts of fuel, and its replica would then diverge. Another processor's may not run.
// The source itself is hashed, so nobody can forget to raise a number.
var buildVersion = sync.OnceValue(func() [16]byte {
	h := xxh3.New()
	_ = fs.WalkDir(source, ".", func(name string, _ fs.DirEntry, _ error) error {
		text, _ := source.ReadFile(name) // fails only for a folder
		fmt.Fprintln(h, name, xxh3.Hash128(text))
		return nil
	})
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, d := range info.Deps {
			if d.Path == "github.com/tetratelabs/wazero" {
				fmt.Fprintln(h, d.Version, d.Sum, d.Replace)
			}
		}
	}
	fmt.Fprintln(h, runtime.Version(), runtime.GOOS, runtime.GOARCH, cpu.X86, cpu.ARM64, usesOwnCompiler(), os.Getpagesize())
	return h.Sum128().Bytes()
})

func (c cache) path(hash [sha256.Size]byte) string {
	return filepath.Join(c.dir, fmt.Sprintf("%x-%x%s", hash, buildVersion(), entrySuffix))
}

// checksum covers the file's name too, so one that has been put in another's place is not believed.
func checksum(path string, artifact []byte) uint64 {
	return xxh3.HashSeed(artifact, xxh3.HashString(filepath.Base(path)))
}

// open returns the module with this hash, or nil.
func (c cache) open(hash [sha256.Size]byte) *compiled {
	if c.dir == "" {
		return nil
	}
	f, err := os.Open(c.path(hash))
	if err != nil {
		return nil
	}
	buffer := readBuffers.Get().(*bytes.Buffer)
	defer readBuffers.Put(buffer)
	var a *artifact
	if info, err := f.Stat(); err == nil {
		a = readArtifact(f, info.Size(), f.Name(), buffer)
	}
	if a == nil {
		f.Close()
		return nil
	}
	tryLock(f, unix.LOCK_SH)
	_ = os.Chtimes(f.Name(), time.Time{}, time.Now()) // for prune
	code, err := native.Map(f, a.Code)
	if err != nil {
		return nil
	}
	module, _ := a.open(code) // an error that is not the disk's will come again without the cache
	return module
}

// remove takes a module's file away. A process that has it open keeps it.
func (c cache) remove(hash [sha256.Size]byte) {
	if c.dir != "" {
		_ = os.Remove(c.path(hash)) // or else prune will
	}
}

// readBuffers spare the collector: a restart opens hundreds of modules, and each has megabytes of image.
var readBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// readArtifact returns nil if the file is damaged. The guest's memory in its snapshot aliases the buffer.
func readArtifact(f io.ReaderAt, fileSize int64, path string, buffer *bytes.Buffer) *artifact {
	var trailer [trailerBytes]byte
	end := fileSize - trailerBytes
	_, err := f.ReadAt(trailer[:], end)
	size, sum := binary.LittleEndian.Uint64(trailer[:]), binary.LittleEndian.Uint64(trailer[8:])
	if err != nil || size > uint64(end) {
		return nil
	}
	buffer.Grow(int(size))
	a, encoded := new(artifact), buffer.AvailableBuffer()[:size]
	if _, err := f.ReadAt(encoded, end-int64(size)); err != nil || checksum(path, encoded) != sum {
		return nil
	}
	rest := bytes.NewBuffer(encoded)
	if gob.NewDecoder(rest).Decode(a) != nil {
		return nil
	}
	if a.Snapshot != nil {
		a.Snapshot.guest = readRuns(rest.Bytes())
	}
	return a
}

// add keeps a module, if it can. The file is not synced: after a power cut its checksums tell.
func (c cache) add(hash [sha256.Size]byte, a *artifact, code []byte) {
	if c.dir == "" {
		return
	}
	c.prune(maxUnusedBytes)
	path := c.path(hash)
	f, err := os.CreateTemp(c.dir, filepath.Base(path)+".*")
	if err != nil {
		return
	}
	if errors.Join(writeEntry(f, path, a, code), f.Close()) != nil || os.Rename(f.Name(), path) != nil {
		os.Remove(f.Name())
	}
}

// writeEntry writes the content of the file with this path.
func writeEntry(w io.Writer, path string, a *artifact, code []byte) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(a); err != nil {
		return err
	}
	rest := encoded.Bytes()
	if a.Snapshot != nil {
		rest = appendRuns(rest, a.Snapshot.guest)
	}
	for part := range slices.Chunk(code, writeBytes) {
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	_, err := w.Write(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(rest, uint64(len(rest))), checksum(path, rest)))
	return err
}

// lock waits for any other process that is compiling a module, so that one does the work for all.
func (c cache) lock(hash [sha256.Size]byte) (unlock func()) {
	if c.dir == "" || os.MkdirAll(c.dir, 0o700) != nil {
		return func() {}
	}
	f, err := os.OpenFile(c.path(hash)+".lock", os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return func() {}
	}
	for deadline := time.Now().Add(c.waitLimit); !tryLock(f, unix.LOCK_EX) && time.Now().Before(deadline); {
		time.Sleep(cachePoll)
	}
	return func() {
		os.Remove(f.Name())
		f.Close()
	}
}

func tryLock(f *os.File, how int) bool { return unix.Flock(int(f.Fd()), how|unix.LOCK_NB) == nil }
