// Middleware for net/http.
//
//	go run . CACHE
//
// It must stand behind a proxy that signs people in, and names them in the header Remote-User.
package main

import (
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"strings"

	"inforce"
)

// requires lets a request through only if its user may do action on the resource in its path.
// The handler can make further checks with inforce.FromContext, and all share one proof.
func requires(cache *inforce.Cache, action string, next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		own := cache.ForRequest()
		resource := strings.TrimPrefix(r.URL.Path, "/")
		decision, err := own.Check(r.Header.Get("Remote-User"), action, resource)
		switch {
		case errors.Is(err, inforce.ErrNotCurrent):
			// Not a denial: this server does not know, and another may.
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusServiceUnavailable)
		case errors.Is(err, inforce.ErrBadArgument):
			w.WriteHeader(http.StatusBadRequest)
		case err != nil:
			w.WriteHeader(http.StatusInternalServerError)
		case !decision.Allowed:
			w.WriteHeader(http.StatusForbidden)
		default:
			next(w, r.WithContext(inforce.NewContext(r.Context(), own)))
		}
	}
}

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("http://%s\n", listener.Addr())
	chart := func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "the chart") }
	log.Fatal(http.Serve(listener, requires(inforce.Open(os.Args[1]), "read", chart)))
}
