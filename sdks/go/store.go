package inforce

// #include "inforce.h"
import "C"

import "runtime"

// StoreOptions say how a store answers. Zero stands for each one's default.
type StoreOptions struct {
	// Model is the id of the model that answers: the newest.
	Model string
}

// Store returns a handle on the same cache, whose questions are a user, a relation and an object in
// store, which is a name or an id. Its newest model answers. Each check looks the store up, and
// fails with [ErrUnanswerable] if it is not there.
func (c *Cache) Store(store string) *Cache {
	handle, _ := c.StoreWith(store, StoreOptions{}) // Only an option can be refused.
	return handle
}

// StoreWith is [Cache.Store] with options.
func (c *Cache) StoreWith(store string, options StoreOptions) (*Cache, error) {
	defer runtime.KeepAlive(c)
	var pinner runtime.Pinner
	defer pinner.Unpin()
	scope := C.inforce_scope{store: pin(&pinner, store), model: pin(&pinner, options.Model)}
	var failure C.inforce_error
	if handle := C.inforce_store(c.handle, scope, &failure); handle != nil {
		return own(handle), nil
	}
	return nil, failed(C.INFORCE_BAD_ARGUMENT, failure)
}
