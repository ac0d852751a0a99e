package archive

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	apiv1 "meridian/api/v1"
)

var (
	head = &apiv1.ExportResponse{Part: &apiv1.ExportResponse_Head{Head: &apiv1.ExportHead{
		Address: "visits", Module: &apiv1.Module{Code: []byte("code")},
	}}}
	page = &apiv1.ExportResponse{Part: &apiv1.ExportResponse_Page{Page: []byte("pairs")}}
	end  = &apiv1.ExportResponse{Part: &apiv1.ExportResponse_End{End: &apiv1.ExportEnd{Digest: 7}}}
)

func write(t testing.TB, parts ...*apiv1.ExportResponse) []byte {
	var file bytes.Buffer
	w := NewWriter(&file)
	for _, part := range parts {
		if err := w.Write(part); err != nil {
			t.Fatal(err)
		}
	}
	return file.Bytes()
}

func read(file []byte) (s Summary, pages string, err error) {
	s, err = Read(bytes.NewReader(file), func(page []byte) error {
		pages += string(page)
		return nil
	})
	return s, pages, err
}

func TestWhatIsWrittenIsRead(t *testing.T) {
	s, pages, err := read(write(t, head, page, page, end))
	if err != nil || pages != "pairspairs" || s.PageBytes != 10 || s.Head.Address != "visits" || s.End.Digest != 7 {
		t.Fatalf("read %v, %q, %v", s, pages, err)
	}
	if s.Key("a") == s.Key("b") {
		t.Error("imports at two addresses have one key")
	}
}

func TestAllDamageIsFound(t *testing.T) {
	whole := write(t, head, page, end)
	damaged := [][]byte{
		write(t, page, end), write(t, end), write(t, head, page), write(t, head, head, end),
		write(t, head, end, page), write(t, head, &apiv1.ExportResponse{}, end),
	}
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 0x10
		damaged = append(damaged, flipped, whole[:i])
	}
	for _, file := range damaged {
		if _, _, err := read(file); !errors.Is(err, ErrDamaged) {
			t.Errorf("%q was read with error %v", file, err)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(write(f, head, page, end))
	f.Fuzz(func(t *testing.T, file []byte) {
		if s, _, err := read(file); err == nil {
			s.Key(s.Head.Address)
		} else if !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
	})
}
