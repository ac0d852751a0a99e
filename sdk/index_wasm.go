package sdk

// An index finds a handler by name. A Go map would do, but hashing and comparing a string in
// WebAssembly costs more than the rest of a small handler's dispatch.
type index[H any] [1 << slotBits]*named[H]

const slotBits = 6

type named[H any] struct {
	key     uint64
	handler H
	next    *named[H]
	name    string
}

// wholeInKey is the length up to which names differ if their keys do.
const wholeInKey = 7

// keyOf joins a name's length, up to 255, and its first seven bytes. The word begins with those, and may go on with anything.
func keyOf(word uint64, length uintptr) uint64 {
	return word&(1<<(8*min(length, wholeInKey)&63)-1)<<8 | uint64(min(length, 255))
}

func slot(key uint64) uint64 { return key * 0x9e3779b97f4a7c15 >> (64 - slotBits) }

func (x *index[H]) fill(handlers map[string]H) {
	*x = index[H]{}
	for name, handler := range handlers {
		var word uint64
		for i := range min(len(name), wholeInKey) {
			word |= uint64(name[i]) << (8 * i)
		}
		key := keyOf(word, uintptr(len(name)))
		x[slot(key)] = &named[H]{key, handler, x[slot(key)], name}
	}
}

// find returns the zero H for an unknown name.
func (x *index[H]) find(key uint64, name string) (handler H) {
	for n := x[slot(key)]; n != nil; n = n.next {
		if n.key == key && (len(name) <= wholeInKey || n.name == name) {
			return n.handler
		}
	}
	return handler
}
