package cli

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"meridian/internal/identity/token"
)

// P2802.
func TestAKeyIsReadAsWindowsSavesIt(t *testing.T) {
	private, _ := token.NewUserSigner()
	signer, _ := token.ParseUserSigner(private)
	path := filepath.Join(t.TempDir(), "key.pem")
	for _, text := range []string{string(private), signer.PEM()} {
		for _, form := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
			saved, _ := form.NewEncoder().Bytes([]byte(text))
			if err := os.WriteFile(path, saved, 0o600); err != nil {
				t.Fatal(err)
			}
			read, err := readKeyFile(path)
			if err != nil {
				t.Fatal(err)
			}
			if key, err := publicHalf(read); err != nil || key.PEM() != signer.PEM() {
				t.Errorf("%v: %v", form, err)
			}
		}
	}
}
