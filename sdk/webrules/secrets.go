package webrules

import (
	"errors"
	"strings"
)

// MinSecretBytes bounds a secret. A shorter one would be found by chance in responses, and struck out of them.
const MinSecretBytes = 8

// Secrets are the values that must not come back to a service. Servers quote a key that they refuse, and some echo all headers.
type Secrets []string

// SecretsOf takes headers in which the secrets' values have been filled in.
func SecretsOf(headers []Header) (all Secrets) {
	for _, h := range headers {
		if !h.Secret {
			continue
		}
		all = append(all, h.Value)
		if _, credentials, _ := strings.Cut(h.Value, " "); len(credentials) >= MinSecretBytes { // after a word such as Bearer
			all = append(all, credentials)
		}
	}
	return all
}

// Strike makes no text longer, since no secret is shorter than its mark.
func (all Secrets) Strike(text string) string {
	for _, secret := range all {
		text = strings.ReplaceAll(text, secret, "[secret]")
	}
	return text
}

// StrikeBody takes a response's body, and the values of its header Content-Encoding. It fails if a secret could be hidden there.
func (all Secrets) StrikeBody(body []byte, codings []string) ([]byte, error) {
	if len(all) == 0 || len(body) == 0 {
		return body, nil
	}
	for _, coding := range codings {
		if coding != "" && !strings.EqualFold(coding, "identity") {
			return nil, errors.New("the response has a Content-Encoding though none was accepted, and so may hide the request's secret")
		}
	}
	return []byte(all.Strike(string(body))), nil
}
