package webrules

import (
	"fmt"
	"strings"
	"testing"
)

// L4016.
func TestAPathKeepsItsEscapes(t *testing.T) {
	for path, want := range map[string]string{
		"/a|b/..%2F..%2Fc":    "/a%7Cb/..%2F..%2Fc",
		"/josé/a%2fb?q=%2F#x": "/jos%C3%A9/a%2fb?q=%2F",
		"/a b/%3B;%41":        "/a%20b/%3B;%41",
		"/a%2Fb/../c//":       "/a%2Fb/../c//",
		"/a%20b":              "/a%20b",
		"":                    "/",
	} {
		if r, err := Check("", "https://pay"+path, nil, "k"); err != nil || r.Target.RequestURI() != want {
			t.Errorf("%q is sent as %q, %v", path, r.Target.RequestURI(), err)
		}
	}
	for c := range 256 {
		if r, err := Check("", "https://pay/%2F"+string([]byte{byte(c)}), nil, "k"); err == nil && !strings.HasPrefix(r.Target.RequestURI(), "/%2F") {
			t.Errorf("with the byte %d the path is %q", c, r.Target.RequestURI())
		}
	}
}

// H4204.
func TestARequestWithASecretAsksForAWholeAndPlainResponse(t *testing.T) {
	secret, gzip, part := Header{"Authorization", "key", true}, Header{"accept-encoding", "gzip", false}, Header{"RANGE", "bytes=0-3", false}
	for want, headers := range map[string][]Header{
		"[{accept-encoding gzip false} {RANGE bytes=0-3 false} {Idem":     {gzip, part},
		"[{Authorization key true} {Accept-Encoding identity false} {Ide": {gzip, secret},
		"[{Authorization key true} {Accept-Encoding identity false}":      {secret},
		`can't have the header "Range"`:                                   {part, secret},
	} {
		if r, err := Check("", "https://pay/", headers, "k"); !strings.Contains(fmt.Sprint(r.Headers, err), want) {
			t.Errorf("%v: got %v, %v", headers, r.Headers, err)
		}
	}
}
