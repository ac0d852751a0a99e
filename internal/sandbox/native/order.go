package native

// wazero lays blocks out in the order of the WebAssembly, so a handler's usual path jumps over each test that fails only when a
// stack must grow or a program panics, and over the ways in from a function's dispatch. Here those go to the function's end.
// A wrong guess of what is rare costs a jump.

// A block is a run of pieces that is entered only at its start, and left only at its end or by a trap or a call.
type block struct {
	from, to    int // its pieces
	next, taken int // the blocks that it falls into, and that its last piece jumps to; or none
	calls, hot  bool
}

const none = -1

// prologueTests are those of wazero's stack, and of whether the model of code has begun.
const prologueTests = 2

func (p *piece) jumps() bool { return (p.kind == jump || p.kind == jumpIf) && p.trap == nil }

func (p *piece) fallsThrough() bool {
	const opReturn = 0xc3
	return p.kind != jump && p.kind != tableEntry && (p.kind != plain || len(p.code) != 1 || p.code[0] != opReturn)
}

// split returns the blocks. A table stays with the jump before it.
func (f *function) split() (blocks []block) {
	of, landing := make([]int, len(f.pieces)), make([]bool, len(f.pieces))
	for i := range f.pieces {
		if p := &f.pieces[i]; p.jumps() || p.kind == tableEntry {
			landing[p.target] = true
		}
	}
	for i := range f.pieces {
		p := &f.pieces[i]
		if i == 0 || p.kind != tableEntry && (landing[i] || f.pieces[i-1].jumps() || !f.pieces[i-1].fallsThrough()) {
			blocks = append(blocks, block{from: i, next: none, taken: none})
		}
		b := &blocks[len(blocks)-1]
		of[i], b.to, b.calls = len(blocks)-1, i+1, b.calls || p.kind == call
	}
	for i := range blocks {
		b := &blocks[i]
		last := &f.pieces[b.to-1]
		if last.jumps() {
			b.taken = of[last.target]
		}
		if last.fallsThrough() && i+1 < len(blocks) {
			b.next = i + 1
		}
	}
	return blocks
}

// markHot marks what can be reached from the entry without a table, or a branch that seems rare.
func (f *function) markHot(blocks []block) {
	tests := 0
	for waiting := []int{0}; len(waiting) > 0; {
		i := waiting[len(waiting)-1]
		if waiting = waiting[:len(waiting)-1]; i == none || blocks[i].hot {
			continue
		}
		b := &blocks[i]
		b.hot, waiting = true, append(waiting, b.taken)
		if b.taken != none && b.next != none {
			tests++
			if side := &blocks[b.next]; f.pieces[side.to-1].kind == tableEntry || (side.calls || tests <= prologueTests) && rejoins(blocks, b) {
				continue
			}
		}
		waiting = append(waiting, b.next)
	}
}

// rejoins reports whether the two ways from a branch soon meet again.
func rejoins(blocks []block, branch *block) bool {
	const mostBlocks = 4
	onward := func(i int) int {
		if blocks[i].next != none {
			return blocks[i].next
		}
		return blocks[i].taken
	}
	for i, n := branch.next, 0; i != none && n < mostBlocks; i, n = onward(i), n+1 {
		if i == branch.taken || i == onward(branch.taken) {
			return true
		}
	}
	return false
}

// reorder puts the hot blocks first. It adds the jumps that this needs, and drops those that it spares.
func (f *function) reorder() {
	blocks := f.split()
	f.markHot(blocks)
	var order []int
	for _, hot := range []bool{true, false} {
		for i, b := range blocks {
			if b.hot == hot {
				order = append(order, i)
			}
		}
	}
	moved, pieces := make([]int, len(f.pieces)), f.spare[:0]
	for n, i := range order {
		b, following := blocks[i], none
		if n+1 < len(order) {
			following = order[n+1]
		}
		for j := b.from; j < b.to; j++ {
			moved[j], pieces = len(pieces), append(pieces, f.pieces[j])
		}
		switch last := &pieces[len(pieces)-1]; {
		case b.next == none && b.taken == following && following != none:
			*last = piece{}
		case b.next == none || b.next == following:
		case b.taken == following && following != none:
			last.condition, last.target = last.condition^1, blocks[b.next].from
		default:
			pieces = append(pieces, piece{kind: jump, target: blocks[b.next].from})
		}
	}
	for i := range pieces {
		if p := &pieces[i]; p.jumps() || p.kind == tableAddress || p.kind == tableEntry {
			p.target, p.table = moved[p.target], moved[p.table]
		}
	}
	f.pieces, f.spare = pieces, f.pieces
}
