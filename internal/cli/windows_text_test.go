package cli

import (
	"bytes"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"meridian/internal/gateway/egress"
)

var windowsForms = []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)}

// L4019.
func TestASecretIsReadAsWindowsSavesIt(t *testing.T) {
	for _, form := range windowsForms {
		read := func(text string) (string, error) {
			saved, _ := form.NewEncoder().Bytes([]byte(text + "\r\n"))
			cmd := new(cobra.Command)
			cmd.SetIn(bytes.NewReader(saved))
			return readSecret(cmd)
		}
		for _, secret := range []string{"Bearer sk_test", strings.Repeat("k", egress.MaxSecretBytes)} {
			if got, err := read(secret); got != secret || err != nil {
				t.Errorf("%v: got %.30q, of %d bytes, and %v", form, got, len(got), err)
			}
		}
		if got, err := read("Bearer sk_test" + strings.Repeat(" ", 4*egress.MaxSecretBytes) + "more"); err == nil {
			t.Errorf("%v: a part of the input is taken: %q", form, got)
		}
	}
}

func TestACAIsReadAsWindowsSavesIt(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	server.Close()
	path := filepath.Join(t.TempDir(), "ca.pem")
	for _, form := range windowsForms {
		saved, _ := form.NewEncoder().Bytes(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
		if err := os.WriteFile(path, saved, 0o600); err != nil {
			t.Fatal(err)
		}
		cmd := new(cobra.Command)
		for name, value := range map[string]string{"ca": path, "endpoint": server.URL, "token": "any"} {
			cmd.Flags().String(name, "", "")
			cmd.Flags().Set(name, value)
		}
		if r, err := dial(cmd); err != nil {
			t.Errorf("%v: %v", form, err)
		} else {
			r.client.Close()
		}
	}
}
