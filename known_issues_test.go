package meridian_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// The known issues name exactly the tests that are expected to fail, and each of those bugs has its number there and a page in the journal.
func TestKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	issues, err := os.ReadFile("docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	listed := regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(issues), -1)

	var marked []string
	testOrMark := regexp.MustCompile(`(?m)^func (Test\w+)\(|^\t+if .*knownbug\.Open\(t, "(\w+)"`)
	err = filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		var test string
		for _, match := range testOrMark.FindAllStringSubmatch(string(source), -1) {
			bug := match[2]
			if bug == "" {
				test = match[1]
				continue
			}
			if marked = append(marked, test); !slices.Contains(listed, test) {
				t.Errorf("%s (%s) is expected to fail, and is not in docs/known-issues.md", test, bug)
			}
			if !regexp.MustCompile(`\b` + bug + `\b`).Match(issues) {
				t.Errorf("%s is not named in docs/known-issues.md", bug)
			}
			if pages, _ := filepath.Glob("journal/bugs/" + bug + "-*.md"); len(pages) == 0 {
				t.Errorf("%s has no page in the journal", bug)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range listed {
		if !slices.Contains(marked, test) {
			t.Errorf("docs/known-issues.md names %s, which is not expected to fail", test)
		}
	}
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
