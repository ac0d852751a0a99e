package program

import (
	"bytes"
	"crypto/sha256"
	"debug/buildinfo"
	"debug/elf"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"go/version"
	"io"
	"os"
	"runtime"
)

// CheckWhole refuses a program that has been cut short, or changed since it was built. Such a one may well start, and fail
// only later. Of a file that is no ELF it can tell nothing.
func CheckWhole(path string) error {
	if info, err := os.Stat(path); err != nil {
		return err
	} else if !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a file", path)
	}
	code, err := os.ReadFile(path)
	if err != nil || !bytes.HasPrefix(code, []byte(elf.ELFMAG)) {
		return err
	}
	truncated := fmt.Errorf("%s is damaged: it has been cut short, at %d bytes", path, len(code))
	file, err := elf.NewFile(bytes.NewReader(code))
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return truncated
	} else if err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	var header elf.Header64
	if _, err := binary.Decode(code, file.ByteOrder, &header); err != nil || file.Class != elf.ELFCLASS64 {
		return fmt.Errorf("%s is no 64-bit program", path)
	}
	end := header.Shoff + uint64(header.Shnum)*uint64(header.Shentsize)
	for _, s := range file.Sections {
		if s.Type != elf.SHT_NOBITS {
			end = max(end, s.Offset+s.FileSize)
		}
	}
	if end > uint64(len(code)) {
		return truncated
	}
	if isAsLinked(file, code) && !matchesBuildID(file, code[:end]) {
		return fmt.Errorf("%s is damaged: it has changed since it was built", path)
	}
	return nil
}

const (
	goNote, gnuNote = ".note.go.buildid", ".note.gnu.build-id"
	noteHeaderBytes = 16
)

// isAsLinked reports whether this release of Go has written the file, and nobody has stripped it since.
func isAsLinked(file *elf.File, code []byte) bool {
	info, err := buildinfo.Read(bytes.NewReader(code))
	return err == nil && version.Lang(info.GoVersion) == version.Lang(runtime.Version()) && file.Section(".debug_info") != nil
}

// matchesBuildID checks the only checksum that a Go program carries: the last part of its build id is the start of its
// SHA-256, taken with both build ids zeroed. It changes the code.
func matchesBuildID(file *elf.File, code []byte) bool {
	content := func(name string) []byte {
		if s := file.Section(name); s != nil && s.Type == elf.SHT_NOTE && s.FileSize > noteHeaderBytes {
			return code[s.Offset+noteHeaderBytes : s.Offset+s.FileSize]
		}
		return nil
	}
	id := bytes.TrimRight(content(goNote), "\x00")
	if bytes.Count(id, []byte("/")) != 3 { // its builder has chosen the id
		return true
	}
	clear(content(gnuNote))
	sum := sha256.Sum256(bytes.ReplaceAll(code, id, make([]byte, len(id))))
	return bytes.HasSuffix(id, base64.RawURLEncoding.AppendEncode([]byte("/"), sum[:15]))
}
