package sandbox

import (
	"bytes"

	"golang.org/x/sys/unix"

	"meridian/internal/sandbox/meter"
	"meridian/internal/sandbox/x64"
)

// A memory is a guest's memory and the image that it is put back to.
//
// Both lie outside the Go heap, with room to grow in place. The image is zero beyond its end, as grown memory must be, and
// only pages that were written take up room.
type memory struct {
	guest     []byte      // from the guest's address 0 to its present size
	meters    []byte      // as package meter lays them out, with the marks first
	marked    *x64.Marked // lists those marks, or is nil
	image     []byte
	imageSize int
	written   []bool // for each page within the image's size, whether it may be a private copy
	private   int    // the bytes of those
	grown     int    // the most of keptGrowth that has been used
}

const (
	// keptGrowth is how much grown memory stays with the process, for the next message.
	keptGrowth = 4 << 20
	// countedPage is the unit in which written memory is counted: the usual size of the system's pages.
	countedPage = 4 << 10
)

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
		for i := address / meter.BlockSize; i <= (address+n)/meter.BlockSize; i++ {
			if list := m.marked; list != nil && m.meters[i] == 0 {
				list.Blocks[list.Count] = i
				list.Count++
			}
			m.meters[i] = 1
		}
	}
	return b, ok
}

func (m *memory) liveMarks() []byte    { return m.meters[:len(m.guest)/meter.BlockSize+1] }
func (m *memory) savedGlobals() []byte { return m.meters[meter.SavedGlobals:meter.Tags] }

// tags are those of the guest's model of a cache, which each run must find empty.
func (m *memory) tags() []byte { return m.meters[meter.Tags:][:meter.TagsBytes] }

// clearMeters follows an initialisation, which is not undone.
func (m *memory) clearMeters() {
	clear(m.liveMarks())
	if clear(m.tags()); m.marked != nil {
		m.marked.Count = 0
	}
}

// keep makes the present contents the image, which is the instance's own.
func (m *memory) keep(i *image) {
	m.image, m.imageSize, m.private = i.bytes, len(m.guest), len(m.guest)+i.resident
}

// startFrom gives an empty memory a module's image.
func (m *memory) startFrom(i *image) error {
	m.image, m.imageSize, m.written = i.bytes, len(m.guest), make([]bool, len(m.guest)/countedPage)
	if i.file != nil {
		return i.fill(m.guest)
	}
	m.private = copyRuns(m.guest, i.runs)
	return nil
}

// residentBytes is about the most that the system holds for this memory alone, after a reset.
func (m *memory) residentBytes() int { return m.private + m.grown }

// reset puts the image back, and returns the price of doing so. It leaves the size as it is.
func (m *memory) reset() (price int64) {
	marks, dirty := m.liveMarks(), 0
	if list := m.marked; list != nil {
		for _, block := range list.Blocks[:list.Count] {
			m.putBack(int(block))
		}
		dirty, list.Count = int(list.Count), 0
	} else {
		for block := 0; ; dirty++ {
			skip := bytes.IndexByte(marks[block:], 1)
			if skip < 0 {
				break
			}
			block += skip
			m.putBack(block)
		}
	}
	clear(m.tags())
	return int64(len(marks)/blocksPerPrice + dirty*priceDirty)
}

// putBack undoes the writes to a marked block.
func (m *memory) putBack(block int) {
	from := block * meter.BlockSize
	to := min(from+meter.BlockSize+meter.Overhang, len(m.guest))
	copy(m.guest[from:to], m.image[from:to])
	m.meters[block] = 0
	for page := from / countedPage; page <= to/countedPage && page < len(m.written); page++ {
		if !m.written[page] {
			m.written[page], m.private = true, m.private+countedPage
		}
	}
}

// releaseGrowth comes after a reset, and before grown memory is taken away.
func (m *memory) releaseGrowth() {
	m.grown = max(m.grown, min(len(m.guest)-m.imageSize, keptGrowth))
	if keep := m.imageSize + keptGrowth; len(m.guest) > keep {
		// These bytes are zero again, whether or not the system takes the advice.
		_ = unix.Madvise(m.guest[keep:], unix.MADV_DONTNEED)
	}
}
