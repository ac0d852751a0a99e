package keepalive

import (
	"bytes"
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"
)

const (
	maxBodyBytes = 64 << 10 // of a request. What a handler leaves unread is read and dropped
	maxPathBytes = 512
	maxHeaders   = 32
)

// isSimple reports whether a request is followed by another, and has a body that just follows its head.
func isSimple(r *http.Request) bool {
	h, values := r.Header, 0
	for _, v := range h {
		values += len(v)
	}
	connection := h["Connection"]
	return r.Method == http.MethodPost && r.ProtoMajor == 1 && r.ProtoMinor == 1 && !r.Close && len(r.RequestURI) <= maxPathBytes && values <= maxHeaders &&
		0 <= r.ContentLength && r.ContentLength <= maxBodyBytes && len(r.TransferEncoding) == 0 &&
		h["Transfer-Encoding"] == nil && h["Expect"] == nil && h["Upgrade"] == nil && h["Trailer"] == nil && h["Pragma"] == nil &&
		(connection == nil || len(connection) == 1 && strings.EqualFold(connection[0], "keep-alive"))
}

// A parser fills one request again and again.
type parser struct {
	request *http.Request
	url     url.URL
	values  [maxHeaders]string
}

// parse returns the length of the head with which the bytes begin, or 0 unless they hold all of it, and it is simple and
// can be read in only one way. It then gives what net/http would.
func (p *parser) parse(b []byte) int {
	end := bytes.Index(b, []byte("\r\n\r\n"))
	if end < 0 {
		return 0
	}
	line, rest, _ := strings.Cut(string(b[:end+2]), "\r\n")
	path, post := strings.CutPrefix(line, "POST ")
	path, version := strings.CutSuffix(path, " HTTP/1.1")
	if !post || !version || !strings.HasPrefix(path, "/") || !consistsOf(path, inPath) {
		return 0
	}
	r := p.request
	clear(r.Header)
	p.url = url.URL{Path: path}
	r.URL, r.RequestURI, r.Host, r.ContentLength = &p.url, path, "", -1
	for i := 0; rest != ""; i++ {
		line, rest, _ = strings.Cut(rest, "\r\n")
		name, value, found := strings.Cut(line, ":")
		if !found || i == maxHeaders || name == "" || !consistsOf(name, inName) || !consistsOf(value, inValue) {
			return 0
		}
		name, p.values[i] = textproto.CanonicalMIMEHeaderKey(name), strings.Trim(value, " ")
		if !p.take(name, p.values[i:i+1:i+1]) {
			return 0
		}
	}
	if r.Host == "" || !isSimple(r) {
		return 0
	}
	return end + 4
}

// take refuses a header that comes twice.
func (p *parser) take(name string, value []string) bool {
	r := p.request
	switch name {
	case "Host":
		first := r.Host == ""
		r.Host = value[0]
		return first && r.Host != "" && consistsOf(r.Host, inHost)
	case "Content-Length":
		length, err := strconv.ParseUint(value[0], 10, 31)
		if r.ContentLength = int64(length); err != nil {
			return false
		}
	}
	first := r.Header[name] == nil
	r.Header[name] = value
	return first
}

// The places in which a byte may stand.
const (
	inPath = 1 << iota // and needs no escaping
	inName
	inValue
	inHost
)

var places = func() (of [256]uint8) {
	for c := ' '; c <= '~'; c++ {
		of[c] = inValue
		if c == '-' || c == '.' || c == '_' || '0' <= c && c <= '9' || 'a' <= c|0x20 && c|0x20 <= 'z' {
			of[c] |= inPath | inName | inHost
		}
	}
	for _, c := range "/:$@~" {
		of[c] |= inPath
	}
	for _, c := range ":[]" {
		of[c] |= inHost
	}
	return of
}()

func consistsOf(text string, place uint8) bool {
	for i := range len(text) {
		if places[text[i]]&place == 0 {
			return false
		}
	}
	return true
}
