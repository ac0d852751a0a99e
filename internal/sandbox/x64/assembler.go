package x64

import "slices"

// An assembler gathers one function's code. All that depends on where the code will lie is kept beside it, as links.
// There are two sections: code that rarely runs is put behind the rest.
type assembler struct {
	section
	other  section
	labels []labelState
}

type section struct {
	code  []byte
	links []link
}

// A label is a place in a function. 0 is none.
type label int32

type labelState struct {
	uses   int32
	offset int32 // in the finished function
}

// A link stands before the byte of code at its offset.
type link struct {
	at        int32
	kind      linkKind
	condition condition
	size      uint8
	target    label // or the number of a routine
	table     label
}

type linkKind uint8

const (
	dropped linkKind = iota
	binding          // of a label
	jump
	jumpIf
	labelDistance   // four bytes, from their end
	tableEntry      // four bytes, from the table's start
	routineDistance // four bytes, from their end
	openFrame
	closeFrame
)

func (a *assembler) reset() {
	a.section, a.other = section{a.code[:0], a.links[:0]}, section{a.other.code[:0], a.other.links[:0]}
	a.labels = append(a.labels[:0], labelState{})
}

func (a *assembler) switchSection() { a.section, a.other = a.other, a.section }

func (a *assembler) newLabel() label {
	a.labels = append(a.labels, labelState{offset: -1})
	return label(len(a.labels) - 1)
}

func (a *assembler) link(l link) {
	l.at = int32(len(a.code))
	if a.links = append(a.links, l); l.kind >= jump && l.kind <= tableEntry {
		a.labels[l.target].uses++
	}
}

func (a *assembler) bind(l label) { a.link(link{kind: binding, target: l}) }
func (a *assembler) jump(l label) { a.link(link{kind: jump, target: l, size: 5}) }
func (a *assembler) jumpIf(c condition, l label) {
	a.link(link{kind: jumpIf, condition: c, target: l, size: 6})
}

func (a *assembler) call(r routine)          { a.bytes(0xe8); a.distanceTo(r) }
func (a *assembler) jumpToRoutine(r routine) { a.bytes(0xe9); a.distanceTo(r) }
func (a *assembler) distanceTo(r routine) {
	a.link(link{kind: routineDistance, target: label(r), size: 4})
}

// addressInto begins an instruction that ends with a distance, and puts that place's address in one of the first eight registers.
func (a *assembler) addressInto(r reg) { a.bytes(0x48, byte(opAddress), byte(r<<3)|5) }

// finish appends the function to a module's code.
func (a *assembler) finish(m *module, frame int32) {
	for _, l := range a.other.links {
		l.at += int32(len(a.code))
		a.links = append(a.links, l)
	}
	a.code = append(a.code, a.other.code...)
	a.straighten()
	for i := range a.links {
		if l := &a.links[i]; l.kind >= openFrame && frame > 0 {
			if l.size = 7; fits8(int64(frame)) {
				l.size = 4
			}
		}
	}
	a.placeLabels()
	for range 2 {
		a.shortenJumps()
		a.placeLabels()
	}
	a.write(m, frame)
}

// straighten drops jumps to the next instruction, and turns a branch over a jump into the opposite branch.
func (a *assembler) straighten() {
	kept := a.links[:0]
	for _, l := range a.links {
		if l.kind == binding {
			kept = a.arrive(kept, l)
			if a.labels[l.target].uses == 0 {
				continue
			}
		}
		kept = append(kept, l)
	}
	a.links = kept
}

// arrive looks at the links just before a label.
func (a *assembler) arrive(before []link, l link) []link {
	const mostLabels = 8
	i := len(before) - 1
	for i >= max(0, len(before)-mostLabels) && before[i].kind == binding {
		i--
	}
	if i < 0 || before[i].kind != jump || before[i].at != l.at {
		return before
	}
	if over := before[i].target; over != l.target {
		if i == 0 || before[i-1].kind != jumpIf || before[i-1].at != l.at || before[i-1].target != l.target {
			return before
		}
		before[i-1].condition, before[i-1].target = before[i-1].condition.not(), over
	}
	a.labels[l.target].uses--
	return slices.Delete(before, i, i+1)
}

func (a *assembler) placeLabels() {
	var added int32
	for _, l := range a.links {
		if added += int32(l.size); l.kind == binding {
			a.labels[l.target].offset = l.at + added
		}
	}
}

// shortenJumps goes by the distances as they were. Making one jump short takes no other out of reach.
func (a *assembler) shortenJumps() {
	var added int32
	for i := range a.links {
		l := &a.links[i]
		if added += int32(l.size); (l.kind == jump || l.kind == jumpIf) && fits8(int64(a.labels[l.target].offset-l.at-added)) {
			l.size = 2
		}
	}
}

func (a *assembler) write(m *module, frame int32) {
	out, start, done := assembler{section: section{code: m.out}}, len(m.out), int32(0)
	for _, l := range a.links {
		out.bytes(a.code[done:l.at]...)
		done = l.at
		var distance int32
		if l.kind >= jump && l.kind <= tableEntry {
			must(a.labels[l.target].offset >= 0, "a label is not bound")
			distance = a.labels[l.target].offset - int32(len(out.code)-start) - int32(l.size)
		}
		switch {
		case l.size == 0:
		case l.kind == jump && l.size == 2:
			out.bytes(0xeb, byte(distance))
		case l.kind == jumpIf && l.size == 2:
			out.bytes(0x70|byte(l.condition), byte(distance))
		case l.kind == jump:
			out.bytes(0xe9)
			out.int32(distance)
		case l.kind == jumpIf:
			out.bytes(0x0f, 0x80|byte(l.condition))
			out.int32(distance)
		case l.kind == labelDistance:
			out.int32(distance)
		case l.kind == tableEntry:
			out.int32(a.labels[l.target].offset - a.labels[l.table].offset)
		case l.kind == routineDistance:
			out.int32(0)
			m.references = append(m.references, reference{int32(len(out.code)), routine(l.target)})
		case l.kind == openFrame:
			out.withNumber(wide, sub, rsp.place(), frame)
		case l.kind == closeFrame:
			out.withNumber(wide, add, rsp.place(), frame)
		}
	}
	m.out = append(out.code, a.code[done:]...)
}
