package sdk

import "unsafe"

// The layouts here are in docs/abi.md.

func (host) Fetch(r Request, onOutcome string, context []byte) error {
	const millisecond, longest = 1_000_000, 1<<32 - 1
	var flags uint32
	if r.AtMostOnce {
		flags = 1
	}
	timeout := min(uint64(r.Timeout), longest*millisecond) // a negative one is too long
	head := buffer(20 + len(r.Method) + len(r.URL) + 64*(len(r.Headers)+len(r.Secrets)))
	head = appendWord(appendWord(appendWord(head, flags), uint32((timeout+millisecond-1)/millisecond)), uint32(len(r.Headers)))
	head = appendText(appendText(head, r.Method), r.URL)
	for _, headers := range [...]map[string]string{r.Headers, r.Secrets} {
		for name, value := range headers {
			head = appendText(appendText(head, name), value)
		}
	}
	return refusals[hostFetch(text(head), text(r.Body), onOutcome, text(context))]
}

func appendWord(b []byte, n uint32) []byte {
	return append(b, byte(n), byte(n>>8), byte(n>>16), byte(n>>24))
}

func appendText(b []byte, s string) []byte { return append(appendWord(b, uint32(len(s))), s...) }

func (host) Response() (r Response) {
	at, room := freeSpace()
	n := hostResponse(at, room+spareSize) // which is as much as a head can have
	if n == 0 {
		return r
	}
	head, _ := toHeap(n)
	r.Code, r.Headers = int(*(*uint32)(data(head))), map[string]string{}
	rest := head[4:]
	next := func() (s string) {
		end := 4 + *(*uint32)(data(rest))
		s, rest = text(rest[4:end]), rest[end:]
		return s
	}
	for len(rest) > 0 {
		name := next()
		r.Headers[name] = next()
	}
	return r
}

//go:wasmimport meridian1 fetch
//go:noescape
func hostFetch(head, body, onOutcome, context string) uint32

//go:wasmimport meridian1 response
//go:noescape
func hostResponse(to unsafe.Pointer, room uint32) uint32
