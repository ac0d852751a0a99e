package sandbox

import (
	"bytes"
	"iter"
"os"
"strconv"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian/internal/platform/prefetch"
	"meridian/internal/sandbox/native"
	"meridian/internal/sandbox/rewrite"
)

// In a group of many modules, an instance's code and memory leave the processor's caches between its rounds. A small handler then
// waits for some seventy lines and pages, one after another. But a method touches much the same each time. So an instance now and
// then notes what that is, and after a rest asks for all of it at once, so that the waits overlap.
//
// This changes nothing but the time. journal/many-modules.md has the figures.
type footprints struct {
	methods [keptFootprints]uint64 // their hashes
	fetched [keptFootprints]bool   // since the instance's last rest
	awake   bool                   // it has run since then
	chances uint                   // to note one, so far
	common  prefetch.List          // what every run touches
	lists   [keptFootprints]prefetch.List
}

const (
	keptFootprints = 7
	// After the first few, one chance in so many is taken. It must share no factor with keptFootprints.
	notingGap = 256
	// Of a function and of the native stack, only so many bytes are asked for.
	functionStart, stackTop = 12 << 10, 3 << 10
)

var X, _ = strconv.Atoi(os.Getenv("XX"))

// Rest implements Resident.
func (p *instance) Rest() { p.footprints.awake, p.footprints.fetched = false, [keptFootprints]bool{} }

// fetch asks for what a message is likely to touch. If its run is to be noted, it returns the list for that.
func (f *footprints) fetch(m *Message) *prefetch.List {
	if X&1 != 0 {
		return nil
	}
	method := xxh3.Hash(m.Method) + uint64(m.Kind)
	i := slices.Index(f.methods[:], method)
	if i >= 0 && f.fetched[i] {
		return nil
	}
	if i >= 0 {
		prefetch.Value(&f.lists[i])
	}
	if !f.awake {
		f.awake = true
		f.common.Fetch(X)
	}
	if i >= 0 {
		f.fetched[i] = true
		f.lists[i].Fetch(X)
	}
	f.chances++
	switch free := slices.Index(f.methods[:], 0); {
	case i < 0 && free >= 0:
		i = free
	case f.chances%notingGap != 0:
		return nil
	case i < 0:
		i = int(f.chances % keptFootprints)
	}
	f.methods[i], f.fetched[i] = method, true
	return &f.lists[i]
}

// noteFootprint lists what a watched run has touched, before its memory is put back. What it needs first comes first.
func (p *instance) noteFootprint(l *prefetch.List) {
	m, common := p.memory, &p.footprints.common
	*common, *l = prefetch.List{}, prefetch.List{}
	records, _ := native.Records(p.handle) // a test fails if that stops working
	for _, r := range records {
		common.Add(r, 0)
	}
	if p.nativeStack.IsValid() {
		stack := p.nativeStack.Bytes()
		common.Add(stack[max(0, len(stack)-stackTop):], 0)
	}
	common.Add(m.marks[rewrite.SavedGlobals:rewrite.Tags+rewrite.TagsBytes], 0)
	common.Add(m.liveMarks(), 2)

	for address := range rewrite.Loaded(m.marks) {
		if b, ok := m.read(address, 1); ok {
			l.Add(b, 0)
		}
	}
	addWritten := func(of []byte) {
		for from, to := range ones(m.liveMarks()) {
			l.Add(of[from*rewrite.BlockSize:to*rewrite.BlockSize+rewrite.Overhang], 0)
		}
	}
	addWritten(m.guest[:span])
	offsets := p.compiled.offsets
	ran := m.marks[rewrite.Ran:][:len(offsets)]
	l.Add(p.compiled.code.Function(offsets, len(offsets)-2), 4)
	l.Add(p.compiled.code.Function(offsets, len(offsets)-5), 4)
	for from, to := range ones(ran) {
		for i := from; i < to; i++ {
			code := p.compiled.code.Function(offsets, i)
			l.Add(code[:min(len(code), functionStart)], 4)
		}
	}
	clear(ran)
	addWritten(m.image)
}

// ones yields the runs of ones among zeros.
func ones(b []byte) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		for to := 0; ; {
			skip := bytes.IndexByte(b[to:], 1)
			if skip < 0 {
				return
			}
			from := to + skip
			for to = from; to < len(b) && b[to] != 0; {
				to++
			}
			if !yield(from, to) {
				return
			}
		}
	}
}
