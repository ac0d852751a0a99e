package e2e

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

const nginxConfig = `daemon off; master_process off; pid nginx.pid; events {}
http {
  access_log off; client_max_body_size 64k; client_body_buffer_size 128k;
  client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
  map $http_upgrade $connection_header { default upgrade; '' close; }
  server {
    listen %s ssl; listen %s; ssl_certificate proxy.pem; ssl_certificate_key proxy.pem;
    location / {
      proxy_pass %s; proxy_http_version 1.1; proxy_buffering off;
      proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection $connection_header;
    }
  }
}`

func TestCommandsWorkThroughAProxyWithoutHTTP2(t *testing.T) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip("nginx is not on PATH")
	}
	t.Parallel()
	u := newWarmUser(t)
	u.greeterGrid()
	write := func(name string, data []byte) { u.must(os.WriteFile(filepath.Join(u.home, name), data, 0o600)) }

	secure, plain := httptest.NewTLSServer(nil), httptest.NewServer(nil) // for their ports, and a certificate
	key, err := x509.MarshalPKCS8PrivateKey(secure.TLS.Certificates[0].PrivateKey)
	u.must(err)
	write("proxy.pem", slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	write("nginx.conf", fmt.Appendf(nil, nginxConfig, secure.Listener.Addr(), plain.Listener.Addr(), u.manifest().Gateways[0]))
	secure.Close()
	plain.Close()
	nginx := exec.CommandContext(u.Context(), "nginx", "-e", "error.log", "-p", u.home, "-c", "nginx.conf")
	u.must(nginx.Start())
	t.Cleanup(func() { nginx.Wait() })
	u.waitUntil("nginx listens", func() bool {
		conn, err := net.Dial("tcp", plain.Listener.Addr().String())
		return err == nil && conn.Close() == nil
	})

	module, err := os.ReadFile(filepath.Join(u.home, "examples/c-greeter/greeter.wasm"))
	u.must(err)
	write("large.wasm", slices.Concat(module, []byte{0, 0x80, 0x80, 0x40}, make([]byte, 1<<20))) // with a custom section of 1 MiB
	for i, endpoint := range []string{secure.URL, plain.URL} {
		via := fmt.Sprintf(" --endpoint %s --ca proxy.pem --token %s --timeout 1h", endpoint, u.manifest().Token)
		for _, command := range []string{"status", "where door", "pin door", "services", "call door greet you", fmt.Sprint("export door door", i)} {
			u.run("%s", command+via)
		}
		u.fails("deploy large.wasm --address large"+via, `the proxy "nginx`, "413", "The grid has not seen this request")
	}
}
