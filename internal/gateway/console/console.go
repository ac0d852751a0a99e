// Package console is the operator's web page: plain ES modules and one style
// sheet, embedded as they are written.
//
// The page holds no secret and has no endpoint of its own. It calls the public
// API with a token that the operator gives it, so it can do what that token
// can and no more. Text from the grid, some of which services choose, only
// ever becomes text nodes; the policy below makes the browser enforce that.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed web
var web embed.FS

// policy allows nothing but the page's own files and its own gateway. With
// trusted types required and none defined, no string can be parsed as HTML.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

// Handler serves the console from the root of a gateway.
func Handler() http.Handler {
	root, err := fs.Sub(web, "web")
	if err != nil {
		panic(err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(root))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-cache") // an upgraded gateway must not meet old scripts
		mux.ServeHTTP(w, r)
	})
}
