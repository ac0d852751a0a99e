package archive

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/grid"
)

// The export of a class is the archives of all its partitions, in order. Only the first has the module's code.

// A Section is one service's archive within a file.
type Section struct {
	Summary
	Offset, Size int64
}

type countingReader struct {
	io.Reader
	count int64
}

func (r *countingReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	r.count += int64(n)
	return n, err
}

// Index checks the export of a service or of a class from end to end, and returns its archives.
func Index(file io.Reader) (sections []Section, err error) {
	r := &countingReader{Reader: bufio.NewReader(file)}
	for wanted := 1; len(sections) < wanted; {
		s := Section{Offset: r.count}
		if s.Summary, err = readOne(r, func([]byte) error { return nil }); err != nil {
			return nil, err
		}
		s.Size = r.count - s.Offset
		sections = append(sections, s)
		if first := sections[0].Head; first.Class != nil {
			class, _ := grid.ClassOf(first.Address)
			alike := proto.Equal(s.Head.Class, first.Class) && bytes.Equal(s.Head.Module.GetHash(), first.Module.GetHash())
			if !alike || s.Head.Address != grid.PartitionAddress(class, len(sections)-1) {
				return nil, fmt.Errorf("%w: it has only some of a class's partitions", ErrDamaged)
			}
			wanted = int(first.Class.Partitions)
		}
	}
	return sections, expectEnd(r)
}

// ClassKey names the import of a class's archives under a name.
func ClassKey(sections []Section, class string) string {
	all := sha256.New()
	for _, s := range sections {
		io.WriteString(all, s.Key(class))
	}
	return fmt.Sprintf("import-%.16x", all.Sum(nil))
}
