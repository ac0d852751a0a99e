package console

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
)

func TestEveryFileIsServedUnderThePolicy(t *testing.T) {
	for path, kind := range map[string]string{"/": "text/html", "/app.js": "javascript", "/style.css": "text/css"} {
		w := httptest.NewRecorder()
		Handler().ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		if h := w.Header(); w.Code != http.StatusOK || !strings.Contains(h.Get("Content-Type"), kind) || h.Get("Content-Security-Policy") != policy {
			t.Errorf("%s: %d, with %v", path, w.Code, h)
		}
	}
}

func TestThePageNeedsNoNetworkAndParsesNoHTML(t *testing.T) {
	forbidden := regexp.MustCompile(`https?://|innerHTML|outerHTML|insertAdjacentHTML|document\.write|\beval\(`)
	files, _ := fs.Glob(web, "web/*")
	for _, name := range files {
		text, err := web.ReadFile(name)
		found := forbidden.FindString(strings.ReplaceAll(string(text), "http://www.w3.org/2000/svg", ""))
		if err != nil || found != "" {
			t.Errorf("%s has %q (%v)", name, found, err)
		}
	}
}
