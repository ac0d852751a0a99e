package memorypage

import (
	"errors"
	"os"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// leave returns a folder, and the path of the page that a process has left for it.
func leave(t *testing.T, now boot) (folder, path string) {
	folder = t.TempDir()
	t.Cleanup(func() { must(t, Forget(folder)) })
	p, _, err := open(folder, "owner", now)
	must(t, err)
	path = p.file.Name()
	must(t, errors.Join(p.Write([]byte("an earlier and longer one")), p.Write([]byte("mark")), p.Close()))
	return folder, path
}

func TestAPageIsOnlyForTheSameFolderOwnerAndBoot(t *testing.T) {
	now, err := thisBoot()
	must(t, err)
	for name, c := range map[string]struct {
		owner  string
		boot   boot
		forget bool
		want   string
	}{
		"the same":                 {owner: "owner", boot: now, want: "mark"},
		"a replacement":            {owner: "other", boot: now},
		"another boot":             {owner: "owner", boot: boot{"other", now.at}},
		"a snapshot of the memory": {owner: "owner", boot: boot{now.id, now.at.Add(time.Minute)}},
		"a power cut":              {owner: "owner", boot: now, forget: true},
	} {
		folder, _ := leave(t, now)
		if c.forget {
			must(t, Forget(folder))
		}
		p, content, err := open(folder, c.owner, c.boot)
		if must(t, errors.Join(err, p.Close())); string(content) != c.want {
			t.Errorf("%s: the page has %q", name, content)
		}
	}
}

func TestAPageHasOneHolderAndOneUser(t *testing.T) {
	now, err := thisBoot()
	must(t, err)
	folder, path := leave(t, now)
	p, _, err := Open(folder, "owner")
	must(t, err)
	if _, _, err := Open(folder, "owner"); err == nil {
		t.Error("two processes hold one page")
	}
	must(t, errors.Join(p.Close(), os.Chmod(path, 0o666)))
	if _, _, err := Open(folder, "owner"); err == nil {
		t.Error("a page that anyone can write is taken")
	}
}

func TestAPageThatCannotBeWrittenIsRemoved(t *testing.T) {
	folder, path := leave(t, boot{})
	p, _, err := open(folder, "owner", boot{})
	must(t, err)
	if err := p.Write(make([]byte, pageBytes)); err == nil || exists(path) {
		t.Errorf("the write has ended with %v, and the page is left: %t", err, exists(path))
	}
}

func TestOnlyPagesWithoutAFolderAreSwept(t *testing.T) {
	_, kept := leave(t, boot{})
	gone, swept := leave(t, boot{})
	must(t, os.Remove(gone))
	if Sweep(); !exists(kept) || exists(swept) {
		t.Errorf("the page of a folder is left: %t, and that of none: %t", exists(kept), exists(swept))
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// A replica does this once for each flush of its log.
func BenchmarkWrite(b *testing.B) {
	folder := b.TempDir()
	p, _, err := Open(folder, "owner")
	if err != nil {
		b.Fatal(err)
	}
	defer Forget(folder)
	defer p.Close()
	for content := make([]byte, 160); b.Loop(); {
		if err := p.Write(content); err != nil {
			b.Fatal(err)
		}
	}
}
