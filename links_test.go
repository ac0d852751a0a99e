package meridian_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	localLink   = regexp.MustCompile(`\]\(([^)\s#:]*)(?:#([^)\s]*))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchor = regexp.MustCompile(`[^\w\- ]`)
)

func TestEveryLinkInTheDocumentsLeadsToAFileAndAHeading(t *testing.T) {
	for _, pattern := range []string{"*.md", "docs/*.md", "journal/*.md", "journal/bugs/*.md", "internal/testing/*/*.md", "tools/*/*.md"} {
		pages, _ := filepath.Glob(pattern)
		for _, page := range pages {
			for _, link := range localLink.FindAllStringSubmatch(readPage(t, page), -1) {
				target, anchor := page, link[2]
				if link[1] != "" {
					target = filepath.Join(filepath.Dir(page), link[1])
				}
				if _, err := os.Stat(target); err != nil {
					t.Errorf("%s links to %s, which doesn't exist", page, target)
				} else if anchor != "" && !slices.Contains(anchors(readPage(t, target)), anchor) {
					t.Errorf("%s links to #%s, which is no heading of %s", page, anchor, target)
				}
			}
		}
	}
}

func TestTheDocumentsLinkPromisesToTestsThatExist(t *testing.T) {
	exists := map[string]bool{}
	declaration := regexp.MustCompile(`(?m)^func (\w+)\(`)
	for _, source := range testSources(t) {
		for _, match := range declaration.FindAllStringSubmatch(source, -1) {
			exists[match[1]] = true
		}
	}
	pages, _ := filepath.Glob("docs/*.md")
	for _, page := range append(pages, "internal/testing/blackbox/README.md") {
		for _, match := range regexp.MustCompile("`((?:Test|Fuzz)[A-Z]\\w+)`").FindAllStringSubmatch(readPage(t, page), -1) {
			if !exists[match[1]] {
				t.Errorf("%s names %s, which doesn't exist", page, match[1])
			}
		}
	}
}

var placeInCode = regexp.MustCompile("((?:`\\w+` and )?`\\w+`\\s+in\\s+)?`(\\w+/[\\w/]+\\.go)`")

// The page shortens paths, as in "`Deliver` in `host/routes.go`".
func TestTheArchitectureNamesFilesAndFunctionsThatExist(t *testing.T) {
	for _, place := range placeInCode.FindAllStringSubmatch(readPage(t, "docs/architecture.md"), -1) {
		var files []string
		for _, folder := range []string{".", "internal", "internal/*", "internal/*/*"} {
			found, _ := filepath.Glob(filepath.Join(folder, place[2]))
			files = append(files, found...)
		}
		if len(files) != 1 {
			t.Errorf("docs/architecture.md names %s, which should be one file, and is %v", place[2], files)
			continue
		}
		for i, name := range strings.Split(place[1], "`") {
			if i%2 == 1 && !regexp.MustCompile(`(?m)^func (\(.*?\) )?`+name+`\b`).MatchString(readPage(t, files[0])) {
				t.Errorf("docs/architecture.md names %s in %s, which has no such function", name, files[0])
			}
		}
	}
}

func anchors(page string) (names []string) {
	for _, h := range heading.FindAllStringSubmatch(page, -1) {
		names = append(names, strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-"))
	}
	return names
}

func readPage(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
