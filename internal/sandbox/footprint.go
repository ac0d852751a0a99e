package sandbox

import (
	"encoding/binary"
	"encoding/json"
	"os"
	"sort"

	"meridian/internal/platform/prefetch"
	"meridian/internal/sandbox/native"
	"meridian/internal/sandbox/rewrite"
)

var X int
var hot = func() (h [2][]int) { b, _ := os.ReadFile("/tmp/guest/hot.json"); json.Unmarshal(b, &h); return }()

type footprint struct {
	warm [3]bool
	engine prefetch.List
	runs [2]int
	data, exact, funcs, heads [2]prefetch.List
}

func Cool(p Program) {
	if p, ok := p.(*instance); ok {
		p.warm = [3]bool{}
	}
}

func (p *instance) fetch(k int) {
	if p.warm[k] {
		return
	}
	var ls [3]prefetch.List
	if !p.warm[2] && X&1 != 0 {
		ls[0] = p.engine
	}
	p.warm[2], p.warm[k] = true, true
	if X&2 != 0 {
		ls[1] = p.data[k]
	}
	if X&4 != 0 {
		ls[2] = p.exact[k]
	}
	if X&8 != 0 {
		ls[2] = p.funcs[k]
	}
	if X&16 != 0 {
		p.funcs[k].Starts()
	}
	if X&64 != 0 {
		ls[2] = p.heads[k]
	}
	if X&32 != 0 {
		for _, l := range ls {
			l.Starts()
		}
	}
	for _, l := range ls {
		l.Fetch()
	}
}

func (p *instance) learn(k int, msg *Message) {
	if len(msg.Method) != 1 || msg.Method[0] == 'd' {
		return
	}
	if p.runs[k]++; p.runs[k] != 1 {
		return
	}
	m := p.memory
	p.engine = nil
	rs, err := native.Records(p.handle)
	if err != nil {
		panic(err)
	}
	for _, r := range rs {
		p.engine.Add(r)
	}
	st := p.nativeStack.Bytes()
	p.engine.Add(st[len(st)-3072:])
	p.engine.Add(m.marks[rewrite.Tags-512:][:64])
	p.engine.Add(m.tags())
	d := &p.data[k]
	marks := m.liveMarks()
	var im prefetch.List
	for i := 0; i < len(marks); i++ {
		if marks[i] != 0 {
			d.Add(marks[i : i+1])
			from := i * 512
			for marks[i] != 0 {
				i++
			}
			d.Add(m.guest[from : i*512+128])
			im.Add(m.image[from : i*512+128])
		}
	}
	for s := range 1024 {
		if tag := int(binary.LittleEndian.Uint16(m.tags()[2*s:])); tag != 0 {
			if a := tag<<16 | (s-tag&31*33)&1023<<6; marks[a>>9] == 0 {
				d.Add(m.guest[a : a+1])
			}
		}
	}
	*d = append(*d, im...)
	f, _ := native.FieldsOf(p.compiled.module)
	last := -1
	h := hot[k]
	for i := 0; i < len(h); i++ {
		from := h[i]
		for i+1 < len(h) && h[i+1]>>6 <= h[i]>>6+1 {
			i++
		}
		p.exact[k].Add((*f.Code)[from : h[i]+1])
	}
	for _, a := range h {
		if n := sort.SearchInts(*f.Offsets, a+1) - 1; n != last {
			last = n
			end := (*f.Offsets)[n] + 500
			if n+1 < len(*f.Offsets) {
				end = (*f.Offsets)[n+1]
			}
			b := (*f.Code)[(*f.Offsets)[n]:end]
			p.funcs[k].Add(b)
			p.heads[k].Add(b[:min(len(b), 512)])
		}
	}
}
var dump int
