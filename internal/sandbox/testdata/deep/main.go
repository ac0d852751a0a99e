// Each method goes as many levels deep as its body says.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"strings"

	"meridian/sdk"
)

type node struct{ Next *node }

//go:noinline
func list(n int) *node {
	if n == 0 {
		return nil
	}
	return &node{list(n - 1)}
}

func method(works func(depth int) bool) func(*sdk.Context, []byte) ([]byte, error) {
	return func(_ *sdk.Context, body []byte) ([]byte, error) {
		if n, _ := strconv.Atoi(string(body)); !works(n) {
			return nil, errors.New("a wrong result")
		}
		return nil, nil
	}
}

func init() {
	sdk.Serve(sdk.Service{Calls: sdk.Calls{
		"recurse": method(func(n int) bool { return list(n) != nil }),
		"match":   method(func(n int) bool { return regexp.MustCompile(fmt.Sprintf(`^[a-z0-9]{1,%d}$`, n)).MatchString("ann") }),
		"equal":   method(func(n int) bool { return reflect.DeepEqual(list(n), list(n)) }),
		"decode": method(func(n int) bool {
			return json.Unmarshal([]byte(strings.Repeat(`{"Next":`, n)+"null"+strings.Repeat("}", n)), new(node)) == nil
		}),
		"print": method(func(n int) bool {
			var nested any
			for range n {
				nested = map[int]any{0: nested}
			}
			return strings.Count(fmt.Sprint(nested), "map") == n
		}),
	}})
}

func main() {}
