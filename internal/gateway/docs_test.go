package gateway

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"meridian/internal/identity/token"
	"meridian/internal/protocol/outcome"
)

func httpPage(t *testing.T) string {
	page, err := os.ReadFile("../../docs/http.md")
	if err != nil {
		t.Fatal(err)
	}
	return string(page)
}

func TestTheDocumentsHaveEveryCode(t *testing.T) {
	page, names := httpPage(t), []string{outcome.Replied.String()}
	for code := outcome.Rejected; int(code) < outcome.Codes; code++ {
		retryable := map[bool]string{true: "yes", false: "no"}[code.Retryable()]
		if row := fmt.Sprintf("| `%v` | %s | %d | %s |", code, code.Kind(), code.HTTPStatus(), retryable); !strings.Contains(page, row) {
			t.Errorf("no row %s", row)
		}
		names = append(names, code.String())
	}
	if list := strings.Join(names, ", "); !strings.Contains(strings.ReplaceAll(page, "\n>", ""), list) {
		t.Errorf("the pipeline's codes are not listed as %s", list)
	}
}

func TestTheDocumentedMetricsExist(t *testing.T) {
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.View})
	gateway.do(http.MethodPost, "/meridian.v1.Grid/Where", secret, "")
	for _, name := range regexp.MustCompile("`(meridian_[a-z_]+)`").FindAllStringSubmatch(httpPage(t), -1) {
		eventually(t, name[1]+" is served", func() bool {
			_, metrics := gateway.do(http.MethodGet, "/metrics", secret, "")
			return strings.Contains(metrics, "# TYPE "+name[1]+" ")
		})
	}
}
