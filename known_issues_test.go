package meridian_test

import (
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// The known issues list exactly the bugs whose tests are expected to fail, and each of those has a page in the journal.
func TestKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	var listed []string
	for _, row := range regexp.MustCompile(`(?m)^\| \[?([A-Z]\d+)\b`).FindAllStringSubmatch(readPage(t, "docs/known-issues.md"), -1) {
		listed = append(listed, row[1])
	}

	var marked []string
	mark := regexp.MustCompile(`(?m)^\t+if .*knownbug\.Open\(t, "(\w+)"`)
	for path, source := range testSources(t) {
		for _, match := range mark.FindAllStringSubmatch(source, -1) {
			bug := match[1]
			marked = append(marked, bug)
			if !slices.Contains(listed, bug) {
				t.Errorf("%s expects %s to fail, which has no row in docs/known-issues.md", path, bug)
			}
			if pages, _ := filepath.Glob("journal/bugs/" + bug + "-*.md"); len(pages) == 0 {
				t.Errorf("%s has no page in the journal", bug)
			}
		}
	}
	for _, bug := range listed {
		if !slices.Contains(marked, bug) {
			t.Errorf("docs/known-issues.md lists %s, of which no test is expected to fail", bug)
		}
	}
}

// testSources returns the text of each file of tests, by its path.
func testSources(t *testing.T) map[string]string {
	sources := map[string]string{}
	err := filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, "_test.go") {
			sources[path] = readPage(t, path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return sources
}

func TestEachKnownBugsNumberNamesOnePage(t *testing.T) {
	pages, _ := filepath.Glob("journal/bugs/*-*.md")
	first := map[string]string{}
	for _, page := range pages {
		number, _, _ := strings.Cut(filepath.Base(page), "-")
		if other, taken := first[number]; taken {
			t.Errorf("%s has the number of %s: give it another", page, other)
		}
		first[number] = page
	}
}
