package disk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/store"
)

func TestALongCopysTableIsWholeAtEachSync(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	name, random := filepath.Join(t.TempDir(), "1.staged"), rand.NewChaCha8([32]byte{})
	f, err := FS().Create(name, store.CategoryIngest)
	must(t, err)
	var all []byte
	for _, end := range []func() error{f.Sync, f.SyncData, f.Close} {
		buffer := make([]byte, 3*tableBufferBytes)
		for _, size := range []int{len(buffer), tableBufferBytes, len(buffer), len(buffer), 7, len(buffer), 1000} {
			_, _ = random.Read(buffer) // its writer uses it again at once
			_, err := f.Write(buffer[:size])
			must(t, err)
			all = append(all, buffer[:size]...)
		}
		if f.(*table).scribe.queue == nil {
			t.Fatal("it has no thread of its own")
		}
		must(t, end())
		if got, err := os.ReadFile(name); err != nil || !bytes.Equal(got, all) {
			t.Fatalf("it has %d bytes of %d, or the wrong ones (%v)", len(got), len(all), err)
		}
	}
}

// A descriptorFile is only written by its descriptor.
type descriptorFile struct {
	vfs.File
	fd uintptr
}

func (f descriptorFile) Fd() uintptr { return f.fd }

// scribeOf returns one whose table is long already, and that starts no write-back.
func scribeOf(f *os.File) *scribe {
	return &scribe{out: &trickle{
		file: descriptorFile{fd: f.Fd()}, yield: func() time.Duration { return 0 }, written: scribeAfterBytes, piece: 1 << 40,
	}}
}

func TestALaneGoesOnWhileItsScribeWaits(t *testing.T) {
	r, w, err := os.Pipe()
	must(t, err)
	defer r.Close()
	defer w.Close()
	s := scribeOf(w)
	for range scribeBuffers { // more than a pipe holds
		_, err := s.Write(make([]byte, tableBufferBytes))
		must(t, err)
	}
	_, err = io.CopyN(io.Discard, r, scribeBuffers*tableBufferBytes)
	must(t, errors.Join(err, s.finish()))
}

func TestAScribesFailureIsNotLost(t *testing.T) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Skip(err)
	}
	defer full.Close()
	s := scribeOf(full)
	_, err = s.Write(make([]byte, tableBufferBytes))
	must(t, err)
	finished := s.finish()
	_, later := s.Write([]byte{1})
	for _, err := range []error{finished, later, s.finish()} {
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("got %v, want the lack of space", err)
		}
	}
}
