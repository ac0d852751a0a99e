// Package archive is the format of an exported service on disk:
//
//	"meridian export 1\n"
//	length (4 bytes) | ExportResponse | CRC-32C of both (4 bytes)     repeated
//
// The parts are those of the API's Export, as it sent them: a head, any number
// of pages, and an end. The checksums find a damaged file before an import
// begins; the digest in the end is checked by the grid, against what it stored.
package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
)

const (
	magic        = "meridian export 1\n"
	maxPartBytes = grid.MaxFrameBytes // the head holds a module, which has fitted in a frame
)

// ErrDamaged is wrapped by every error that is the file's fault.
var ErrDamaged = errors.New("not a whole export")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Writer writes an archive, part by part.
type Writer struct {
	w       io.Writer
	pending []byte
}

// NewWriter returns a Writer that has written nothing yet.
func NewWriter(w io.Writer) *Writer { return &Writer{w: w, pending: []byte(magic)} }

// Write appends one part.
func (w *Writer) Write(part *apiv1.ExportResponse) error {
	start := len(w.pending)
	b := binary.LittleEndian.AppendUint32(w.pending, uint32(proto.Size(part)))
	b, err := proto.MarshalOptions{}.MarshalAppend(b, part)
	if err != nil {
		return err
	}
	b = binary.LittleEndian.AppendUint32(b, crc32.Checksum(b[start:], castagnoli))
	w.pending = b[:0]
	_, err = w.w.Write(b)
	return err
}

// A Summary is all of an archive but its pages.
type Summary struct {
	Head      *apiv1.ExportHead
	End       *apiv1.ExportEnd
	PageBytes int64
}

// Key names the import of this archive at an address.
func (s Summary) Key(address string) string {
	name := fmt.Appendf(nil, "%s %x %x", address, s.End.Digest, s.Head.Module.GetHash())
	return fmt.Sprintf("import-%.16x", sha256.Sum256(name))
}

// Read checks an archive from end to end, and gives each page to visit on the way.
func Read(r io.Reader, visit func(page []byte) error) (Summary, error) {
	s, err := readOne(r, visit)
	if err != nil {
		return s, err
	}
	return s, expectEnd(r)
}

func expectEnd(r io.Reader) error {
	if n, _ := io.ReadFull(r, make([]byte, 1)); n > 0 {
		return fmt.Errorf("%w: it goes on after its end", ErrDamaged)
	}
	return nil
}

func readOne(r io.Reader, visit func(page []byte) error) (s Summary, err error) {
	first := make([]byte, len(magic))
	if err := readFull(r, first); err != nil {
		return s, err
	}
	if string(first) != magic {
		return s, fmt.Errorf("%w: it is not in a format that this version knows", ErrDamaged)
	}
	for s.End == nil {
		part, err := readPart(r)
		switch {
		case err != nil:
			return s, err
		case part.Part == nil || (part.GetHead() != nil) != (s.Head == nil):
			return s, fmt.Errorf("%w: its parts are out of order", ErrDamaged)
		case part.GetHead() != nil:
			s.Head = part.GetHead()
		case part.GetEnd() != nil:
			s.End = part.GetEnd()
		default:
			s.PageBytes += int64(len(part.GetPage()))
			if err := visit(part.GetPage()); err != nil {
				return s, err
			}
		}
	}
	return s, nil
}

func readPart(r io.Reader) (*apiv1.ExportResponse, error) {
	var length [4]byte
	if err := readFull(r, length[:]); err != nil {
		return nil, err
	}
	n := binary.LittleEndian.Uint32(length[:])
	if n > maxPartBytes {
		return nil, fmt.Errorf("%w: a part claims to be %d bytes long", ErrDamaged, n)
	}
	b := make([]byte, n+4)
	if err := readFull(r, b); err != nil {
		return nil, err
	}
	sum := crc32.Update(crc32.Checksum(length[:], castagnoli), castagnoli, b[:n])
	var part apiv1.ExportResponse
	if sum != binary.LittleEndian.Uint32(b[n:]) || proto.Unmarshal(b[:n], &part) != nil {
		return nil, fmt.Errorf("%w: a checksum is wrong", ErrDamaged)
	}
	return &part, nil
}

func readFull(r io.Reader, b []byte) error {
	_, err := io.ReadFull(r, b)
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return fmt.Errorf("%w: it is cut short", ErrDamaged)
	}
	return err
}
