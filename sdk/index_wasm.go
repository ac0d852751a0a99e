package sdk

// An index finds a handler by name. A Go map would do, but hashing a string in
// WebAssembly costs as much as the rest of a small handler's dispatch.
type index[H any] [64]*named[H]

type named[H any] struct {
	name    string
	handler H
	next    *named[H]
}

func slot(name string) int {
	if name == "" {
		return 0
	}
	return (len(name) + 3*int(name[0]) + 5*int(name[len(name)-1])) & 63
}

func (x *index[H]) fill(handlers map[string]H) {
	*x = index[H]{}
	for name, handler := range handlers {
		x[slot(name)] = &named[H]{name, handler, x[slot(name)]}
	}
}

// find returns the zero H for an unknown name.
func (x *index[H]) find(name string) (handler H) {
	for n := x[slot(name)]; n != nil; n = n.next {
		if n.name == name {
			return n.handler
		}
	}
	return handler
}
