package sandbox

import (
	"bytes"

	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"
	"golang.org/x/sys/unix"

	"meridian/internal/sandbox/rewrite"
	"meridian/internal/sandbox/wasm"
)

// A memory is a guest's memory and the image that it is put back to.
//
// Both are mapped at their largest size, outside the Go heap. So growing neither
// moves nor fails, the image is zero beyond its end as grown memory must be, and
// only pages that were written take up room.
type memory struct {
	mapping   []byte
	marks     []byte
	guest     []byte // from the guest's address 0 to its present size
	image     []byte
	imageSize int
	ownImage  *image // unless it is the module's
	written   []bool // for each page within the image's size, whether it may be a private copy
	private   int    // the bytes of those, and of the pages below Base
	grown     int    // the most of keptGrowth that has been used
	engine    api.Memory
	shrinking bool
}

const (
	// span has a spare page, for the overhang of the last mark.
	span = rewrite.MaxMemory + wasm.PageSize
	// keptGrowth is how much grown memory stays with the process, for the next message.
	keptGrowth = 4 << 20
	// countedPage is the unit in which written memory is counted: the usual size of the system's pages.
	countedPage = 4 << 10
	// scanStep is how many marks zeroLines tests at a time.
	scanStep = 256
)

func newMemory() (*memory, error) {
	b, err := reserve(rewrite.Base + span)
	if err != nil {
		return nil, err
	}
	return &memory{mapping: b, marks: b[:rewrite.Base], guest: b[rewrite.Base:rewrite.Base]}, nil
}

func (m *memory) unmap() {
	_ = unix.Munmap(m.mapping) // fails only if it isn't mapped
	m.ownImage.close()
}

// Allocate implements experimental.MemoryAllocator.
func (m *memory) Allocate(_, _ uint64) experimental.LinearMemory { return m }

// Reallocate implements experimental.LinearMemory.
func (m *memory) Reallocate(size uint64) []byte {
	if m.shrinking {
		size = uint64(rewrite.Base + m.imageSize)
	}
	m.guest = m.guest[:size-rewrite.Base]
	return m.mapping[:size]
}

// Free implements experimental.LinearMemory. The mapping outlives the engine's use of it.
func (m *memory) Free() {}

// read returns n bytes at a guest's address, if they exist.
func (m *memory) read(address, n uint32) ([]byte, bool) {
	end := uint64(address) + uint64(n)
	if end > uint64(len(m.guest)) {
		return nil, false
	}
	return m.guest[address:end:end], true
}

// write is read for bytes that the host will change.
func (m *memory) write(address, n uint32) ([]byte, bool) {
	b, ok := m.read(address, n)
	if ok {
		for i := address / rewrite.BlockSize; i <= (address+n)/rewrite.BlockSize; i++ {
			m.marks[i] = 1
		}
	}
	return b, ok
}

func (m *memory) liveMarks() []byte { return m.marks[:len(m.guest)/rewrite.BlockSize+1] }

// tags are those of the guest's model of a cache, which each run must find empty.
func (m *memory) tags() []byte { return m.marks[rewrite.Tags:][:rewrite.TagsBytes] }

// saveImage makes the present contents the image.
func (m *memory) saveImage() (err error) {
	clear(m.liveMarks())
	clear(m.tags())
	if m.ownImage, err = newImage(usedPages(m.guest)); err == nil {
		m.image, m.imageSize = m.ownImage.bytes, len(m.guest)
		m.private = rewrite.Base + m.imageSize + m.ownImage.resident
	}
	return err
}

// startFrom gives an empty memory a module's image, and the pages below Base that go with it.
func (m *memory) startFrom(i *image, base []wasm.Data) error {
	m.image, m.imageSize = i.bytes, len(m.guest)
	m.written, m.private = make([]bool, m.imageSize/countedPage), copyRuns(m.marks, base)+len(m.liveMarks())
	if i.file != nil {
		return i.fill(m.guest)
	}
	m.private += copyRuns(m.guest, i.runs)
	return nil
}

// residentBytes is about the most that the system holds for this memory alone, after a reset.
func (m *memory) residentBytes() int { return m.private + m.grown }

// reset puts the image back, and returns the price of doing so.
func (m *memory) reset() (price int64) {
	marks, guest := m.liveMarks(), m.guest[:span]
	price = int64(len(marks) / blocksPerPrice)
	for i := 0; ; {
		i &^= scanStep - 1 // the marks before it have been cleared
		i += zeroLines(marks[i:])
		skip := bytes.IndexByte(marks[i:], 1)
		if skip < 0 {
			break
		}
		i += skip
		from := i * rewrite.BlockSize
		for ; i < len(marks) && marks[i] != 0; i++ {
			marks[i] = 0
			price += priceDirty
		}
		to := i*rewrite.BlockSize + rewrite.Overhang
		copy(guest[from:to], m.image[from:to])
		for page := from / countedPage; page <= to/countedPage && page < len(m.written); page++ {
			if !m.written[page] {
				m.written[page], m.private = true, m.private+countedPage
			}
		}
	}
	clear(m.tags())
	if len(m.guest) > m.imageSize {
		m.shrink()
	}
	return price
}

// shrink takes grown memory away. WebAssembly has no such operation, but the
// engine takes its size from whatever Reallocate returns.
func (m *memory) shrink() {
	m.grown = max(m.grown, min(len(m.guest)-m.imageSize, keptGrowth))
	if keep := m.imageSize + keptGrowth; len(m.guest) > keep {
		// These bytes are zero again, whether or not the system takes the advice.
		_ = unix.Madvise(m.guest[keep:], unix.MADV_DONTNEED)
	}
	m.shrinking = true
	m.engine.Grow(1)
	m.shrinking = false
	if int(m.engine.Size()) != rewrite.Base+m.imageSize {
		panic("sandbox: the engine did not shrink a guest's memory")
	}
}
