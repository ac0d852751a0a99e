// Large is a service that links much of Go's library.
package main

import (
	"bytes"
	"compress/gzip"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"html/template"
	"math/big"
	"regexp"
	"strings"

	"meridian/sdk"
)

type order struct {
	Name  string
	Items []int
}

var (
	page  = template.Must(template.New("").Parse(`<h1>{{.Name}}</h1>{{range .Items}}<a href="/{{.}}">{{.}}</a>{{end}}`))
	words = regexp.MustCompile(`\pL+`)
)

func init() {
	sdk.Serve(sdk.Service{Calls: sdk.Calls{
		"json": func(_ *sdk.Context, body []byte) ([]byte, error) {
			o := order{string(body), make([]int, 100)}
			b, _ := json.Marshal(o)
			return b, json.Unmarshal(b, &o)
		},
		"xml": func(_ *sdk.Context, body []byte) ([]byte, error) {
			o := order{string(body), make([]int, 100)}
			b, _ := xml.Marshal(o)
			return b, xml.Unmarshal(b, &o)
		},
		"template": func(_ *sdk.Context, body []byte) ([]byte, error) {
			var b bytes.Buffer
			err := page.Execute(&b, order{string(body), make([]int, 100)})
			return b.Bytes(), err
		},
		"regexp": func(_ *sdk.Context, body []byte) ([]byte, error) {
			return fmt.Append(nil, len(words.FindAllString(strings.Repeat(string(body)+" ", 100), -1))), nil
		},
		"hash": func(*sdk.Context, []byte) ([]byte, error) {
			sum := sha256.Sum256(make([]byte, 128<<10))
			return new(big.Int).SetBytes(sum[:]).Append(nil, 10), nil
		},
		"gzip": func(_ *sdk.Context, body []byte) ([]byte, error) {
			var b bytes.Buffer
			w := gzip.NewWriter(&b)
			w.Write(bytes.Repeat(body, 1000))
			err := w.Close()
			return b.Bytes(), err
		},
		"sign": func(_ *sdk.Context, body []byte) ([]byte, error) {
			return ed25519.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), body), nil
		},
		"certificate": func(_ *sdk.Context, body []byte) ([]byte, error) {
			c, err := x509.ParseCertificate(body)
			if err != nil {
				return nil, err
			}
			return nil, c.CheckSignatureFrom(c)
		},
	}})
}

func main() {}
