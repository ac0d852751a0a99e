package sandbox

import (
	"bytes"
	"iter"
	"slices"

	"meridian/internal/sandbox/native"
	"meridian/internal/sandbox/rewrite"
)

// In a group of many modules, an instance's code and memory leave the processor's caches between its rounds. A small handler then
// waits for hundreds of lines and dozens of pages, one after another. But a method touches much the same each time. So an instance
// now and then notes what that is, and after a rest asks for all of it at once, so that the waits overlap.
//
// This changes nothing but the time. journal/cold-modules.md has the figures.
type footprints struct {
	rests   bool                 // it has ever rested; until then nothing is noted
	awake   bool                 // it has run since its last rest
	fetched [keptFootprints]bool // since then
	chances uint32               // to note one, so far
	methods [keptFootprints]uint32
	common  native.Footprint // what every run touches
	lists   [keptFootprints]native.Footprint
}

const (
	keptFootprints = 7
	// notingGap is of how many chances to replace a footprint one is taken. It shares no factor with keptFootprints.
	notingGap = 256
	// Of a function and of the native stack, only so many bytes are asked for.
	functionStart, stackTop = 12 << 10, 3 << 10
)

// Rest implements Resident.
func (p *instance) Rest() {
	f := &p.footprints
	f.rests, f.awake, f.fetched = true, false, [keptFootprints]bool{}
}

// methodOf returns a hash that is not 0.
func methodOf(m *Message) uint32 {
	hash := uint32(m.Kind)
	for _, c := range m.Method {
		hash = 31*hash + uint32(c)
	}
	return hash | 1<<31
}

// fetch asks for what a message is likely to touch. If its run is to be noted, it returns the list for that.
func (f *footprints) fetch(m *Message) *native.Footprint {
	if !f.rests {
		return nil
	}
	method := methodOf(m)
	i := slices.Index(f.methods[:], method)
	if i >= 0 && f.fetched[i] {
		return nil
	}
	if !f.awake {
		f.awake = true
		f.common.Fetch()
	}
	if i >= 0 {
		f.fetched[i] = true
		f.lists[i].Fetch()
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

// ran has a byte for each function.
func (p *instance) ran() []byte { return p.memory.marks[rewrite.Ran:][:len(p.compiled.offsets)] }

// beginFootprint has the next run say which functions it calls.
func (p *instance) beginFootprint() {
	*p.watch = rewrite.Watched
	clear(p.ran())
}

// noteFootprint lists what a watched run has touched, before its memory is put back. What it needs first comes first.
func (p *instance) noteFootprint(l *native.Footprint) {
	*p.watch = 0
	p.noteCommonFootprint()
	l.Clear()
	m := p.memory
	for address := range rewrite.Loaded(m.marks) {
		b, _ := m.read(address, 1)
		l.Add(b)
	}
	addWritten := func(of []byte) {
		for from, to := range ones(m.liveMarks()) {
			l.Add(of[from*rewrite.BlockSize : to*rewrite.BlockSize+rewrite.Overhang])
		}
	}
	addWritten(m.guest[:span])
	offsets, ran := p.compiled.offsets, p.ran()
	for i := max(0, len(ran)-rewrite.AddedFuncs); i < len(ran)-1; i++ { // which set no byte; the last is Save
		ran[i] = 1
	}
	for from, to := range ones(ran) {
		for i := from; i < to; i++ {
			l.Add(p.compiled.code.Bytes()[offsets[i]:min(offsets[i+1], offsets[i]+functionStart)])
		}
	}
	addWritten(m.image)
}

func (p *instance) noteCommonFootprint() {
	l := &p.footprints.common
	l.Clear()
	records, _ := native.Records(p.handle) // a test fails if that stops working
	for _, r := range records {
		l.Add(r)
	}
	if p.nativeStack.IsValid() {
		stack := p.nativeStack.Bytes()
		l.Add(stack[max(0, len(stack)-stackTop):])
	}
	l.Add(p.memory.marks[rewrite.SavedGlobals : rewrite.Tags+rewrite.TagsBytes])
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
