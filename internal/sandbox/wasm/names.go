package wasm

import (
	"bytes"
	"fmt"
)

// subsectionFuncNames is the part of the custom section "name" that has the functions.
const subsectionFuncNames = 1

// FuncNames returns a name for each of a module's functions, the imported ones first. One that
// its name section leaves out, or that comes after a flaw in it, is named by its index.
func FuncNames(code []byte) ([]string, error) {
	m, err := Decode(code)
	if err != nil {
		return nil, err
	}
	names := make([]string, m.NumFuncs())
	for i := range names {
		names[i] = fmt.Sprint("function ", i)
	}
	for sections := (reader{rest: bytes.TrimPrefix(code, []byte(magic))}); len(sections.rest) > 0; {
		id, section := sections.byte(), reader{rest: sections.take(sections.u32())}
		if id != sectionCustom || section.name() != "name" {
			continue
		}
		for len(section.rest) > 0 {
			if id, r := section.byte(), (reader{rest: section.take(section.u32())}); id == subsectionFuncNames {
				r.each("names", len(names), func() {
					if i, name := r.index("function", len(names)), r.name(); r.err == nil {
						names[i] = name
					}
				})
			}
		}
	}
	return names, nil
}
