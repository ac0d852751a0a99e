package cli

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// serveWithCertificate returns the flags that lead a command to a server with a certificate that is valid for an hour.
func serveWithCertificate(t *testing.T, from time.Time, host string) (flags []string) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{NotBefore: from, NotAfter: from.Add(time.Hour), IPAddresses: []net.IP{net.ParseIP(host)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	ca := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}}
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	return []string{"--endpoint", server.URL, "--ca", ca, "--token", "any", "--timeout", "10s"}
}

// P916.
func TestACertificateThatIsRefusedIsNotTakenForSilence(t *testing.T) {
	for _, c := range []struct {
		from       time.Duration
		host, want string
	}{{time.Hour, "127.0.0.1", "clock"}, {-2 * time.Hour, "127.0.0.1", "clock"}, {-time.Minute, "127.0.0.2", "the host in --endpoint"}} {
		flags := serveWithCertificate(t, time.Now().Add(c.from), c.host)
		for _, command := range [][]string{{"status"}, {"pin", "a"}, {"call", "a", "get"}, {"export", "a", filepath.Join(t.TempDir(), "a")}} {
			var out strings.Builder
			status := run(t.Context(), append(command, flags...), strings.NewReader(""), &out, &out)
			if text := out.String(); status == 0 || !strings.Contains(text, c.want) || strings.Contains(text, "no answer") || strings.Contains(text, "take effect") {
				t.Errorf("%v, with %+v, exits with %d: %s", command[0], c, status, text)
			}
		}
	}
}
